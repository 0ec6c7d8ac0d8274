import pytest

from elastic_cp import fit
from tests.tensor.reading_support import write


@pytest.mark.xfail(
    strict=True, reason="a result does not record that its labels are the indices of coordinates"
)
def test_coordinates_with_an_unused_index_keep_their_indices(cluster, tmp_path):
    result = fit(write(tmp_path / "a.tns", "1 1 1\n2 2 1\n4 1 50\n"), 1, cluster=cluster)
    assert result.to_ktensor().factor_matrices[0].argmax() == 3
