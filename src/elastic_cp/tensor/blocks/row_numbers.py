"""Moving a block's rows to their places in other layers."""

from collections.abc import Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block
from elastic_cp.model.paging.paged import mapped
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.labelling.labels import offsets_of

_ENTRIES_AT_ONCE = 1 << 17


def index_type(sizes: Iterable[int], slice_mode: int) -> type[np.uint16] | type[np.uint32]:
    longest = max(size for mode, size in enumerate(sizes) if mode != slice_mode)
    return np.uint16 if longest <= 2**16 else np.uint32


def renumbered(block: Block, rows: Sequence[Array | None], sizes: tuple[int, ...]) -> Block:
    """`rows` has each row's new number, by mode: -1 drops a row without entries, and None keeps all.

    They keep their order, so the entries stay sorted. The block's own indices may be overwritten.
    """
    assert block.mask is None, "a mask names the rows by their final numbers"
    slice_mode, starts = block.slice_mode, block.starts
    if (slices := rows[slice_mode]) is not None:
        lengths = np.zeros(sizes[slice_mode], np.int64)
        lengths[slices[slices >= 0]] = np.diff(starts)[slices >= 0]
        starts = offsets_of(lengths)
    kind, others = index_type(sizes, slice_mode), [*rows[:slice_mode], *rows[slice_mode + 1 :]]
    wide = np.promote_types(kind, block.indices.dtype)
    tables = {
        column: of_mode.astype(np.uint32) for column, of_mode in enumerate(others) if of_mode is not None
    }

    def renumber(given: Array) -> Array:
        indices: Array = np.require(given, wide, ["C", "A", "W"])
        for start in range(0, len(indices), _ENTRIES_AT_ONCE):
            some = indices[start : start + _ENTRIES_AT_ONCE]
            for column, new_index in tables.items():
                call("entries_renumber", some, *some.shape, some.itemsize, column, new_index)
        return indices.astype(kind, copy=False)

    is_changed = tables or kind != block.indices.dtype
    indices = mapped(block.indices, renumber) if is_changed else block.indices
    return replace(block, sizes=sizes, starts=starts, indices=indices)
