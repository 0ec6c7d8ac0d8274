"""Gives each component of a warm start's model the number of the earlier one that it is most like.

Likeness is that of `likeness.py`, and a label that either model lacks is zero there. A mode whose labels are
mostly new, as dates are in another week, would hide what the others show, and is left out.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.search.likeness import paired

LEAST_COSINE = 1e-3
"""So that the other modes still tell a pattern whose labels in one have all been replaced."""

MOST_SLICES = 1 << 16
"""A warm start sends so many rows of a long mode, where it `needs_slices`."""


def needs_slices(rank: int, shared_modes: int, lasting_sizes: Sequence[int]) -> bool:
    """Whether a mode's labels are new, and the other shared modes are too short to tell patterns apart."""
    return len(lasting_sizes) < shared_modes and max(lasting_sizes, default=1) < rank


class Mode(NamedTuple):
    earlier: Array
    """All the earlier result's rows."""
    by_label: Array
    """Its row for each of today's labels, and NaN for a new one."""
    now: Array
    margins: Array


def known_share(by_label: Array, margins: Array) -> float:
    """The part of today's values whose labels the earlier result has."""
    return float(margins[~np.isnan(by_label[:, 0])].sum() / margins.sum())


def kept_order(rank: int, modes: Sequence[Mode]) -> tuple[int, ...]:
    """For each earlier component, today's. Where nothing tells them apart, they stay in their order."""
    shares, likeness = [known_share(mode.by_label, mode.margins) for mode in modes], np.ones((rank, rank))
    for mode, share in zip(modes, shares, strict=True):
        if share > max(shares) / 2:
            likeness *= np.maximum(np.abs(_cosines(mode)), LEAST_COSINE)
    return tuple(paired(likeness)[0].tolist())


def _cosines(mode: Mode) -> Array:
    lengths = [
        np.sqrt(np.einsum("ij,ij->j", rows, rows, dtype=np.float64)) for rows in (mode.earlier, mode.now)
    ]
    scales = np.outer(*lengths)
    products = np.nan_to_num(mode.by_label).T.astype(np.float64) @ mode.now
    # Rounded, so that the last bits of a sum do not part equals.
    return np.asarray(products / np.where(scales > 0, scales, 1)).round(9)
