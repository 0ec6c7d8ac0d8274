"""Small planted tensors, one for each kind of data that a loss takes."""

import itertools

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

MODES = ("rider", "station", "hour", "fare")
PLANTED_RANK = 3
FILES = 4
LEAST_RIDERS = 600
RIDERS_A_BLOCK = 8
WIDE_STATIONS = 550
WEEKS = (0, 1)
KIND_FOR_LOSS = {
    "poisson": "counts",
    "gaussian": "signed",
    "bernoulli-odds": "binary",
    "poisson-log": "counts",
    "bernoulli-logit": "binary",
    "negative-binomial": "counts",
    "beta": "counts",
    "huber": "signed",
    "gamma": "dense",
    "rayleigh": "dense",
}


def riders_for(blocks):
    return max(LEAST_RIDERS, RIDERS_A_BLOCK * blocks)


def name_of(kind, riders, week):
    return f"{kind}-{riders}-{week}"


def write_all(folder, riders):
    for kind, week in itertools.product(set(KIND_FOR_LOSS.values()), WEEKS):
        if not (path := folder / name_of(kind, riders, week)).exists():
            write(make(kind, riders, week), path)


def make(kind, riders, week):
    """The nonzeros, and the planted factors with a row for every label. Each week has 10% new riders."""
    shape = (riders, 8, 6, 2) if kind == "dense" else (riders, 20, 12, 4)
    shape = (riders, WIDE_STATIONS, 4, 2) if kind == "wide" else shape
    patterns = np.random.default_rng(0)
    shared = [patterns.dirichlet(np.full(size, 0.5), PLANTED_RANK).T for size in shape[1:]]
    if kind == "wide":  # Most stations are so rare that only a block or two has them.
        shared[0] *= np.arange(1, WIDE_STATIONS + 1)[:, None] ** -1.7
        shared[0] /= shared[0].sum(axis=0)
    first = week * riders // 10
    habits = 60 * patterns.dirichlet(np.full(PLANTED_RANK, 0.5), first + riders)
    means = np.einsum("ir,jr,kr,lr->ijkl", habits[first:], *shared, optimize=True)

    noise = np.random.default_rng(week + 1)
    cells = noise.poisson(means).astype(np.float64)
    if kind == "binary":
        cells = np.minimum(cells, 1)
    elif kind == "signed":
        cells *= np.where(np.arange(shape[1]) % 2, -0.5, 1.5)[:, None, None]
    elif kind == "dense":
        cells = (means + 0.1) * noise.gamma(8, 1 / 8, shape)
    coordinates = np.argwhere(cells)
    values = cells[tuple(coordinates.T)].astype(np.float32)
    coordinates[:, 0] += first
    return {"coordinates": coordinates, "values": values, "planted": [habits, *shared]}


def write(tensor, folder):
    """Assigns the entries out to several files, so that every file has a part of every block."""
    folder.mkdir(parents=True, exist_ok=True)
    table = pa.table(dict(zip(MODES, tensor["coordinates"].T, strict=True)) | {"value": tensor["values"]})
    for part in range(FILES):
        pq.write_table(table.take(np.arange(part, len(table), FILES)), folder / f"{part}.parquet")
