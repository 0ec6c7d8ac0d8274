"""How often the predictive interval holds the truth, and what the choice of a rank by intervals loses.

    python -m experiments.predictive_coverage FOLDER FIRST_SEED END_SEED [TRIPS.csv.gz]

Each seed is one table, which is fitted at three ranks. The truth is the smoothed model's gain on further
draws. Measurements are kept in FOLDER. See journal/intervals-only.md.
"""

import pickle
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd

from elastic_cp.model.losses import loss_of
from elastic_cp.model.prediction import general, held_out
from elastic_cp.model.prediction.interval import interval, likeliest, unbeaten
from elastic_cp.model.problem import Settings, is_sparse
from elastic_cp.model.scoring.baseline import baseline
from tests.model.inprocess import Job
from tests.model.planted import full, partitioned

COMPARED = 1000
"""From this seed on, the ranks are measured as in one job. Below it, each is as a job of its own."""
KINDS = ("plain", "heavy tails", "sparse", "trips", "larger")
LOSSES = (
    *("poisson", "gaussian", "poisson", "huber", "poisson", "negative-binomial:3", "poisson", "gaussian"),
    *("poisson-log", "poisson", "bernoulli-odds", "beta", "poisson"),
)
SHAPES = {
    "sparse": [(2000, 30, 20), (300, 40, 30), (600, 150, 6)],
    "larger": [(300, 24, 20), (600, 40), (150, 24, 14), (2500, 60)],
}
SMALL = [(30, 10, 8), (40, 12, 6), (14, 8, 6, 5), (20, 8, 6), (60, 24, 7), (150, 30)]


def drawn(kind, random):
    """A table, further draws of it, and the ranks to choose from."""
    if kind == "trips" and sys.argv[4:]:
        trips = pd.read_csv(sys.argv[4], parse_dates=["start_time"]).sample(frac=1, random_state=random)
        times, count = trips.start_time.dt, random.choice([5000, 20_000, 50_000])
        cells = np.column_stack([pd.factorize(trips.start_station)[0] % 40, times.hour, times.day_of_week])
        edges = [np.arange(size + 1) for size in (40, 24, 7)]
        parts = np.split(cells[: 6 * count], 6)
        return np.array([np.histogramdd(each, edges)[0] for each in parts]), (3, 8, 16)
    shapes = SHAPES.get(kind, SMALL)
    shape, rank, spread = shapes[random.integers(len(shapes))], random.choice([3, 6]), random.choice([0.3, 1])
    means = full([random.gamma(0.2 if kind == "sparse" else spread, 1, (n, rank)) + 0.005 for n in shape])
    mean = random.choice([0.012, 0.03] if kind == "sparse" else [1, 4, 15])
    means = np.array([means * mean / means.mean()] * (6 if kind in SHAPES else 30))
    if kind == "heavy tails":
        means *= random.gamma(tail := random.choice([1, 3, 8]), 1 / tail, means.shape)
    return random.poisson(means).astype(float), [(2, 6, 12), (1, 3, 8)][random.integers(2)]


def measured(seed):
    """The table's kind and loss, and for each rank what `interval` takes, and the truth."""
    path = Path(sys.argv[1], f"{seed}.pickle")
    if path.exists():
        return pickle.loads(path.read_bytes())
    kind, name, fits = KINDS[seed % len(KINDS)], LOSSES[seed % len(LOSSES)], {}
    tables, ranks = drawn(kind, np.random.default_rng(seed))
    tables = np.minimum(tables, 1) if "bernoulli" in name else tables
    seen, *unseen = tables[np.ix_(range(len(tables)), *map(np.unique, np.nonzero(tables[0])))]
    tensor = partitioned(seen, (1,) * seen.ndim)
    for rank in ranks:
        job = Job(tensor, Settings(rank=rank, loss=name, seed=seed), entry_s=1e-6, searchers=1).run(100)
        problem, block, loss = job.problem, (tensor.blocks[0], tensor.block_margins(0)), loss_of(job.problem)
        bounds, reached = baseline(problem, 0, *block), job.replicas[0].score(job.read(0)).loss
        null = full([each[:, None] / seen.sum() for each in tensor.margins]) * seen.sum() * (not loss.signed)
        cells = np.indices(seen.shape).reshape(seen.ndim, -1)
        model = general.predicted_at(problem, job.factors(), cells).reshape(seen.shape)
        null, deviance = loss.model_for(null), bounds.null - bounds.saturated
        with np.errstate(all="ignore"):
            gain = np.mean([(loss.value(x, null) - loss.value(x, model)).sum() for x in unseen])
            if not is_sparse(problem.totals.nnz, problem.shape):  # A few cells decide each draw's own.
                deviance = np.mean([general.deviances(loss, x, null).sum() for x in unseen])
        if held_out.is_fitted_afresh(problem):
            terms = held_out.gain_afresh(
                problem, 0, block[0], bounds, kind == "trips", bool, seed >= COMPARED
            )
        else:
            whole = held_out.HoldingOut(general._sums(job.factors()), bounds, kind == "trips")
            terms = held_out.held_out(problem, *block, job.read(0), whole)
        fits[rank] = bounds, reached, [terms], max(gain / deviance, -1.0)
    path.write_bytes(pickle.dumps((kind, name, fits)))
    return kind, name, fits


def report(tables):
    figures, choices = [], []
    for kind, name, fits in tables:
        ranks = {rank: (own[0].fit(own[1]), interval(*own[:3])) for rank, own in fits.items()}
        truths, tied = {rank: own[3] for rank, own in fits.items()}, unbeaten(ranks)
        for rank, (_, ends) in ranks.items():
            if ends:
                beyond = max(ends[0] - truths[rank], truths[rank] - ends[1])
                figures.append((kind, name, beyond <= 1e-6, ends[1] - ends[0], beyond))
        lost = max(truths.values()) - truths[likeliest({rank: ranks[rank][1] for rank in tied})]
        choices.append((kind, len(tied) == 1, lost, lost > 0.02))
    figures = pd.DataFrame(figures, columns=["kind", "loss", "holds", "width", "beyond"]).assign(all="all")
    for by in ("kind", "loss", "all"):
        print(
            figures.groupby(by).agg({"holds": ["count", "sum", "mean"], "width": "median", "beyond": "max"})
        )
    choices = pd.DataFrame(choices, columns=["kind", "named", "lost", "wrong"])
    for by in (["named", "kind"], ["named"]):
        print(choices.groupby(by).agg({"lost": ["count", "mean", "max"], "wrong": "sum"}).round(4))


if __name__ == "__main__":
    with ProcessPoolExecutor(3) as pool:
        report(pool.map(measured, range(int(sys.argv[2]), int(sys.argv[3]))))
