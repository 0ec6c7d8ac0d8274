"""Real nodes find a key in two spellings, and read later tensors from the fit's first index."""

import numpy as np
import pytest

import elastic_cp
from tests.tensor.reading_support import save, write


def test_a_correction_that_lost_its_zeros_is_found_behind_the_first_rows(tmp_path):
    ids = [*range(50_000_000, 50_060_000), "00001234"]
    for name, own in (("a.csv", ids), ("b.csv", [1234])):
        save(
            tmp_path / name,
            {"card": ["c"] * len(own), "stop": ["a long name of a stop"] * len(own), "id": own},
        )
    options = {"modes": ["card", "stop"], "key": ["card", "id"], "nodes": 2}
    with pytest.raises(elastic_cp.InputError, match="--strip-zeros"):
        elastic_cp.fit(tmp_path, 1, **options)
    assert elastic_cp.fit(tmp_path, 1, strip_zeros=True, **options).summary.superseded_rows == 1


def test_a_tensor_and_its_file_are_never_one_index_apart(tmp_path):
    tensor = np.einsum("i,j,k", [1, 5, 2, 9, 3, 7], [4, 1, 8], [1, 6])
    lines = (f"{i + 1} {j + 1} {k + 1} {value}\n" for (i, j, k), value in np.ndenumerate(tensor))
    result = elastic_cp.fit(path := write(tmp_path / "a.tns", "".join(lines)), 1, nodes=1)
    np.testing.assert_allclose(result.predict(tensor), tensor.ravel(), rtol=1e-3)
    assert elastic_cp.score(result, tensor, mode="mode1").fit == pytest.approx(result.fit, abs=1e-3)
    with pytest.raises(elastic_cp.InputError, match="counts its indices from 1"):
        elastic_cp.score(elastic_cp.fit(tensor, 1, nodes=1), path, mode="mode1")
