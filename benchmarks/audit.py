"""Holds a Poisson result against a longer run from it, slice by slice, in float64 NumPy."""

from pathlib import Path

import numpy as np
from peer_scoring import LOG_GUARD, Model, Problem

from elastic_cp import Result

GROUPS = 512


def slice_losses(problem: Problem, model: Model, mode: int) -> np.ndarray:
    others = np.prod([rows.sum(axis=0) for axis, rows in enumerate(model.factors) if axis != mode], axis=0)
    logs = problem.values * np.log(model.at(problem.coords) + LOG_GUARD)
    return model.factors[mode] @ (model.weights * others) - np.bincount(problem.coords[:, mode], logs)


def further_gains(data: Path, result: Path, longer: Path) -> dict[str, float]:
    """What `longer` gains, as a part of what `result` had gained over the null model."""
    problem = Problem(data, "poisson")
    models = (problem.read_export(folder, Result(folder).weights) for folder in (result, longer))
    return gains_between(problem, *models)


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
        return float((before - after)[slices].sum() / abs((null - before)[slices].sum()))

    every = np.arange(len(null))
    by_activity = np.argsort(activity, kind="stable")
    return {
        "overall": gain(every),
        "worst_512th_by_label": max(map(gain, np.array_split(every, GROUPS))),
        "worst_512th_by_activity": max(map(gain, np.array_split(by_activity, GROUPS))),
        "quietest_tenth": gain(by_activity[: len(every) // 10]),
    }
