"""Cutting a block into runs of slices, and joining them again: for its copies, and for an assignment.

Both change only what depends on the slices, so every other field of a block is carried along unnamed.
"""

import itertools
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, run_of_slices
from elastic_cp.model.mask import Mask
from elastic_cp.protocol.epochs.session import HeldBlock
from elastic_cp.tensor.labelling.labels import offsets_of


def run_of(held: HeldBlock, first: int, end: int) -> HeldBlock:
    margins, mode = list(held.margins), held.block.slice_mode
    margins[mode] = margins[mode][first:end]
    return replace(held, block=run_of_slices(held.block, first, end), margins=margins, ranges=())


class Joiner:
    """Takes runs in their order. It keeps none of their entries, which the caller lays end to end."""

    def __init__(self, like: HeldBlock) -> None:
        self._like = replace(like, block=replace(like.block, indices=np.empty(0), values=np.empty(0)))
        self._mode = like.block.slice_mode
        self._lengths: list[Array] = []
        self._margins: list[Array] = []
        self._masks: list[Mask] = []

    def append(self, run: HeldBlock) -> None:
        self._lengths.append(np.diff(run.block.starts))
        self._margins.append(run.margins[self._mode])
        if (mask := run.block.mask) and self._mode in mask.modes:
            self._masks.append(mask)

    def finish(self, indices: Array, values: Array) -> HeldBlock:
        """Every run has all the rows of the other modes, so their indices hold as they are."""
        like, margins = self._like, list(self._like.margins)
        margins[self._mode] = np.concatenate(self._margins)
        sizes, starts = tuple(map(len, margins)), offsets_of(np.concatenate(self._lengths))
        mask = self._joined_mask(sizes) if self._masks else like.block.mask
        block = replace(like.block, sizes=sizes, starts=starts, indices=indices, values=values, mask=mask)
        return replace(like, block=block, margins=margins, ranges=())

    def _joined_mask(self, sizes: Sequence[int]) -> Mask:
        every_row, mode = [np.arange(size) for size in sizes], self._mode
        bounds = itertools.pairwise(itertools.accumulate(map(len, self._lengths), initial=0))
        rows = [[*every_row[:mode], np.arange(*own), *every_row[mode + 1 :]] for own in bounds]
        return Mask.joined(self._masks, rows, sizes)
