"""Stations `07` and `7` are two, but a file with no leading zero at all may have lost them."""

import pytest

from elastic_cp import InputError, fit
from tests.cli.test_add_verdicts import FITTED, add, dataset, taps  # noqa: F401

# ruff: noqa: F811


def at(number, *stations):
    return [row | {"station": stations[line % len(stations)]} for line, row in enumerate(taps(number))]


@pytest.mark.parametrize("step", [1, -1])
def test_a_file_that_may_have_merged_two_stations_is_refused_as_in_a_fit(add, cluster, tmp_path, step):
    first, second = [at(0, "07", "7", "12"), at(1, "7", "12")][::step]
    add("a.csv", first)
    with pytest.raises(InputError, match="'07' and '7'"):
        add("b.csv", second)
    with pytest.raises(InputError, match="'07' and '7'"):
        fit(tmp_path, 1, cluster=cluster, modes=FITTED)
    assert add("b.csv", second, allow_overlap=True).rows == 400
    assert add("c.csv", at(2, "07", "7")).rows == 600


def test_files_that_show_their_zeros_or_have_neither_station_are_added(add, cluster, tmp_path):
    for number, stations in enumerate([("8", "12"), ("07", "7"), ("07",), ("7", "09"), ("8",)]):
        rows = add(f"{number}.csv", at(number, *stations)).rows
    assert rows == fit(tmp_path, 1, cluster=cluster, modes=FITTED).summary.total == 1000
