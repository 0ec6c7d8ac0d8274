"""Results written without a cluster, whose losses come from sums over dense arrays."""

import functools

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp import Result
from elastic_cp.client.results import label_tables
from elastic_cp.client.results.sum_files import write_sums
from elastic_cp.client.results.summary import FORMAT, SavedVersion, Summary
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.labelling.users import SHOWN_BY_NAME
from elastic_cp.tensor.sums.tables import DAY, HOUR, Sums, Table

FORMULAS = {
    "poisson": lambda x, m: m - x * np.log(m + 1e-10),
    "gaussian": lambda x, m: (x - m) ** 2,
    "bernoulli-odds": lambda x, m: np.log1p(m) - x * np.log(m + 1e-10),
}


def outer(vectors):
    return functools.reduce(np.multiply.outer, vectors)


def dense_model(weights, matrices):
    return sum(weight * outer([m[:, r].astype(float) for m in matrices]) for r, weight in enumerate(weights))


def random_matrices(labels, rank, seed=0):
    random = np.random.default_rng(seed)
    return [random.dirichlet(np.ones(len(each)), rank).T.astype(np.float32) for each in labels.values()]


def even_matrices(labels, rank):
    return [np.full((len(each), rank), 1 / len(each), np.float32) for each in labels.values()]


def write_result(folder, labels, matrices, weights, dense=None, loss="poisson", gone=(), **changes):
    """Many riders use each of its stations and fares, and used those that are `gone`."""
    shape = [len(each) for each in labels.values()]
    dense = np.ones(shape) if dense is None else dense
    formula = FORMULAS[loss]
    axes = set(range(len(shape)))
    margins = [dense.sum(axis=tuple(axes - {mode})) / dense.sum() for mode in sorted(axes)]
    null = formula(dense, 0 if loss == "gaussian" else dense.sum() * outer(margins)).sum()
    saturated = formula(dense, dense).sum() if loss == "poisson" else 0.0
    value = formula(dense, dense_model(weights, matrices)).sum()
    fit = float((null - value) / ((null - saturated) or 1))
    for (mode, column), matrix in zip(labels.items(), matrices, strict=True):
        table = pa.table({"label": column, **{f"c{r}": matrix[:, r] for r in range(len(weights))}})
        (folder / "factors" / mode).mkdir(parents=True)
        pq.write_table(table[:2], folder / "factors" / mode / "part-000000.parquet")
        pq.write_table(table[2:], folder / "factors" / mode / "part-000001.parquet")
    summary = Summary(
        format=FORMAT,
        software_version="0",
        job="handmade",
        version=2,
        converged=True,
        loss_name=loss,
        loss=float(value),
        standard_error=0.0,
        null_loss=float(null),
        saturated_loss=float(saturated),
        fit=fit,
        rank=len(weights),
        weights=list(weights),
        modes=list(labels),
        common_labels=label_tables.packed(
            {
                mode: dict.fromkeys([*label_tables.texts_of(pa.array(own)), *gone], 1)
                for mode, own in labels.items()
                if mode.lower() in SHOWN_BY_NAME
            }
        ),
        omitted_modes=[],
        shape=shape,
        value="count",
        nnz=int(np.count_nonzero(dense)),
        repeats=0,
        dropped_rows=0,
        exchanges=3.0,
        bytes_exchanged=1000,
        seconds={"load": 1.0, "fit": 2.0, "export": 1.0, "total": 4.0},
        phase_seconds={},
        copies_on_one_host=True,
        options={
            "rank": len(weights),
            "loss": loss,
            "method": "elastic",
            "modes": list(labels),
            "week_starts": "monday",
        },
        warm_start=None,
        grid=[1] * len(shape),
        slice_mode=0,
        layer_sizes=[[size] for size in shape],
        history=[SavedVersion(1, 0.0, fit / 2, 1.0, 1.0, 1), SavedVersion(2, float(value), fit, 2.0, 3.0, 9)],
        events=[],
        inputs=[],
    )
    msgspec.structs.replace(summary, **changes).write(folder)
    return Result(folder)


def add_sums(folder, whose, labels, matrices, weights, first=None):
    """The model's rounded sums over its first mode, as a week from `first` if it has a mode of hours."""
    cells, axes = np.round(dense_model(weights, matrices).sum(axis=0)), list(labels)[1:]
    named = {axis: Labels.from_strings(label_tables.texts_of(pa.array(labels[axis]))) for axis in axes}
    if first:
        at, hours = axes.index("hour-of-week"), np.argsort(labels["hour-of-week"])
        cells = np.moveaxis(cells, at, 0)[hours].reshape(7, 24, *np.delete(cells.shape, at))
        del named["hour-of-week"]
        named = {DAY: Labels(day_of(first) + np.arange(7)), HOUR: Labels(np.arange(24)), **named}
    write_sums(folder, whose, Sums(named, (Table(tuple(named), cells),)))


def labels_in(path):
    """Of any Parquet file in a result: a factor's, or all that a table of sums has."""
    table = pq.read_table(path)
    names = table.column_names[:-2] if "%sum" in table.column_names else ["label"]
    return [label for name in names for label in table[name].to_pylist()]
