"""Only a Poisson fit matches each label's total, so another loss's rows are not the input's counts."""

import pytest

from elastic_cp import InputError, assign, fit
from tests.cli.test_assign import read
from tests.cli.travellers import BY_HOUR, taps


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rows of a beta fit are given as counts")
def test_counts_without_the_input_are_the_inputs_or_are_refused(cluster, tmp_path):
    rows = taps(scale=0.3)
    result = fit(rows, 3, modes=BY_HOUR, loss="beta", cluster=cluster, seed=0)
    try:
        cards = read(assign(result, out=tmp_path / "out"))
    except InputError as error:
        assert "give the input" in str(error)
    else:
        assert list(cards["count"]) == pytest.approx(list(rows.groupby("card").size()), rel=0.05)
