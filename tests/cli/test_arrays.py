"""NumPy and SciPy arrays and lazy frames as input."""

import numpy as np
import polars as pl
import pytest
from scipy import sparse

from elastic_cp import InputError, fit, inspect

MATRIX = np.outer([1, 0, 2, 0], [3, 1, 0])


@pytest.mark.parametrize(
    ("form", "dense"),
    [
        (np.asfortranarray, np.multiply.outer(MATRIX, [1, 2]).astype(np.float16)),
        (np.asarray, MATRIX > 0),
        (sparse.csc_array, MATRIX),
        (sparse.lil_matrix, MATRIX),
        (lambda dense: sparse.csr_matrix(dense).todense(), MATRIX),
    ],
)
def test_an_array_is_the_tensor_with_its_empty_slices(cluster, form, dense):
    assert np.allclose(fit(form(dense), 1, cluster=cluster).to_ktensor().full().data, dense, atol=1e-2)


@pytest.mark.parametrize(
    ("array", "cause"),
    [
        (np.ma.masked_equal(MATRIX, 0), "masked"),
        (np.where(MATRIX, MATRIX, np.nan), "(?i)nan"),
        (MATRIX.astype(str), "real numbers"),
        (np.arange(5), "two or more axes"),
    ],
)
def test_an_array_that_is_no_whole_tensor_is_refused(array, cause):
    with pytest.raises(InputError, match=cause):
        inspect(array)


def test_a_lazy_frame_and_records_are_tables():
    frame = pl.DataFrame({"card": ["a", "a", "b", "c"], "stop": ["x", "y", "y", "z"]})
    for data in (frame.lazy().filter(pl.col("stop") != "z"), frame[:3].to_numpy(structured=True)):
        found = inspect(data, public="stop")
        assert (found.rows, found.modes[1].busiest) == (3, ("y", "x"))
