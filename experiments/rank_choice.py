"""Fits three ranks to small dense tables, and says what each way of choosing among them loses.

    python -m experiments.rank_choice FOLDER FIRST_SEED END_SEED [TRIPS.csv.gz]

The true figure is that on further draws. Fits are kept in FOLDER. See journal/choosing-the-rank.md.
"""

import itertools
import pickle
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd

from elastic_cp.model.losses import loss_of
from elastic_cp.model.prediction import general, held_out, ranking
from elastic_cp.model.prediction.afresh import fit_of
from elastic_cp.model.prediction.figure import figure, quick_merit
from elastic_cp.model.problem import Settings
from elastic_cp.model.scoring.baseline import baseline
from tests.model.inprocess import Job
from tests.model.planted import full, partitioned

LOSSES = ("gaussian", "poisson", "gaussian", "poisson", "poisson-log", "huber", "negative-binomial:3")
KINDS = ("plain", "heavy tails", "riders", "trips", "heavy tails")


def drawn(kind, random):
    """A table, further draws of it, and the ranks to choose from."""
    if kind == "trips" and sys.argv[4:]:
        trips = pd.read_csv(sys.argv[4], parse_dates=["start_time"]).sample(frac=1, random_state=random)
        times, count = trips.start_time.dt, random.choice([5000, 20_000, 60_000])
        cells = np.column_stack([pd.factorize(trips.start_station)[0] % 40, times.hour, times.day_of_week])
        edges = [np.arange(size + 1) for size in (40, 24, 7)]
        return np.array([np.histogramdd(each, edges)[0] for each in np.split(cells[: 4 * count], 4)]), (
            3,
            8,
            20,
        )
    shapes = [(30, 10, 8), (40, 12, 6), (14, 8, 6, 5), (10, 6, 5, 4, 3), (60, 24, 7), (150, 30)]
    shape = (600, 40) if kind == "riders" else shapes[random.integers(len(shapes))]
    rank, spread = random.choice([3, 6, 12]), 0.1 if kind == "riders" else random.choice([0.3, 1])
    means = full([random.gamma(spread, 1, (size, rank)) + 0.02 * spread for size in shape])
    means = np.array([means * random.choice([1, 4, 15]) / means.mean()] * 9)
    if kind == "heavy tails":
        means *= random.gamma(tail := random.choice([1, 3, 8]), 1 / tail, means.shape)
    return random.poisson(means).astype(float), [(2, 6, 12), (3, 8, 16)][random.integers(2)]


def fitted(seed):
    path = Path(sys.argv[1], f"{seed}.pickle")
    if path.exists():
        return pickle.loads(path.read_bytes())
    kind, name, fits = KINDS[seed % len(KINDS)], LOSSES[seed % len(LOSSES)], []
    tables, ranks = drawn(kind, np.random.default_rng(seed))
    seen, *unseen = tables[np.ix_(range(len(tables)), *map(np.unique, np.nonzero(tables[0])))]
    tensor, unseen = partitioned(seen, (1,) * seen.ndim), np.array(unseen)
    for rank in ranks:
        job = Job(tensor, Settings(rank=rank, loss=name, seed=seed), entry_s=1e-6, searchers=2).run(300)
        problem, block, loss = job.problem, (tensor.blocks[0], tensor.block_margins(0)), loss_of(job.problem)
        bounds, reached = baseline(problem, 0, *block), job.replicas[0].score(job.read(0)).loss
        null = full([each[:, None] / seen.sum() for each in tensor.margins]) * seen.sum() * (not loss.signed)
        model = full(general._smoothed(problem, job.factors(), sums := general._sums(job.factors())))
        gain = (loss.value(unseen, loss.model_for(null)) - loss.value(unseen, model)).sum() / len(unseen)
        own, quick = (
            held_out.held_out(problem, *block, job.read(0), held_out.HoldingOut(sums, bounds, False, each))
            for each in (False, True)
        )
        if held_out.is_fitted_afresh(problem):
            own = held_out.gain_afresh(problem, 0, block[0], bounds, False, bool)
        merits = {
            "estimate": figure(bounds, reached, [own]).merit,
            "quick": quick_merit(problem, bounds, reached, [quick]),
        }
        fits.append((problem, block[0], job.read(0), gain / (bounds.null - bounds.saturated), merits))
    path.write_bytes(pickle.dumps((kind, name, fits)))
    return kind, name, fits


def losses(seed):
    """For each rule, the true figure that it loses in each pair of ranks."""
    kind, name, fits = fitted(seed)
    for problem, block, factors, _, merits in fits:
        terms = ranking.held_out_deviances(problem, block, factors, range(ranking.folds_of(problem)), bool)
        score = ranking.score([terms], fit_of(problem, block, factors))
        merits |= {
            f"same cells, or {rule}": merit if score is None else score for rule, merit in merits.items()
        }
    pairs = list(itertools.combinations([(max(true, -1), merits) for *_, true, merits in fits], 2))
    return [
        (kind, name, rule, max(low, high) - (high if second[rule] > first[rule] else low))
        for (low, first), (high, second) in pairs
        for rule in first
    ]


if __name__ == "__main__":
    with ProcessPoolExecutor(5) as pool:
        rows = itertools.chain(*pool.map(losses, range(int(sys.argv[2]), int(sys.argv[3]))))
    found = pd.DataFrame(rows, columns=["kind", "loss", "rule", "lost"]).eval("wrong = lost > 0.02")
    for by in (["rule"], ["kind", "rule"]):
        print(found.groupby(by).agg({"lost": ["count", "mean", "max"], "wrong": "sum"}).round(4))
