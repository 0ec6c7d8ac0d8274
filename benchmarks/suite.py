"""Fits seeded tensors of many kinds in one process, and judges each fit. For any change to the optimiser.

    python -m benchmarks.suite [TEXT ...] [--seeds 3] [--first-seed 0] [--cores 4]

A fit is right if it converges with no rollback, is at most 1% short of what 200 passes reach from the planted
model, and passes the audit of `audit.py` or `every_loss.py`. TEXT picks the cases whose names have it.
"""

import argparse
import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import numpy as np

sys.path.append(str(Path(__file__).parent))

import audit
import every_loss
from peer_scoring import Model, Problem

from elastic_cp.model.exchange import Verdict
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Settings
from tests.model import planted
from tests.model.counts import cosines
from tests.model.inprocess import Job, Partitioned

MOST_SHORTFALL = MOST_GAIN = 0.01
MOST_GROUP_GAIN = 0.25
LEAST_LIKENESS = 0.9
NOTHING = 1e-6
"""Of the tensor's sum. A model that gains less on the null model has no gain to take a ratio of."""


class Drawn(Problem):
    def __init__(self, coords: np.ndarray, values: np.ndarray, truth: list[np.ndarray]) -> None:
        """Labels that have no entry are left out, as they would be from a file."""
        used, indices = zip(*(np.unique(each, return_inverse=True) for each in coords.T), strict=True)
        self.coords, self.values = np.column_stack(indices), values.astype(float)
        self.shape = tuple(map(len, used))
        self.truth = [rows[kept] for rows, kept in zip(truth, used, strict=True)]


def taps(rng: np.random.Generator, expected: np.ndarray, patterns: list[np.ndarray]) -> Drawn:
    """`expected` holds each rider's taps in each pattern."""
    drawn = []
    for r, counts in enumerate(rng.poisson(expected).T):
        riders = np.repeat(np.arange(len(counts)), counts)
        drawn.append([riders, *(rng.choice(len(rows), len(riders), p=rows[:, r]) for rows in patterns)])
    shape = len(expected), *map(len, patterns)
    cells, values = np.unique(np.ravel_multi_index(np.hstack(drawn), shape), return_counts=True)
    return Drawn(np.column_stack(np.unravel_index(cells, shape)), values, [expected, *patterns])


def columns(rng: np.random.Generator, sizes: tuple[int, ...], rank: int, spread: float) -> list[np.ndarray]:
    return [rng.dirichlet(np.full(size, spread), rank).T for size in sizes]


def riders(rng, count, sizes, rank, mean, spread=0.1, mixing=0.02, heavy=0.0) -> Drawn:
    """Patterns overlap with `spread`, and riders mix them with `mixing`. One has `heavy` of the taps."""
    expected = mean * rng.dirichlet(np.full(rank, mixing), count)
    if heavy:
        expected[:, 0] = 0
        expected[rng.integers(count), 0] = expected.sum() * heavy / (1 - heavy)
    return taps(rng, expected, columns(rng, sizes, rank, spread))


def visits(rng, loss, count, patterns) -> Drawn:
    """Sparse, with more patterns than the fit has components."""
    drawn = riders(rng, count, (48, 24), patterns, 60, mixing=0.03)
    if loss_named(loss).binary:
        drawn.values[:] = 1
    return drawn


def districts(rng, rank, run) -> Drawn:
    """Each pattern has its own run of labels in every mode, so that ranges make unlike and empty blocks."""
    shared = [np.eye(rank).repeat(size, axis=0) * rng.gamma(0.3, 1, (rank * size, rank)) for size in (6, 4)]
    return taps(rng, 40 * np.eye(rank).repeat(run, axis=0), [rows / rows.sum(axis=0) for rows in shared])


def few_busy(rng) -> Drawn:
    """Three riders have a pattern and stations of their own, with large counts."""
    expected = np.vstack([6 * rng.dirichlet(np.full(3, 0.02), 20_000), np.zeros((3, 3))])
    expected = np.column_stack([expected, np.r_[np.zeros(20_000), np.full(3, 4000)]])
    stations, hours = columns(rng, (60, 48), 4, 0.3)
    stations[:, 3] = np.arange(60) < 10
    stations[:10, :3] = 0
    return taps(rng, expected, [stations / stations.sum(axis=0), hours])


def giant(rng) -> Drawn:
    """One more rider has a pattern of its own, and 1,000 times the taps of all the others."""
    truth = [
        np.vstack([50 * rng.dirichlet(np.full(6, 0.1), 2000), np.zeros(6)]),
        *columns(rng, (40, 24), 7, 0.3),
    ]
    truth[0] = np.column_stack([truth[0], np.r_[np.zeros(2000), 1e8]])
    return _of_array(truth, rng.poisson(planted.full(truth)))


def mixed_units(rng) -> Drawn:
    """Three labels of a shared mode are in a unit of a million."""
    truth, data = planted.planted("huber", (600, 15, 10), 4, seed=rng.integers(2**32))
    units = np.where(np.arange(10) < 3, 1e6, 1)
    return _of_array([*truth[:2], truth[2] * units[:, None]], data * units)


def table(rng, rank, contrast, mean=1e5) -> Drawn:
    """Dense, with counts near `mean`. The patterns differ by about `contrast`."""
    truth = [rng.gamma(2, 1, (size, 1)) * rng.lognormal(0, contrast, (size, rank)) for size in (40, 10, 4)]
    truth[0] *= mean / planted.full(truth).mean()
    return _of_array(truth, rng.poisson(planted.full(truth)))


def of_loss(rng, loss, shape, rank) -> Drawn:
    return _of_array(*planted.planted(loss, shape, rank, seed=rng.integers(2**32)))


def _of_array(truth: list[np.ndarray], data: np.ndarray) -> Drawn:
    return Drawn(np.argwhere(data), data[data != 0], truth)


@dataclass(frozen=True)
class Case:
    draw: Callable[[np.random.Generator], Drawn]
    rank: int
    grid: tuple[int, ...] = (8, 1, 1)
    ranges: bool = False
    settings: dict = field(default_factory=dict)
    slowdowns: dict[int, float] = field(default_factory=dict)
    most_exchanges: int = 400
    distinct: bool = False
    """Whether the planted components are so distinct that each must be found."""
    is_doubted: bool = False
    """Whether it must say that it has stopped, though at rest, as on split slices with faint patterns."""
    fast: bool = False
    """Whether the tests run it too."""


COMMUTERS = partial(riders, count=8000, sizes=(150, 48), rank=8, mean=20)
DISTRICTS = partial(districts, rank=16, run=250)
WEAKER = partial(table, rank=3, contrast=0.1, mean=1e6)
OVERLAP = partial(riders, sizes=(100, 48), rank=8, mean=200, spread=5, mixing=1)
LOSSES = "gaussian huber bernoulli-odds bernoulli-logit negative-binomial:3 beta poisson-log gamma rayleigh"
CASES = {
    "commuters": Case(COMMUTERS, 8, fast=True),
    "commuters, rank 1": Case(COMMUTERS, 1, most_exchanges=10, fast=True),
    "commuters, rank 16": Case(COMMUTERS, 16),
    "commuters, 4x4": Case(COMMUTERS, 8, (4, 4, 1)),
    "commuters, stragglers": Case(COMMUTERS, 8, (20, 1, 1), slowdowns={3: 20, 11: 20}),
    **{f"commuters, {m}": Case(COMMUTERS, 8, settings={"method": m}) for m in ("sync", "average", "tied")},
    "commuters, gaussian": Case(COMMUTERS, 8, settings={"loss": "gaussian"}),
    "few taps": Case(partial(riders, count=50_000, sizes=(150, 48), rank=6, mean=4), 6),
    "many taps": Case(partial(riders, count=300, sizes=(60, 48), rank=6, mean=5000, spread=1, mixing=1), 6),
    "one giant": Case(partial(COMMUTERS, heavy=0.7), 8),
    "one giant, rank 1": Case(partial(COMMUTERS, heavy=0.9), 1, most_exchanges=10),
    **{
        f"few busy, {x}": Case(few_busy, 4, (4, 1, 1), settings={"loss": x})
        for x in ("poisson", "gaussian", "huber")
    },
    "overlap": Case(partial(OVERLAP, count=5000), 8, fast=True),
    "overlap, few riders": Case(partial(OVERLAP, count=600), 8),
    "tiny": Case(partial(riders, count=12, sizes=(5, 4), rank=2, mean=30, spread=0.5), 2, fast=True),
    "table of one pattern": Case(partial(table, rank=1, contrast=0), 3, most_exchanges=100, fast=True),
    "table, ill-conditioned": Case(partial(table, rank=3, contrast=0.2), 3, most_exchanges=3000),
    "table": Case(partial(table, rank=3, contrast=1), 3, most_exchanges=3000),
    **{
        f"table, fainter, {x}": Case(WEAKER, 3, (4, 1, 1), settings={"loss": x})
        for x in ("poisson", "gamma", "beta", "negative-binomial")
    },
    "table, fainter, 2x2": Case(WEAKER, 3, (2, 2, 1), is_doubted=True),
    "giant of 1,000 times": Case(giant, 7, (4, 1, 1)),
    "mixed units, huber": Case(mixed_units, 4, (4, 1, 1), settings={"loss": "huber"}),
    "districts": Case(DISTRICTS, 16, (2, 8, 1), True),
    "districts, gaussian": Case(DISTRICTS, 16, (2, 8, 1), True, {"loss": "gaussian"}, fast=True),
    "districts, gaussian, 8x1": Case(DISTRICTS, 16, (8, 1, 1), True, {"loss": "gaussian"}),
}
for _loss in ("poisson", *LOSSES.split()):
    _draw = partial(of_loss, loss=_loss, shape=(300, 30, 24), rank=8)
    CASES[f"eight, {_loss}"] = Case(_draw, 8, (4, 1, 1), settings={"loss": _loss}, distinct=True)
for _loss in LOSSES.split():
    _draw = partial(of_loss, loss=_loss, shape=(200, 20, 12), rank=3)
    CASES[_loss] = Case(_draw, 3, (4, 1, 1), settings={"loss": _loss}, fast=loss_named(_loss).positive)
    CASES[f"{_loss}, rank 1"] = Case(_draw, 1, (4, 1, 1), settings={"loss": _loss})
    CASES[f"{_loss}, 2x2 ranges"] = Case(_draw, 3, (2, 2, 1), True, {"loss": _loss})
    if not loss_named(_loss).positive:
        CASES[f"visits, {_loss}"] = Case(
            partial(visits, loss=_loss, count=300, patterns=8),
            6,
            (2, 1, 1),
            settings={"loss": _loss},
            fast=True,
        )
        _rank, _draw = (
            64 if loss_named(_loss).signed else 32,
            partial(visits, loss=_loss, count=2500, patterns=80),
        )
        CASES[f"visits, high rank, {_loss}"] = Case(
            _draw, _rank, (4, 1, 1), settings={"loss": _loss}, most_exchanges=1000
        )


def judged(name: str, seed: int) -> dict:
    """`faults` says what is wrong with the fit, if anything."""
    case = CASES[name]
    drawn, settings = (
        case.draw(np.random.default_rng(seed)),
        Settings(rank=case.rank, seed=seed, **case.settings),
    )
    drawn.loss_name = settings.loss
    tensor = Partitioned(drawn.coords, drawn.values, drawn.shape, case.grid, ranges=case.ranges)
    job = Job(tensor, settings, entry_s=1e-5, slowdowns=case.slowdowns)
    while job.verdict is Verdict.CONTINUE and not job.setbacks:
        if job.exchanges >= case.most_exchanges:
            job.controller.stop()
        job.step()
    found = _model(job.factors(), settings)
    null, ours, further = _slice_losses(drawn, None), *_before_and_after(drawn, found)
    figures = {"exchanges": job.exchanges, "fit": job.fit(), "shortfall": 0.0, "gain": 0.0, "group": 0.0}
    if (null - further).sum() > NOTHING * np.abs(drawn.values).sum():
        figures["gain"] = (ours - further).sum() / abs((null - ours).sum())
        figures["group"] = _worst_group(
            null, ours, further, np.bincount(drawn.coords[:, 0], abs(drawn.values))
        )
        if case.rank >= drawn.truth[0].shape[1]:
            best = _before_and_after(drawn, _model(drawn.truth, settings))[1]
            figures["shortfall"] = (ours - best).sum() / abs((null - best).sum())
    limits = {"shortfall": MOST_SHORTFALL, "gain": MOST_GAIN, "group": MOST_GROUP_GAIN}
    faults = [key for key, most in limits.items() if not figures[key] <= most]
    likeness = np.abs(np.prod(list(map(cosines, drawn.truth[1:], found.factors[1:])), axis=0))
    faults += ["missed"] * bool(case.distinct and likeness.max(axis=1).min() < LEAST_LIKENESS)
    has_rested = job.has_stopped_at_rest if case.is_doubted else job.has_rested
    faults += ["rollback"] if job.setbacks else ["stopped"] * (not has_rested)
    return figures | {"faults": faults}


def _worst_group(null: np.ndarray, before: np.ndarray, after: np.ndarray, activity: np.ndarray) -> float:
    gains = audit.gains_by_group(null, before, after, activity)
    return max(gains["worst_512th_by_label"], gains["worst_512th_by_activity"])


def _model(factors: list[np.ndarray], settings: Settings) -> Model:
    factors = [rows.astype(float) for rows in factors]
    norms = [np.linalg.norm(rows, 1 if settings.is_poisson else 2, axis=0) + 1e-300 for rows in factors]
    return Model(np.prod(norms, axis=0), [rows / norm for rows, norm in zip(factors, norms, strict=True)])


def _before_and_after(drawn: Drawn, model: Model) -> tuple[np.ndarray, np.ndarray]:
    if drawn.loss_name == "poisson":
        afters = [audit.more_passes(drawn, model, audit.PASSES)]
    else:  # Nothing restarts the momentum there, so it may swing, and hide a gain.
        afters = [every_loss.continued(drawn, model), every_loss.continued(drawn, model, momentum=0.0)]
    return _slice_losses(drawn, model), min((_slice_losses(drawn, each) for each in afters), key=np.sum)


def _slice_losses(drawn: Drawn, model: Model | None) -> np.ndarray:
    """None is the null model."""
    loss = loss_named(drawn.loss_name)
    if model is None:
        return every_loss.null_losses(drawn, loss)
    if drawn.loss_name == "poisson":
        return audit.slice_losses(drawn, model, 0)
    return every_loss.slice_losses(drawn, loss, model)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("texts", nargs="*", default=[""], metavar="TEXT")
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--cores", type=int, default=4)
    args = parser.parse_args()
    names = [name for name in CASES if any(text in name for text in args.texts)]
    seeds, wrong = range(args.first_seed, args.first_seed + args.seeds), 0
    with ProcessPoolExecutor(args.cores) as pool:
        futures = {name: [pool.submit(judged, name, seed) for seed in seeds] for name in names}
        for name, its_futures in futures.items():
            runs = [future.result() for future in its_futures]
            worst = (f"{key} {max(run[key] for run in runs):7.2%}" for key in ("shortfall", "gain", "group"))
            faults = {seed: run["faults"] for seed, run in zip(seeds, runs, strict=True) if run["faults"]}
            exchanges = [round(run["exchanges"]) for run in runs]
            print(f"{name:32} fit {runs[0]['fit']:.4f}", *worst, exchanges, faults or "", flush=True)
            wrong += len(faults)
    print(f"{wrong} of {len(names) * len(seeds)} fits are wrong")
    sys.exit(bool(wrong))


if __name__ == "__main__":
    main()
