"""A column with one value for a whole file does not make its rows new."""

import pytest

from elastic_cp import InputError
from tests.cli.test_dataset_columns import TAPS, save


def test_they_are_refused_and_the_dataset_keeps_its_rows(cluster, tmp_path):
    dataset = cluster.dataset("alike-but-for-a-constant")
    first, second = (save(tmp_path / f"{night}.csv", TAPS | {"bus": [f"B{night}"] * 12}) for night in (0, 1))
    dataset.add(first, modes=["card", "station"])
    with pytest.raises(InputError, match="would count twice"):
        dataset.add(second)
    assert dataset.show().rows == 12
