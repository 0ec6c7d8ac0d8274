"""The counts of very busy cards, by label."""

import numpy as np
import pytest

from elastic_cp.model.block import Block
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.sums.busiest import VERY_MANY_LABELS, busiest_in


@pytest.mark.parametrize(("size", "kept"), [(VERY_MANY_LABELS, 1000), (VERY_MANY_LABELS + 1, 1)])
def test_a_wide_axis_keeps_only_the_counts_that_no_person_has(size, kept):
    """The first card has 5,000 rows at one label, and one at each of 999 more. Nine others have a row."""
    values = np.r_[5000.0, np.ones(1008)]
    starts, indices = np.r_[0, 1000:1010], np.arange(1009, dtype=np.uint32)[:, None]
    block = Block(sizes=(10, size), slice_mode=0, starts=starts, indices=indices, values=values)
    labels, totals = [Labels(np.arange(own)) for own in block.sizes], np.add.reduceat(values, starts[:-1])
    found = busiest_in(block, labels, totals, int(values.sum()), {"item": 1}, 7)["item"]
    assert (len(found), found["0"]) == (kept, 5000)
