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
        (["2024-01-01 08:00", "2024-01-01 48:00"], {}, "line 3.*not a date and time"),
        (["2024-01-01"], {}, "line 2.*not a date and time"),
        (["1704096000"], {}, "line 2.*not a date and time"),
    ],
)
def test_bad_times_name_the_cause(tmp_path, cells, options, message):
    with pytest.raises(InputError, match=message):
        read(write_times(tmp_path, cells), modes=PARTS, **options)


@pytest.mark.parametrize("cell", [1704096000, date(2024, 1, 1)])
def test_numbers_and_dates_have_no_hour(tmp_path, cell):
    with pytest.raises(InputError, match=r"not dates with times of day|--time-format"):
        read(write(tmp_path / "a.parquet", {"t": [cell]}), modes=PARTS)


def test_modes_get_distinct_names_that_suit_a_folder(tmp_path):
    path = write(tmp_path / "a.csv", "in/out,start,end\nx,2024-01-01 08:00,2024-01-01 09:00\n")
    result = read(path, modes=("in/out", "start:hour", "end:hour", "start"))
    assert [mode.name for mode in result.schema.modes] == ["in_out", "start-hour", "end-hour", "start"]
    assert result.rows == [("x", 8, 9, "2024-01-01 08:00", 1)]


TIMES = [datetime(2025, 3, 8) + timedelta(minutes=197 * step, seconds=step) for step in range(1, 300, 3)]


@pytest.mark.parametrize(
    "spelling",
    [
        "%d-%b-%y %I.%M.%S.%f %p",
        "%Y %b %d %I:%M:%S %p",
        "%Y%m%d%H%M%S",
        "%d%b%Y:%H:%M:%S",
        "%Y-%m-%d-%H.%M.%S.%f",
        "%A (%j) %Y, %Hh",
        "%Y-%d-%m %H:%M",
    ],
)
def test_a_format_reads_any_spelling(tmp_path, spelling):
    cells = [time.strftime(spelling).upper() for time in TIMES]
    assert read(write_times(tmp_path, cells), modes=PARTS, time_format=spelling).rows == parts_of(TIMES)
    with pytest.raises(InputError, match=r"line 3.*does not fit --time-format"):
        read(write_times(tmp_path, [cells[0], "soon"]), modes=PARTS, time_format=spelling)


@pytest.mark.parametrize("spelling", ["%Q", "%Y", "%d %m", "%H %H", "%I:%M", "%Y%y%d", "epoch"])
def test_a_format_that_cannot_tell_the_time_is_refused(tmp_path, spelling):
    with pytest.raises(InputError, match=f"--time-format '{spelling}'"):
        read(write_times(tmp_path, ["1"]), modes=PARTS, time_format=spelling)


def test_a_zone_may_be_named(tmp_path):
    zones = [ZoneInfo("America/New_York"), ZoneInfo("Asia/Kathmandu")]
    times = [time.replace(tzinfo=UTC).astimezone(zones[n % 2]) for n, time in enumerate(TIMES)]
    path = write_times(tmp_path, [f"{time:%Y-%m-%d %H:%M} {time.tzinfo.key}" for time in times])
    assert read(path, modes=PARTS, time_format="%Y-%m-%d %H:%M %Z", timezone="UTC").rows == parts_of(TIMES)


@pytest.mark.parametrize(("unit", "scale"), [("unix", 1), ("unix-ms", 10**3), ("unix-ns", 10**9)])
def test_unix_times_are_utc(tmp_path, unit, scale):
    times = [time.replace(tzinfo=ZoneInfo("Asia/Tokyo")) for time in TIMES]
    cells = [int(time.timestamp()) * scale for time in times]
    for path in (write_times(tmp_path, cells), write(tmp_path / "a.parquet", {"t": cells})):
        assert read(path, modes=PARTS, time_format=unit, timezone="Asia/Tokyo").rows == parts_of(times)
        with pytest.raises(InputError, match=r"before 1973|year is outside"):
            read(path, modes=PARTS, time_format="unix-us", timezone="UTC")


def test_other_numbers(tmp_path):
    path = write_times(tmp_path, ["45726.333333333"])
    assert read(path, modes=PARTS, time_format="excel").rows == [(8, 8, 0, "2025-03-10", 1)]
    assert read(write(tmp_path / "a.parquet", {"t": [20250310]}), modes=PARTS[2:]).rows == [
        (0, "2025-03-10", 1)
    ]


def test_dates_and_times_in_two_columns(tmp_path):
    days, clocks = [time.date() for time in TIMES], [time.time() for time in TIMES]
    text = "".join(f"{day:%m/%d/%Y},{clock}\n" for day, clock in zip(days, clocks, strict=True))
    midnights = pa.array(days).cast(pa.timestamp("ms"))
    for path in (
        write(tmp_path / "a.csv", "d,t\n" + text),
        write(tmp_path / "a.parquet", {"d": days, "t": clocks}),
        write(tmp_path / "b.parquet", {"d": midnights, "t": pa.array(clocks, pa.time32("s"))}),
    ):
        assert read(path, modes=("d+t:hour-of-week", "t:hour", "d:weekday", "d:date")).rows == parts_of(TIMES)
        with pytest.raises(InputError, match=r"date\+time:weekday"):
            read(path, modes=("t:weekday", "t:hour"))


def test_hours_past_midnight_belong_to_the_next_day(tmp_path):
    path = write_times(tmp_path, ["2025-03-16 24:00:00", "2025-03-10 25:10"])
    assert read(path, modes=PARTS).rows == [(0, 0, 0, "2025-03-17", 1), (25, 1, 1, "2025-03-11", 1)]
    path = write_times(tmp_path, ["8:40:00", "25:10:00"])
    assert read(path, modes=("a", "t:hour")).rows == [("x", 8, 1), ("x", 1, 1)]


@pytest.mark.parametrize("mark", "/-.")
def test_a_short_year_could_be_the_day(tmp_path, mark):
    path = write_times(tmp_path, [f"25{mark}03{mark}{day} 08:00" for day in (10, 15)])
    with pytest.raises(InputError, match=r"line 2.*--date-order dmy or .*ymd"):
        read(path, modes=PARTS)
    assert read(path, modes=PARTS, date_order="ymd").rows[1][3] == "2025-03-15"
    assert read(path, modes=PARTS, date_order="dmy").rows[1][3] == "2015-03-25"


def test_int96_is_utc_if_its_writer_says_so_and_does_not_wrap(tmp_path):
    def written(kind, keys=None):
        table = pa.table({"t": pa.array([datetime(2500, 3, 10, 2)], kind)}, metadata=keys)
        return write(tmp_path / "a.parquet", table, use_deprecated_int96_timestamps=True)

    def local(path):
        (row,) = read(path, modes=("t:date", "t:hour"), timezone="America/Bogota").rows
        return row[:2]

    assert local(written(pa.timestamp("us"))) == ("2500-03-10", 2)
    assert local(written(pa.timestamp("us", "UTC"))) == ("2500-03-09", 21)
    path = written(pa.timestamp("us"), {"org.apache.spark.version": "3"})
    assert local(path) == ("2500-03-09", 21)
    with pytest.raises(InputError, match="--timezone"):
        read(path, modes=PARTS)


@pytest.mark.parametrize("day", ["2568-03-10", "1403/12/20", "10/03/2568", "1446-09-10", "0114-03-10"])
def test_the_years_of_other_calendars_are_refused(tmp_path, day):
    path = write_times(tmp_path, [f"{day} 08:10:{second:02}" for second in range(20)])
    with pytest.raises(InputError, match=f"column 't': '{day}.* calendar"):
        read(path, modes=("a", "t:weekday"), date_order="dmy" if day[2] == "/" else None)
    assert read(path, modes=("a", "t:hour"), date_order="dmy" if day[2] == "/" else None).rows[0] == (
        "x",
        8,
        1,
    )


def test_a_few_broken_clocks_are_no_other_calendar(tmp_path):
    path = write_times(tmp_path, ["2568-03-10 08:00", "2025-03-10 08:00", "2025-03-10 09:00"])
    assert len(read(path, modes=("a", "t:date")).rows) == 3
