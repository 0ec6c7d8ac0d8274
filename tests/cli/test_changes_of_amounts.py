"""A sum of fares is noisier than a count of as many taps."""

import re

import numpy as np
import pandas as pd
import pytest

from elastic_cp import fit
from tests.cli.travellers import BY_HOUR, MONDAY, what_changed

FARES = {
    "three fares": lambda random, count: random.choice([150, 200, 250], count),
    "a few passes": lambda random, count: np.where(random.random(count) < 0.02, 9000, 200),
}


def week(number, fares, count=30_000):
    random = np.random.default_rng(number)
    time = MONDAY + pd.to_timedelta(168 * number + random.integers(168, size=count), "h")
    card, station = random.integers(2000, size=count), random.integers(12, size=count)
    names = np.char.add("S", station.astype(str))
    return pd.DataFrame({"card": card, "station": names, "time": time, "cents": FARES[fares](random, count)})


def opening(cluster, before, after, **said):
    first = fit(before, 1, modes=BY_HOUR[:3], value="cents", public=["station"], cluster=cluster, **said)
    return what_changed(fit(after, warm_start=first, cluster=cluster))


@pytest.mark.parametrize("fares", FARES)
def test_chance_is_no_change_and_a_closure_is(cluster, fares):
    before, after = week(0, fares), week(1, fares)
    assert "None of these changed" in opening(cluster, before, after, value_is="amount")
    thinned = after[(after["station"] != "S3") | (after.index % 10 == 0)]
    told = opening(cluster, before, thinned, value_is="amount")
    assert re.findall(r"S\d+", told) == ["S3"] and "--value-is" not in told


def test_a_value_of_unknown_kind_gets_only_what_holds_for_both(cluster):
    told = opening(cluster, week(0, "three fares"), week(1, "three fares"))
    assert "--value-is count" in told and not re.search(r"S\d+", told)
