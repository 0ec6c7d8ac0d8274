"""A model's means, summed over all but a few modes. The longest mode is read a part at a time.

Where the mean is proportional to the model, a summed mode enters only by its columns' sums. Under a log link
and for odds it is not, and every cell is visited.
"""

import math
from collections.abc import Iterator, Mapping, Sequence

import numpy as np
import pyarrow as pa

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.losses import Loss, loss_named

CELLS_A_PART = 1 << 21
MOST_SORTED = 1 << 20
"""A longer mode comes in the order of its files."""
MOST_CELLS_A_LABEL = 1 << 24
MOST_CELLS = 1 << 33
"""That are written or visited: some minutes' work."""

Scales = Mapping[str, Array]
"""For some modes of up to MOST_SORTED labels: what each label's cells are multiplied by."""


def summed(result: ResultFolder, by: Sequence[str], scales: Scales) -> Iterator[tuple[pa.Array, Array]]:
    """Some labels of the first mode, with their sums as (labels, the other modes' cells in C order)."""
    loss, sizes = loss_named(result.summary.loss_name), [_size(result, mode) for mode in by]
    if math.prod(sizes) > MOST_CELLS or math.prod(sizes[1:]) > MOST_CELLS_A_LABEL:
        raise InputError(f"--by makes {math.prod(sizes):,} rows; name fewer or shorter modes")
    if not (loss.log_link or loss.binary):
        return _in_closed_form(result, loss, by, scales)
    if math.prod(result.shape) > MOST_CELLS:
        raise InputError(
            f"under {loss.name} a sum must visit every cell, and {result.location} has "
            f"{math.prod(result.shape):,}, where {MOST_CELLS:,} are the most; use a fit with --loss poisson"
        )
    return _cell_by_cell(result, loss, by, scales)


def _in_closed_form(
    result: ResultFolder, loss: Loss, by: Sequence[str], scales: Scales
) -> Iterator[tuple[pa.Array, Array]]:
    weights = result.weights / float(loss.model_for(np.ones(())))
    for mode in (mode for mode in result.modes if mode not in by):
        if mode in scales:
            weights = weights * (scales[mode] @ result.matrix(mode))
        elif not loss.nonnegative:  # Those columns sum to 1.
            weights = weights * sum(result.map_parts(mode, lambda rows: rows.sum(axis=0, dtype=np.float64)))
    others = [result.matrix(mode) * _column(result, mode, scales) for mode in by[1:]]
    for labels, rows, scale in _runs(result, by[0], math.prod(map(len, others)), scales):
        yield (
            labels,
            np.hstack([rows @ (each * weights).T for each in _products(others, result.rank)]) * scale,
        )


def _cell_by_cell(
    result: ResultFolder, loss: Loss, by: Sequence[str], scales: Scales
) -> Iterator[tuple[pa.Array, Array]]:
    rest = sorted(set(result.modes).difference(by), key=lambda mode: (-_size(result, mode), mode))
    inner = [*by[1:], *rest[1:]]
    matrices, columns = list(map(result.matrix, inner)), [_column(result, mode, scales) for mode in inner]
    kept, cells = (math.prod(_size(result, mode) for mode in modes) for modes in (by[1:], inner))
    of_cells = np.concatenate(list(_products(columns, 1))).ravel()
    nothing = [(None, np.ones((1, result.rank)), np.ones((1, 1)))]
    for labels, rows, scale in _runs(result, by[0], cells, scales):
        sums = np.zeros((len(rows), cells))
        for _, more, its_scale in _runs(result, rest[0], sums.size, scales) if rest else nothing:
            pairs = (more[:, None] * result.weights * rows).reshape(-1, result.rank)
            means = np.hstack([pairs @ each.T for each in _products(matrices, result.rank)])
            means = np.exp(means.clip(max=700)) if loss.log_link else means
            means = means / (1 + means) if loss.binary else means
            sums += (its_scale.T @ means.reshape(len(more), -1)).reshape(sums.shape)
        yield labels, (sums * of_cells).reshape(len(rows), kept, -1).sum(axis=2) * scale


def _runs(
    result: ResultFolder, mode: str, cells_each: int, scales: Scales
) -> Iterator[tuple[pa.Array, Array, Array]]:
    """Labels, their rows, and their scales as a column."""
    step = max(1, CELLS_A_PART // max(cells_each, result.rank))
    is_long = _size(result, mode) > MOST_SORTED
    for labels, rows in result.parts(mode) if is_long else [(result.labels(mode), result.matrix(mode))]:
        scale = np.ones((len(rows), 1)) if is_long else _column(result, mode, scales)
        for start in range(0, len(rows), step):
            yield labels[start : start + step], rows[start : start + step], scale[start : start + step]


def _products(matrices: Sequence[Array], rank: int) -> Iterator[Array]:
    """The rows of their Khatri-Rao product, in runs."""
    sizes, step = [len(each) for each in matrices], max(1, CELLS_A_PART // rank)
    for start in range(0, math.prod(sizes), step):
        cells = np.arange(start, min(start + step, math.prod(sizes)))
        places = np.unravel_index(cells, sizes) if sizes else ()
        rows = (each[own] for each, own in zip(matrices, places, strict=True))
        yield math.prod(rows, start=np.ones((len(cells), rank)))


def _column(result: ResultFolder, mode: str, scales: Scales) -> Array:
    return scales[mode][:, None] if mode in scales else np.ones((_size(result, mode), 1))


def _size(result: ResultFolder, mode: str) -> int:
    return result.shape[result.mode_index(mode)]
