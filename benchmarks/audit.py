"""Whether "converged" was right: what 200 more synchronous passes of EM gain from a Poisson result.

The passes have no momentum, no stopping rule and none of the product's code. They need a C compiler.
"""

import ctypes
import subprocess
import tempfile
from pathlib import Path

import numpy as np
from peer_scoring import LOG_GUARD, Model, Problem

PASSES = 200
GROUPS = 512
LEAST_GAIN = 0.1
"""Of the mean gain of so many slices. A few may have gained nothing on the null model, so a group is held
against at least this."""
LIFT = 1e-3
"""Of a row's mean, added to each of its counts at the start, since EM cannot raise an entry from zero."""
LEAST_COUNT = 1e-30
"""Keeps products away from denormal numbers, which are slow."""


def audit(problem: Problem, model: Model, passes: int = PASSES) -> dict[str, float]:
    return gains_between(problem, model, more_passes(problem, model, passes))


def more_passes(problem: Problem, model: Model, passes: int) -> Model:
    """From columns that sum to 1."""
    split = _compiled(len(problem.shape), len(model.weights))
    firsts = np.cumsum([0, *problem.shape[:-1]])
    places = np.ascontiguousarray(problem.coords + firsts, np.int32)
    counts = np.vstack(model.factors) * model.weights
    counts += LIFT * counts.mean(axis=1, keepdims=True)
    for _ in range(passes):
        rows, counts = counts, np.full(counts.shape, LEAST_COUNT)
        for factor in np.split(rows, firsts[1:])[1:]:
            factor /= factor.sum(axis=0)
        split(ctypes.c_int64(len(places)), places.ctypes, problem.values.ctypes, rows.ctypes, counts.ctypes)
    factors = np.split(counts, firsts[1:])
    return Model(factors[0].sum(axis=0), [factor / factor.sum(axis=0) for factor in factors])


def _compiled(modes: int, rank: int):
    with tempfile.TemporaryDirectory() as folder:
        library, source = Path(folder, "audit.so"), Path(__file__).with_suffix(".c")
        flags = "-O3 -march=native -fassociative-math -fno-signed-zeros -fno-trapping-math -shared -fPIC"
        subprocess.run(
            ["cc", *flags.split(), f"-DMODES={modes}", f"-DRANK={rank}", source, "-o", library], check=True
        )
        return ctypes.CDLL(str(library)).split


def slice_losses(problem: Problem, model: Model, mode: int) -> np.ndarray:
    others = np.prod([rows.sum(axis=0) for axis, rows in enumerate(model.factors) if axis != mode], axis=0)
    logs = problem.values * np.log(model.at(problem.coords) + LOG_GUARD)
    return model.factors[mode] @ (model.weights * others) - np.bincount(problem.coords[:, mode], logs)


def gains_between(problem: Problem, before: Model, after: Model) -> dict[str, float]:
    mode = int(np.argmax(problem.shape))
    margins = problem.margins()
    null = Model(np.array([problem.values.sum()]), [margin[:, None] for margin in margins])
    models = null, before, after
    return gains_by_group(*(slice_losses(problem, model, mode) for model in models), margins[mode])


def gains_by_group(
    null: np.ndarray, before: np.ndarray, after: np.ndarray, activity: np.ndarray
) -> dict[str, float]:
    """From each slice's loss under three models."""

    def gain(slices: np.ndarray) -> float:
        least = LEAST_GAIN * abs((null - before).mean()) * len(slices)
        return float((before - after)[slices].sum() / max(abs((null - before)[slices].sum()), least))

    every, groups = np.arange(len(null)), min(GROUPS, len(null))
    by_activity = np.argsort(activity, kind="stable")
    return {
        "overall": gain(every),
        "worst_512th_by_label": max(map(gain, np.array_split(every, groups))),
        "worst_512th_by_activity": max(map(gain, np.array_split(by_activity, groups))),
        "quietest_tenth": gain(by_activity[: len(every) // 10]),
    }
