import pytest

from elastic_cp import InputError
from elastic_cp.client.options import checked


@pytest.mark.parametrize("pull", [0, 1.5])
def test_a_tied_pull_is_a_fraction_of_the_way(pull):
    with pytest.raises(InputError, match="--pull is a fraction"):
        checked(1, {"method": "tied", "pull": pull})
