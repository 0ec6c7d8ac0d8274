"""A tile: some of one bucket's rows, which never change.

A bucket is a range of the hashes of the slice mode's labels, and so a range of a block's slices. A tile has
its own dictionary of those labels, so it can be made, moved and dropped without the others.
"""

import msgspec
import numpy as np

from elastic_cp.tensor.labelling.labels import Labels


class Tile(msgspec.Struct, frozen=True, eq=False):
    labels: Labels
    """Each once, in no order."""
    lengths: np.ndarray
    """uint32: the rows of each."""
    rows: int
    ranges: np.ndarray
    """int64: the `Ranges` of `native/blocks/rows.h`, which say how the records are packed."""
    records: np.ndarray
    """uint8: the rows' bodies, label by label. Other labels are codes, which all of a block's tiles share."""
