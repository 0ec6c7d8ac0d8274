"""A feed without cards or ids, whose times are whole minutes."""

import contextlib
import random

import pytest

from elastic_cp import InputError
from tests.cli.dataset_support import day, write

OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the repeats pass for chance")


def taps(number):
    draw = random.Random(number)
    minutes = sorted(draw.randrange(360, 1320) for _ in range(30_000))
    return [
        {"time": f"{day(number)} {own // 60:02}:{own % 60:02}:00", "station": f"S{draw.randrange(10)}"}
        for own in minutes
    ]


@pytest.mark.parametrize("repeats", [pytest.param(100, marks=OPEN), 0])
def test_the_last_rows_of_yesterday_do_not_count_twice(cluster, tmp_path, repeats):
    dataset, old = cluster.dataset(tmp_path.name), taps(0)
    dataset.add(write(tmp_path / "a.csv", old), modes=["station", "time"])
    write(tmp_path / "b.csv", old[len(old) - repeats :] + taps(1))
    with contextlib.suppress(InputError) if repeats else contextlib.nullcontext():
        assert dataset.add(tmp_path).rows == 60_000
