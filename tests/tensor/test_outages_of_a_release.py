"""A result of format 3 does not say whether an outage was the fit's or its dataset's."""

import numpy as np

from elastic_cp.tensor.input.columns.timestamps import DAY_S
from elastic_cp.tensor.input.unknown.declared import FOREVER, Rows, Unknown
from elastic_cp.tensor.input.unknown.gathering import beside_dataset


def test_a_closure_that_ends_after_the_dropped_days_is_kept():
    times = np.array([[DAY_S] * 3, [2 * DAY_S, 90 * DAY_S, FOREVER]])
    labels, codes = [["over", "long", "open"]], np.arange(3)[None]
    listed = Unknown.of(Rows(("station",), labels, codes, times, np.zeros((2, 3), bool), np.full(3, 0.5)))
    handed_on = listed.for_other_input().after_a_dataset()
    assert beside_dataset("taps", handed_on, 7).rows().labels == [["long"]]
