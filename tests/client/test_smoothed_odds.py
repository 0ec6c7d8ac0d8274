"""`predict_smoothed` where some odds have run away."""

import numpy as np
import pytest

from tests.client.handmade import write_result


@pytest.mark.parametrize("side", [2, 8], ids=["dense", "sparse"])
def test_near_certain_boxes_do_not_make_the_cells_between_them_likely(tmp_path, side):
    labels, rows = {mode: list(range(2 * side)) for mode in "abc"}, np.eye(side).repeat(2, axis=0) / 2
    boxes = np.einsum("ir,jr,kr->ijk", rows, rows, rows) > 0
    result = write_result(
        tmp_path, labels, [np.float32(rows)] * 3, [1e7] * side, boxes * 1.0, "bernoulli-odds"
    )
    inside, between = result.predict_smoothed({"a": [0, 0], "b": [0, 0], "c": [1, 2]})
    assert inside > 10 and between < 0.05
