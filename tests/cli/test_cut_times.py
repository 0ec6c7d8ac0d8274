"""A key on the minute has lost its seconds, unless a file with seconds has that very key."""

import pytest

from elastic_cp import InputError, fit, inspect
from tests.cli.test_add_verdicts import FITTED, MINUTES, add, dataset, taps, timed  # noqa: F401

# ruff: noqa: F811

KEY = ["card", "time"]
TAP, CLOSE = (taps(0)[0] | {"time": taps(0)[0]["time"].replace(second=second)} for second in (0, 20))
FILES = {
    "a.csv": [TAP, *taps(0)[1:]],
    "b.parquet": [TAP | {"fare": "refunded"}],
    "c.parquet": [TAP | {"fare": "charged"}],
    "d.csv": [CLOSE],
    "e.csv": timed(taps(1)[:20], MINUTES),
}


@pytest.mark.parametrize("order", ["adbce", "badec", "eabdc", "abcde"])
def test_corrections_on_the_minute_may_come_in_any_order(add, cluster, tmp_path, order):
    for name in sorted(FILES, key=lambda name: order.index(name[0])):
        rows = add(name, FILES[name], key=KEY).rows
    assert rows == fit(tmp_path, 1, cluster=cluster, modes=FITTED, key=KEY).summary.total == 221
    inspect(tmp_path, modes=FITTED, key=KEY)


@pytest.mark.parametrize("step", [1, -1])
def test_one_exact_match_excuses_no_other_key(add, cluster, tmp_path, step):
    cut = [row | {"time": row["time"].replace(second=0)} for row in taps(0)[:2]]
    first, second = [("a.csv", [CLOSE, *FILES["a.csv"]]), ("b.parquet", cut)][::step]
    add(*first, key=KEY)
    with pytest.raises(InputError, match="lost the seconds"):
        add(*second)
    with pytest.raises(InputError, match="lost the seconds"):
        fit(tmp_path, 1, cluster=cluster, modes=FITTED, key=KEY)
    with pytest.raises(InputError, match="lost the seconds"):
        inspect(tmp_path, modes=FITTED, key=KEY)
