"""A dataset with two columns of dates asks which is meant only where that matters."""

import contextlib
from datetime import timedelta

import pytest

from elastic_cp import InputError, fit, verify
from tests.cli.test_dated_by import MONDAY, SECOND_WEEK, TIME_FIRST, taps
from tests.tensor.reading_support import save


@pytest.fixture
def added(cluster, tmp_path):
    def added(rows, modes=TIME_FIRST, **options):
        save(tmp_path / "a.csv", rows)
        (dataset := cluster.dataset(tmp_path.name)).add(
            tmp_path, modes=modes, no_key=not options.get("key"), **options
        )
        return dataset

    return added


def with_new_cards():
    return taps(range(14), issued=lambda card: MONDAY + timedelta(card % 14))


@pytest.mark.parametrize("modes", [["card", "day", "time:hour"], ["card", "station"]])
@pytest.mark.parametrize("stray", [None, 0, -1], ids=["alike", "in another week", "in the period"])
def test_a_period_is_refused_only_if_a_row_depends_on_the_column(added, cluster, modes, stray):
    rows = taps(range(14))
    days = [time[:10] for time in rows["time"]]
    if stray is not None:
        rows["time"][stray] = rows["time"][~stray]
    dataset = added(rows | {"day": days}, ["card", "station", "day", "time"])
    with contextlib.nullcontext() if stray is None else pytest.raises(InputError, match="--dated-by day or"):
        result = fit(dataset, 1, cluster=cluster, modes=modes, since="2025-03-12")
    if stray is None:
        assert result.summary.total == 100
        assert verify(result, dataset, cluster=cluster).agrees


def test_a_datasets_outages_go_by_no_other_column_than_its_days(added, cluster, tmp_path):
    dataset = added(with_new_cards(), unknown=[{"station": "S0", "start": "2025-03-03", "end": "2025-03-04"}])
    asked = {"cluster": cluster, "modes": ["card", "station", "issued:week"]}
    with pytest.raises(InputError, match="`dataset add` --dated-by time or --dated-by issued"):
        fit(dataset, 1, **asked)
    dataset.add(tmp_path, dated_by="time")
    assert fit(dataset, 1, since="2025-03-03", until="2025-03-16", **asked).summary.total == 280 - 7 * 7
    with pytest.raises(InputError, match="outages go by 'time'"):
        fit(dataset, 1, dated_by="issued", **asked)


def test_a_period_does_not_go_by_the_day_of_issue_unasked(added, cluster):
    dataset = added(with_new_cards())
    with pytest.raises(InputError, match="--dated-by"):
        fit(dataset, 1, cluster=cluster, modes=["card", "station", "issued:week"], since=SECOND_WEEK)
