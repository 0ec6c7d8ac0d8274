"""One key or label in two spellings is one, or is refused, wherever in the input the two lie."""

import random
import uuid
from datetime import datetime, time, timedelta
from decimal import Decimal

import pyarrow as pa
import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.inspection import inspect
from elastic_cp.tensor.source import InputOptions

from .reading_support import cut_finely, read, save

KEYED = {"modes": ["card", "stop"], "key": ["card", "id"]}
UUIDS = [str(uuid.UUID(int=random.Random(seed).getrandbits(128))) for seed in range(2000)]


def rows(ids, card="c"):
    return {"card": [card] * len(ids), "stop": ["s"] * len(ids), "id": ids}


@pytest.mark.parametrize("form", [pa.time64("ns"), pa.time32("ms"), "%H:%M:%S", "%I:%M:%S %p"])
def test_a_time_of_day_is_one_key_in_any_unit_or_spelling(tmp_path, form):
    times = [time(second // 3600, second // 60 % 60, second % 60) for second in range(0, 86400, 41)]
    save(tmp_path / "a.parquet", rows(pa.array(times, pa.time64("us"))))
    if isinstance(form, str):
        save(tmp_path / "b.csv", rows([own.strftime(form) for own in times[-500:]]))
    else:
        save(tmp_path / "b.parquet", rows(pa.array(times[-500:], form)))
    assert len(read(tmp_path, **KEYED).rows) == len(times)


def test_a_key_in_a_given_format_counts_as_its_instant(tmp_path):
    save(tmp_path / "a.csv", rows(["10MAR2025:08:14:00.5+0100", "10MAR2025:08:14:00.6+0100"]))
    save(tmp_path / "b.csv", rows(["10Mar2025:07:14:00.500+0000"]))
    assert len(read(tmp_path, **KEYED, time_format="%d%b%Y:%H:%M:%S.%f%z", timezone="UTC").rows) == 2


def test_lost_zeros_of_a_key_are_found_among_joined_small_files(tmp_path):
    for day in range(30):
        save(tmp_path / f"{day:02}.csv", rows([f"{20 * day + n:08}" for n in range(20)]))
    save(tmp_path / "corrections.csv", rows([77]))
    with pytest.raises(InputError, match="--strip-zeros"):
        read(tmp_path, **KEYED)
    assert len(read(tmp_path, **KEYED, strip_zeros=True).rows) == 600


@pytest.mark.parametrize("files", [1, 2])
@pytest.mark.parametrize(
    ("ids", "correction"),
    [
        ([*range(50_000_000, 50_002_000), "00001234"], "1234"),
        (UUIDS, UUIDS[-1].upper()),
        (UUIDS, UUIDS[-1].replace("-", "")),
        ([*range(2000)], '"1999,0"'),
    ],
    ids=["zeros", "case", "dashes", "comma"],
)
def test_one_respelled_key_is_found_behind_the_first_rows(tmp_path, monkeypatch, ids, correction, files):
    cut_finely(monkeypatch)
    for number, own in enumerate([[*ids, correction]] if files == 1 else [ids, [correction]]):
        save(tmp_path / f"{number}.csv", rows(own))
    with pytest.raises(InputError, match="may be the same ids"):
        read(tmp_path, **KEYED)
    assert len(read(tmp_path, **KEYED, exact_labels=True).rows) == len(ids) + 1


def test_counters_of_two_widths_are_no_pair_under_other_cards(tmp_path):
    ids = [f"{n:0{width}}" for n in range(100) for width in (4, 6)]
    save(tmp_path / "a.csv", rows(ids) | {"card": ["c", "d"] * 100})
    assert len(read(tmp_path, **KEYED).rows) == 200


@pytest.mark.parametrize("respelled", [str.upper, lambda own: own.replace("-", ""), "{{{}}}".format])
def test_uuids_in_two_spellings_are_found_though_the_files_begin_with_others(
    tmp_path, monkeypatch, respelled
):
    cut_finely(monkeypatch)
    options = InputOptions.for_new_job({"modes": ["id", "stop"]})
    save(tmp_path / "a.csv", rows(UUIDS[:1000]))
    save(tmp_path / "b.csv", rows(list(map(respelled, UUIDS[1000:]))))
    assert inspect([str(tmp_path)], options).modes[0].size == 2000
    save(tmp_path / "b.csv", rows(list(map(respelled, UUIDS[:998:-1]))))
    with pytest.raises(InputError, match="may be the same ids"):
        inspect([str(tmp_path)], options)


def test_the_zero_of_a_decimal_type_is_the_label_0(tmp_path):
    save(tmp_path / "a.parquet", rows(pa.array([Decimal(0), Decimal(1)], pa.decimal128(38, 10))))
    save(tmp_path / "b.csv", rows(["0", "0E-18", "-0.0"], card="d"))
    assert [row[1] for row in read(tmp_path, modes=["card", "id"]).rows] == ["0", "1", "0", "0", "0"]
    assert len(read(tmp_path, modes=["card", "id"], leave_out={"id": ["0"]}).rows) == 1


@pytest.mark.parametrize(("zone", "day"), [("Europe/Paris", 30), ("America/New_York", 9)])
def test_the_hour_that_the_clocks_skip_has_keys_of_its_own(tmp_path, zone, day):
    hours = [datetime(2025, 3, day) + timedelta(hours=hour) for hour in range(24)]
    save(tmp_path / "a.csv", rows(hours + hours[2:3]))
    assert len(read(tmp_path, **KEYED, timezone=zone).rows) == 24


@pytest.mark.parametrize(
    ("zone", "local", "offsets"),
    [
        ("Europe/Paris", "2025-10-26 02:30:00", ("+02", "+01")),
        ("America/New_York", "2025-11-02 01:30:00", ("-04", "-05")),
    ],
)
def test_a_local_key_in_the_repeated_hour_is_refused_beside_its_two_instants(tmp_path, zone, local, offsets):
    save(tmp_path / "a.csv", rows([local + offset for offset in offsets]))
    assert len(read(tmp_path, **KEYED, timezone=zone).rows) == 2
    save(tmp_path / "b.csv", rows([local]))
    with pytest.raises(InputError, match="occurs twice"):
        read(tmp_path, **KEYED, timezone=zone)


@pytest.mark.parametrize("cut", ["%Y-%m-%d %H:%M", "%Y-%m-%d %H:%M:%S"])
def test_a_correction_that_lost_its_seconds_is_refused_but_not_another_day_without_them(tmp_path, cut):
    times = [datetime(2025, 3, 3) + timedelta(seconds=7.25 * n) for n in range(500)]
    save(tmp_path / "a.parquet", rows(times))
    save(tmp_path / "b.csv", rows([f"{own + timedelta(1):{cut}}" for own in times[1::100]]))
    assert len(read(tmp_path, **KEYED).rows) == 505
    save(tmp_path / "c.csv", rows([f"{times[301]:{cut}}"]))
    with pytest.raises(InputError, match="the same precision"):
        read(tmp_path, **KEYED)
