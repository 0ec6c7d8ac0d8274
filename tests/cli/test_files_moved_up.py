"""A file that leaves its inbox for the folder above."""

import contextlib

import pytest

from elastic_cp import InputError
from tests.cli.dataset_support import taps, write
from tests.cli.test_dataset_order import CORRECTIONS, add, dataset  # noqa: F401

OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is taken for a renamed file")


@pytest.mark.parametrize("to", [pytest.param("taps-1.csv", marks=OPEN), "incoming/taps-1.csv"])
def test_a_file_that_moves_up_takes_back_no_correction_unasked(add, tmp_path, to):  # noqa: F811
    add(first := write(tmp_path / "incoming/taps-1.csv", taps(0)))
    add(write(tmp_path / "incoming/taps-2.csv", CORRECTIONS))
    first.rename(tmp_path / to)
    write(tmp_path / "incoming/taps-3.csv", taps(1))
    with contextlib.nullcontext() if first.exists() else contextlib.suppress(InputError):
        assert add(tmp_path) == 50
