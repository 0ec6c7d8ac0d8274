import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from elastic_cp import Result, fit
from tests.cli.running import TAP_MODES, taps
from tests.tensor.reading_support import write


@pytest.mark.parametrize(
    ("lines", "options", "index"),
    [
        ("1 1 1\n2 2 1\n4 1 50\n", {}, 3),
        ("2 1 1\n3 2 1\n6 1 50\n", {}, 5),
        ("0 0 1\n1 1 1\n4 0 50\n", {"first_index": 0}, 4),
    ],
)
def test_coordinates_with_an_unused_index_keep_their_indices(cluster, tmp_path, lines, options, index):
    result = fit(write(tmp_path / "a.tns", lines), 1, cluster=cluster, **options)
    assert result.to_ktensor().factor_matrices[0].argmax() == index


def test_numbers_with_gaps_that_are_no_indices_get_no_rows(cluster, tmp_path):
    result = fit(write(tmp_path / "a.csv", "card,stop,count\n7,1,1\n70,2,1\n700,1,50\n"), 1, cluster=cluster)
    assert result.to_ktensor().shape == (3, 2)


@pytest.mark.parametrize("first", [0, 1])
def test_an_sptensor_keeps_its_shape_and_cells_also_in_a_result_of_format_2(cluster, tmp_path, first):
    cells = f"{first} {first} 1\n{first + 2} {first} 50\n{first + 3} {first + 1} 1\n"
    result = fit(write(tmp_path / "a.sptensor", f"sptensor\n2\n4 3\n3\n{cells}"), 1, cluster=cluster)
    assert result.summary.first_index == first
    replace(result.summary, format=2, first_index=0).write(result.path)
    for each in (result, Result(result.path)):
        for factors in (each.to_ktensor().factor_matrices, each.to_cp_tensor().factors):
            assert (len(factors[0]), len(factors[1]), factors[0].argmax()) == (4, 3, 2)


def test_labels_name_the_rows_of_every_form_of_a_factor(cluster):
    result = fit(taps(), 3, modes=TAP_MODES, cluster=cluster)
    for mode, rows in zip(result.modes, result.to_ktensor().factor_matrices, strict=True):
        stored = pq.read_table(result.files(mode)).to_pandas().set_index("label")
        labels = result.labels(mode).to_pylist()
        assert labels == sorted(labels) == result.factor(mode)["label"].to_pylist()
        for each in (rows, result.matrix(mode), result.factor(mode).to_pandas().set_index("label")):
            assert np.array_equal(each, stored.loc[labels])
