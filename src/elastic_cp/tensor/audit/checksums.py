"""Checksums of a mode's totals by label: the sum of each total times a weight from its label's hash.

They add up over files, blocks and nodes in any order. Weights are multiples of 2^-16 below 1, so those of
counts are exact, and one row at another label changes them.
"""

import math
from collections import ChainMap
from collections.abc import Iterable, Mapping, Sequence

import numpy as np

from elastic_cp.libraries import address
from elastic_cp.model.block import Array, Block
from elastic_cp.tensor.audit.findings import Audit, require_equal
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.blocks.tile_opener import Opened
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import Schema
from elastic_cp.tensor.sums.tables import TIME, Sums

Checksums = dict[str, float]
"""By the modes' names. They may lack some."""
TOTAL = "%total"
"""The name under which every weight is 1."""
_UNIT = 2.0**-16
_ROUNDING_OF_COUNTS, _ROUNDING_OF_VALUES = 1e-15, 1e-7
"""Shares of the magnitude. The second allows for a billion values that are added one by one."""
_ENTRIES_AT_ONCE = 1 << 20


def weights_of(labels: Labels) -> Array:
    """uint32, in units. Blocks are cut by the hashes' upper bits."""
    return np.asarray(labels.hashes() & np.uint64(0xFFFF), np.uint32)


def of_totals(labels: Labels, totals: Array) -> float:
    return float((weights_of(labels) * _UNIT * totals).sum())


def of_entries(block: Block, labels: Mapping[int, Labels]) -> dict[int, list[float]]:
    """Of the values, and of their magnitudes. Takes the labels of all modes, or of all but the slices."""
    order = sorted(labels, key=lambda mode: (mode == block.slice_mode, mode))
    weights = [weights_of(labels[mode]) for mode in order]
    tables, found = np.array([*map(address, weights), 0], np.int64), np.zeros((len(order), 2))
    for first in range(0, int(block.starts[-1]), _ENTRIES_AT_ONCE):
        indices, values = (own[first : first + _ENTRIES_AT_ONCE] for own in (block.indices, block.values))
        entries = indices, *indices.shape, indices.itemsize, values, values.itemsize
        place = first, block.starts, int(block.starts.searchsorted(first, "right")) - 1
        call("audit_entries", *entries, *place, tables, found)
    return dict(zip(order, found.tolist(), strict=True))


def of_block(opened: Opened, schema: Schema, labels: Mapping[int, Labels]) -> Checksums:
    """Of its rows' values. Raises FailedCheck unless its entries agree with its margins and its audit.

    `labels` are those of its final rows, as `of_entries` takes them.
    """
    found, totals, has_values = of_entries(opened.block, labels), opened.totals, bool(schema.value)
    names = {mode: schema.modes[mode].name for mode in found}
    margins = {names[mode]: of_totals(opened.labels[mode], opened.margins[mode]) for mode in found}
    magnitudes = {names[mode]: own for mode, (_, own) in found.items()}
    require_agreement("a block's entries", [magnitudes], margins, totals.absolute, has_values=has_values)
    own = {TOTAL: totals.total} | {names[mode]: own for mode, (own, _) in found.items()}
    if opened.is_binary:  # Its entries are 1, whatever their rows had.
        own = dict(ChainMap(*of_sums(opened.sums))) if opened.sums else {}
    if opened.audit:
        require_as_stored("a block", own, opened.audit, has_values=has_values)
    return own


def of_sums(sums: Sums) -> list[Checksums]:
    """For each table."""
    return [
        {TOTAL: float(table.over(()).values)}
        | {
            own: of_totals(sums.labels[own], table.over((own,)).values)
            for own in table.axes
            if own not in TIME
        }
        for table in sums.tables
    ]


def added(parts: Sequence[Checksums]) -> Checksums:
    """Those that all have."""
    return {name: sum(own[name] for own in parts) for name in parts[0] if all(name in own for own in parts)}


def require_agreement(
    what: str, found: Iterable[Checksums], expected: Checksums, magnitude: float, *, has_values: bool
) -> None:
    """In the modes that both sides have."""
    share = _ROUNDING_OF_VALUES if has_values else _ROUNDING_OF_COUNTS
    tolerance = share * magnitude + math.ulp(0.0) * 2**40
    for own in found:
        for name in (name for name in expected if name in own):
            figure = "the total" if name == TOTAL else f"the checksum by {name}"
            require_equal(f"{figure} of {what}", own[name], expected[name], tolerance)


def require_as_stored(what: str, found: Checksums, audit: Audit, *, has_values: bool) -> None:
    require_agreement(what, [found], audit.checksums, audit.magnitude, has_values=has_values)
