"""Only a Poisson fit matches each label's total, so another loss's rows are not the input's counts."""

import numpy as np
import pytest

from elastic_cp import InputError, assign, fit
from tests.cli.test_assign import read
from tests.cli.travellers import BY_HOUR, taps
from tests.model.planted import planted


def test_counts_without_the_input_are_the_inputs_or_are_refused(cluster, tmp_path):
    rows = taps(scale=0.3)
    result = fit(rows, 3, modes=BY_HOUR, loss="beta", cluster=cluster, seed=0)
    try:
        cards = read(assign(result, out=tmp_path / "out"))
    except InputError as error:
        assert "give the input" in str(error)
    else:
        assert list(cards["count"]) == pytest.approx(list(rows.groupby("card").size()), rel=0.05)


@pytest.mark.parametrize("loss", ["gamma", "rayleigh", "negative-binomial"])
def test_other_losses_that_keep_no_totals_ask_for_the_input_and_then_give_them(cluster, tmp_path, loss):
    _, data = planted(loss, (100, 12, 7), 3, mean=3.0)
    tensor = np.argwhere(data), data[data != 0]
    result = fit(tensor, 3, loss=loss, cluster=cluster)
    with pytest.raises(InputError, match="give the input"):
        assign(result, out=tmp_path / "out")
    counts = read(assign(result, tensor, out=tmp_path / "out", cluster=cluster))["count"]
    assert list(counts) == pytest.approx(data.sum(axis=(1, 2))[counts.index], rel=1e-3)


def test_a_mode_that_was_held_fixed_asks_for_the_input(cluster, tmp_path):
    """Its rows have the earlier period's counts."""
    rows = taps(scale=0.3)
    earlier = fit(rows, 3, modes=BY_HOUR, cluster=cluster, seed=0)
    result = fit(rows[::2], warm_start=earlier, fix=["card"], cluster=cluster)
    with pytest.raises(InputError, match=r"held card fixed.*give the input"):
        assign(result, out=tmp_path / "out")
