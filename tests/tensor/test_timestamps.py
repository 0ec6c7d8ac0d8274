import random
from datetime import UTC, date, datetime, timedelta
from zoneinfo import ZoneInfo

import pyarrow as pa
import pytest

from elastic_cp.errors import InputError
from tests.tensor.reading_support import read, write

PARTS = ("t:hour-of-week", "t:hour", "t:weekday", "t:date")


def parts_of(times):
    return [(24 * t.weekday() + t.hour, t.hour, t.weekday(), t.date().isoformat(), 1) for t in times]


def write_times(tmp_path, cells, name="a.csv"):
    return write(tmp_path / name, "a,t\n" + "".join(f'x,"{cell}"\n' for cell in cells))


@pytest.mark.parametrize("zone", ["America/New_York", "Australia/Lord_Howe", "Asia/Kathmandu", "UTC"])
@pytest.mark.parametrize("year", [1969, 2024, 2050])
def test_zoned_times_follow_the_local_clock(tmp_path, zone, year):
    rng = random.Random(year)
    start = datetime(year, 1, 1, tzinfo=UTC)
    times = [start + timedelta(seconds=rng.uniform(0, 365 * 86400)) for _ in range(4000)]
    expected = parts_of(time.astimezone(ZoneInfo(zone)) for time in times)
    stored = pa.array(times, pa.timestamp(rng.choice(["ms", "us", "ns"]), "Europe/Paris"))
    assert read(write(tmp_path / "a.parquet", {"t": stored}), modes=PARTS, timezone=zone).rows == expected
    for spelling in ("%Y-%m-%dT%H:%M:%S%z", "%d.%m.%Y %H:%M %z"):
        texts = [time.astimezone(ZoneInfo("America/St_Johns")).strftime(spelling) for time in times]
        assert read(write_times(tmp_path, texts), modes=PARTS, timezone=zone).rows == expected


@pytest.mark.parametrize(
    "spelling",
    [
        "%Y-%m-%d %H:%M",
        "%Y-%m-%dT%H:%M:%S.%f",
        "%Y/%m/%d %H:%M:%S",
        "%d/%m/%Y %H:%M",
        "%m/%d/%y %I:%M %p",
        "%d.%m.%Y %H:%M",
        "%d-%b-%Y %H:%M",
        "%B %d, %Y %I:%M:%S %p",
    ],
)
def test_times_without_a_zone_are_local_in_any_spelling(tmp_path, spelling):
    times = [datetime(2024, 1, 1) + timedelta(minutes=197 * step) for step in range(300)]
    path = write_times(tmp_path, [time.strftime(spelling) for time in times])
    result = read(path, modes=PARTS, timezone="Asia/Tokyo")
    assert result.rows == parts_of(times)
    assert result.rows[0][0] == 0
    assert [(mode.name, mode.declared) for mode in result.schema.modes] == [
        ("hour-of-week", (0, 168)),
        ("hour", (0, 24)),
        ("weekday", (0, 7)),
        ("date", None),
    ]
    with pytest.raises(InputError, match="raw timestamps"):
        read(path)


def test_day_and_month_are_never_guessed(tmp_path):
    write_times(tmp_path, ["01/02/2024 08:00"])
    with pytest.raises(InputError, match=r"line 2, column 't': '01/02/2024 08:00' could .* --date-order"):
        read(tmp_path, modes=PARTS)
    assert read(tmp_path, modes=PARTS, date_order="mdy").rows[0][3] == "2024-01-02"
    write_times(tmp_path, ["13/02/2024 08:00"], "b.csv")
    assert read(tmp_path, modes=PARTS).rows[0][3] == "2024-02-01"
    write_times(tmp_path, ["02/13/2024 08:00"], "c.csv")
    with pytest.raises(InputError, match=r"b\.csv and .*c\.csv disagree on the order of day and month"):
        read(tmp_path, modes=PARTS)


@pytest.mark.parametrize(
    ("cells", "options", "message"),
    [
        (["2024-01-01T08:00Z"], {}, "carry a zone.*--timezone"),
        (["2024-01-01T08:00Z"], {"timezone": "Mars/Olympus"}, "unknown zone"),
        (["2024-01-01 08:00", "2024-01-01 08:00Z"], {"timezone": "UTC"}, "line 3.*with and without a zone"),
        (["2024-01-01 08:00", "2024-02-30 08:00"], {}, "line 3.*not a date and time"),
        (["2024-01-01 08:00", "2024-01-01 25:00"], {}, "line 3.*not a date and time"),
        (["2024-01-01"], {}, "line 2.*not a date and time"),
        (["1704096000"], {}, "line 2.*not a date and time"),
    ],
)
def test_bad_times_name_the_cause(tmp_path, cells, options, message):
    with pytest.raises(InputError, match=message):
        read(write_times(tmp_path, cells), modes=PARTS, **options)


@pytest.mark.parametrize("cell", [1704096000, date(2024, 1, 1)])
def test_numbers_and_dates_have_no_hour(tmp_path, cell):
    with pytest.raises(InputError, match="not dates with times of day"):
        read(write(tmp_path / "a.parquet", {"t": [cell]}), modes=PARTS)


def test_modes_get_distinct_names_that_suit_a_folder(tmp_path):
    path = write(tmp_path / "a.csv", "in/out,start,end\nx,2024-01-01 08:00,2024-01-01 09:00\n")
    result = read(path, modes=("in/out", "start:hour", "end:hour", "start"))
    assert [mode.name for mode in result.schema.modes] == ["in_out", "start-hour", "end-hour", "start"]
    assert result.rows == [("x", 8, 9, "2024-01-01 08:00", 1)]
