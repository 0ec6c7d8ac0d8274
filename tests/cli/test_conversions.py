import pytest

from elastic_cp import fit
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
