"""Outages as people declare them, beside other options."""

import pytest

from elastic_cp import InputError, anomalies, fit, inspect
from tests.cli.alike_weeks import MODES, Outage, at, listed_changes, period, week

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


@pytest.mark.parametrize("key", [["tap"], ["card", "tap"]], ids="-".join)
def test_a_key_goes_with_an_outage(cluster, key):
    taps, outage = week(0, cards=100).rename_axis("tap").reset_index(), Outage("Stop 00", at(1), at(2))
    options, due = {"modes": MODES, "key": key, "unknown": outage.listed}, len(outage.taken_from(taps))
    assert (result := fit(taps, 1, cluster=cluster, **options)).summary.total == due
    assert inspect(taps, **options).rows_read == due
    assert not anomalies(result, taps, ["station"])
    assert not anomalies(result, taps, ["station"], cluster=cluster)


def test_a_station_that_is_out_from_the_first_train_has_not_vanished(cluster):
    before, after = (own[own.time.dt.hour >= 5] for own in (week(0), week(1)))
    outage, first = Outage("Stop 09", at(7, 4), at(14, 4)), fit(before, 3, cluster=cluster, modes=MODES)
    asked = {"cluster": cluster, "warm_start": first, **period(7)}
    assert not listed_changes(fit(outage.taken_from(after), unknown=outage.listed, **asked))
    with pytest.raises(InputError, match="check the spelling"):
        fit(after, unknown=Outage("Stop 9", at(7), at(12)).listed, **asked)
