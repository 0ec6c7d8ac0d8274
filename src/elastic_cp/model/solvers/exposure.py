"""How much of a model with no negative entries lies on what was observed."""

from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.mask import Mask
from elastic_cp.model.solvers.arithmetic import column_sums
from elastic_cp.model.solvers.cells import MOST_RANK, Cells

LEAST_SHARE = np.float32(1e-4)
"""A share is 1 less a float32 sum, which resolves little less."""
MOST_COPIED_ROWS = 1 << 16
FEW_EVENTS, LEAST_OF_NULL = 100, 0.75
LEAST_PACE = 0.75
"""Of a row's level in a step of EM. Several modes move at once, so with more they could overshoot."""


def observed_shares(mask: Mask, factors: Sequence[Array], modes: Sequence[int]) -> list[Array]:
    """For each of these modes: the observed share of what each row has of each component.

    A mode that is not masked gets one row for all. Only the masked modes' factors are read, at any scale.
    """
    listed, rows = _of_listed_rows(mask)
    columns = [
        factors[mode][rows.get(mode, slice(None))] / (column_sums(factors[mode]) + 1e-37).astype(np.float32)
        for mode in mask.modes
    ]
    found = shares_of_columns(listed, columns, modes)
    for place, mode in enumerate(modes):
        if mode in rows:
            whole = np.ones((mask.sizes[mask.modes.index(mode)], columns[0].shape[1]), np.float32)
            whole[rows[mode]], found[place] = found[place], whole
    return found


def _of_listed_rows(mask: Mask) -> tuple[Mask, dict[int, Array]]:
    """Without the rows of a long mode that have no cell, so that its factor is never copied whole."""
    rows = {}
    for place, (mode, size) in enumerate(zip(mask.modes, mask.sizes, strict=True)):
        if size > max(len(mask.cells), MOST_COPIED_ROWS):
            rows[mode] = np.union1d(mask.cells[:, place], [0])
            mask = mask.taken(mode, rows[mode])
    return mask, rows


def shares_of_columns(mask: Mask, columns: Sequence[Array], modes: Sequence[int]) -> list[Array]:
    """The same, from the masked modes' rows as shares of their columns."""
    if columns[0].shape[1] > MOST_RANK:
        halves = zip(*(np.array_split(each, 2, axis=1) for each in columns), strict=True)
        return list(map(np.hstack, zip(*(shares_of_columns(mask, h, modes) for h in halves), strict=True)))
    starts, indices, lost = mask.by_first_mode
    cells, columns = Cells(starts, indices), [columns[0][: len(starts) - 1], *columns[1:]]
    if len(columns) == 1:
        by_row = [np.broadcast_to(cells.per_slice(lost)[:, None], columns[0].shape)]
    else:
        by_row = [cells.sum_into_slices(lost, columns[1:])]
    if not set(modes).isdisjoint(mask.modes[1:]):
        by_row += cells.sum_into_others(lost, columns[0], columns[1:])
    overall = column_sums(columns[0] * by_row[0])[None].astype(np.float32)
    losses = (by_row[mask.modes.index(mode)] if mode in mask.modes else overall for mode in modes)
    return [np.maximum(1 - each, LEAST_SHARE) for each in losses]


def bounded_filling(
    counts: Array, seen: Array, model: Array, of_rows: Array, unit: float, *, is_warm: bool
) -> Array:
    """A mode's `counts`, which are those `seen` and the filling, without growth that a few events ask for.

    If a component lies mostly on a dark station, a few events elsewhere set its entry for that hour, and the
    loss alone would multiply them without bound. An entry may have the null model's, or keep what
    a warm start gave it. `of_rows` has the null model's observed shares, and `unit` is an event.
    journal/bugs/dark-hours-were-overfilled.md has the trials.
    """
    least_shares = LEAST_OF_NULL * of_rows[:, None] * FEW_EVENTS / (FEW_EVENTS + seen / unit)
    null = np.outer(model.sum(axis=1), model.sum(axis=0) / (model.sum() + 1e-30))
    most = np.maximum(np.maximum(model * is_warm, null), seen / (least_shares + 1e-30))
    return np.asarray(np.minimum(counts, most), np.float32)


def hasten_levels(
    counts: Array, rows: Array, seen: Array, model: Array, observed: Array, *, is_whole: bool = True
) -> None:
    """Corrects some mostly dark `rows` of a mode's counts, which are those `seen` and the model's filling.

    With those, EM moves a row's level only by the share that was observed. So the filling is made to follow
    what was seen of the row. Each column keeps its sum, if the block has the whole of it.
    """
    sums, expected = column_sums(counts), (model * observed).sum(axis=1) + 1e-300
    shares = expected / (model.sum(axis=1) + 1e-300)
    parts = (LEAST_PACE - shares).clip(0) / (1 - shares.clip(max=LEAST_PACE))
    added = (parts * (seen.sum(axis=1) / expected - 1))[:, None] * model * (1 - observed)
    counts[rows] = (counts[rows] + added).clip(0)
    if is_whole:
        counts *= (sums / (column_sums(counts) + 1e-300)).astype(np.float32)


def lost_mass(mask: Mask, factors: Sequence[Array]) -> float:
    """The model's sum over what was not observed, in float64."""
    sums = [rows.sum(axis=0, dtype=np.float64) for mode, rows in enumerate(factors) if mode not in mask.modes]
    rest = np.prod([np.ones(factors[0].shape[1]), *sums], axis=0)
    mask, rows = _of_listed_rows(mask)
    (starts, indices, lost), scale = mask.by_first_mode, rest.max() or 1.0
    # The modes that are not masked count as one more, of one row.
    cells = Cells(starts, np.column_stack([indices, np.zeros(len(indices), np.uint32)]))
    first, *others = (factors[mode][rows.get(mode, slice(None))] for mode in mask.modes)
    return float(cells.predict(first, [*others, rest[None] / scale], exactly=True) @ lost * scale)
