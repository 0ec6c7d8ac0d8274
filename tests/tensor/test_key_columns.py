"""The columns of `--key` are known in any spelling, and timestamps among them count in full."""

from datetime import datetime

import pyarrow as pa
import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.columns.timestamps import instants, local_seconds
from elastic_cp.tensor.source import InputOptions

from .reading_support import read, write

BERLIN = InputOptions.for_new_job({"timezone": "Europe/Berlin"})


def test_a_key_of_one_column_is_no_mode(tmp_path):
    path = write(
        tmp_path / "a.csv", "Tap,card,stop\n" + "".join(f"{n},{n % 5},{n % 3}\n" for n in range(200))
    )
    schema = read(path, key=["tap"]).schema
    assert ([mode.name for mode in schema.modes], len(schema.key)) == (["card", "stop"], 1)
    for key in (["trip"], ["tap", "Tap"]):
        with pytest.raises(InputError, match="--key"):
            read(path, key=key)


@pytest.mark.parametrize(
    "cells",
    [
        ["2025-03-10 08:14:07.25"],
        ["2025-03-10T07:14:07.250Z"],
        ["10.03.2025 8:14:07,25"],
        ["10-Mar-2025 09:14:07.25 AM +02:00"],
        pa.array([datetime(2025, 3, 10, 8, 14, 7, 250_000)], pa.timestamp("ms")),
        pa.array([datetime(2025, 3, 10, 7, 14, 7, 250_000)], pa.timestamp("ns", "UTC")),
    ],
)
def test_an_instant_is_the_same_in_every_spelling(cells):
    assert instants(pa.array(cells), None, BERLIN).tolist() == [1_741_590_847_250_000_000]


@pytest.mark.parametrize(
    ("cell", "time_format", "second"),
    [
        ("13.03.2025 0:14:07", None, 847),
        ("12:14:07.9 AM", None, 847),
        ("00:59:60", None, 3599),
        ("10MAR2025:00:14:07", "%d%b%Y:%H:%M:%S", 847),
        ("1407", "%H%M%S", 847),
        ("11407", "%H%M%S", 4447),
        ("14", "%H%M", 840),
    ],
)
def test_every_spelling_keeps_its_seconds(cell, time_format, second):
    options = InputOptions.for_new_job({"time_format": time_format})
    assert local_seconds(pa.array([cell]), "hour", None, options)[0] % 86400 == second


def test_the_hour_that_the_clocks_repeat_has_two_instants():
    first, second = instants(pa.array(["26.10.2025 02:30 +02", "26.10.2025 02:30 +01"]), None, BERLIN)
    assert second - first == 3600 * 10**9
