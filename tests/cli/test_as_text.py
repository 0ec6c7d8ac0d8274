"""A first add may say that a column of integers is text, so that later files may have letters in it."""

import pytest

from elastic_cp import InputError, fit
from tests.cli.alike_weeks import week

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
STORED = {"modes": ["card", "station", "time"], "key": ["card", "trip"]}


def numbered(number):
    taps = week(number, cards=30).drop(columns="fare").reset_index(drop=True)
    return taps.assign(card=1000 + taps.index % 30, trip=10_000 * number + taps.index)


def test_cards_and_keys_are_the_same_as_integers_and_as_text(cluster, tmp_path):
    dataset, first = cluster.dataset(tmp_path.name), numbered(0)
    dataset.add(first, **STORED, as_text=["card", "trip"])
    corrected = first.astype({"card": str, "trip": str}).assign(station="Stop 00")
    corrected.loc[0, ["card", "trip"]] = "X1", "T1"
    dataset.add(corrected)
    dataset.add(later := numbered(1))
    result = fit(dataset, 1, cluster=cluster)
    assert result.summary.total == len(first) + 1 + len(later)
    assert sorted(result.labels("card").to_pylist()) == [*map(str, range(1000, 1030)), "X1"]
    dataset.erase({"card": [1000]})
    assert "1000" not in fit(dataset, 1, cluster=cluster).labels("card").to_pylist()


def test_the_word_is_for_a_column_of_the_first_add(cluster, tmp_path):
    dataset = cluster.dataset(tmp_path.name)
    with pytest.raises(InputError, match="no column is named 'crad'"):
        dataset.add(numbered(0), **STORED, as_text="crad")
    dataset.add(numbered(0), **STORED)
    with pytest.raises(InputError, match="new dataset with --as-text"):
        dataset.add(numbered(1).assign(card="X1"))
    with pytest.raises(InputError, match="begun without --as-text"):
        dataset.add(numbered(1), as_text="card")
