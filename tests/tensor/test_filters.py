"""A range of dates, and a list of labels to leave out."""

import random
from datetime import UTC, date, datetime, timedelta
from zoneinfo import ZoneInfo

import numpy as np
import pyarrow as pa
import pytest

from elastic_cp.errors import InputError
from tests.tensor.reading_support import read, write


@pytest.mark.parametrize("seed", range(6))
def test_exactly_the_wanted_rows_are_kept(tmp_path, seed):
    rng, zone = random.Random(seed), ["Pacific/Kiritimati", "Pacific/Pago_Pago"][seed % 2]
    times = [datetime(2025, 3, 1, tzinfo=UTC) + timedelta(minutes=97 * step) for step in range(400)]
    cards = rng.choices(range(30), k=len(times))
    for start in range(0, len(times), 10):
        some = {"card": cards[start : start + 10], "t": times[start : start + 10]}
        if seed < 4:
            kind = pa.timestamp(rng.choice(["s", "ms", "us", "ns"]), "UTC")
            write(tmp_path / f"{start:03d}.parquet", some | {"t": pa.array(some["t"], kind)})
        else:
            lines = map("{}.0,{}\n".format, *some.values())
            write(tmp_path / f"{start:03d}.csv", "card,t\n" + "".join(lines))
    since, until, staff = date(2025, 3, rng.randrange(5, 12)), date(2025, 3, 17), rng.sample(range(30), 9)
    chosen = {"since": since, "until": until, "leave_out": {"card": list(map(str, staff))}}
    result = read(tmp_path, modes=("card", "t:hour"), timezone=zone, **chosen)
    local = [(card, time.astimezone(ZoneInfo(zone))) for card, time in zip(cards, times, strict=True)]
    wanted = [(card, t.hour) for card, t in local if since <= t.date() <= until and card not in staff]
    assert [(int(card), hour) for card, hour, _ in result.rows] == wanted
    assert result.dropped == len(times) - len(wanted)


def test_other_days_need_not_be_sound_and_far_ones_are_not_read(tmp_path):
    days = np.datetime64("2025-03-01") + np.repeat([0, 30], 70_000)
    cards = ["A"] * 139_999 + [None]
    path = write(tmp_path / "a.parquet", {"card": cards, "day": days}, row_group_size=35_000)
    assert read(path, until=date(2025, 3, 30)).rows == [("A", "2025-03-01", 1)] * 70_000
    write(path, {"card": cards, "day": days}, row_group_size=35_000, write_page_checksum=True)
    data = path.read_bytes()
    at = data.rindex(b"\x01\x00\x00\x00A")  # In the last row group's dictionary.
    path.write_bytes(data[:at] + b"\x02" + data[at + 1 :])
    assert read(path, until=date(2025, 3, 20)).dropped == 70_000
    with pytest.raises(InputError, match="damaged"):
        read(path, until=date(2025, 3, 30))


def test_a_filter_needs_its_mode(tmp_path):
    path = write(tmp_path / "a.csv", "card,t\nA,08:14\n")
    with pytest.raises(InputError, match="need a mode that is made from dates"):
        read(path, modes=("card", "t:hour"), since=date(2025, 3, 1))
    with pytest.raises(InputError, match="--leave-out rider: there is no such mode"):
        read(path, modes=("card", "t:hour"), leave_out={"rider": ["A"]})


def test_a_period_needs_no_mode_of_time_but_one_column_of_dates(tmp_path):
    options = {"modes": ("card", "station"), "since": date(2025, 3, 2)}
    text = "card,station,time\nA,Ash,2025-03-01 08:00:00\nB,Elm,2025-03-02 08:00:00\n"
    assert read(write(tmp_path / "a.csv", text), **options).rows == [("B", "Elm", 1)]
    late = write(tmp_path / "c.csv", text + "C,Fir,2025-03-02 03:00:00\n")
    assert read(late, day_starts="04:00", **options).rows == [("B", "Elm", 1)]
    path = write(tmp_path / "b.csv", text.replace("time", "time,born").replace(":00\n", ":00,1990-01-20\n"))
    with pytest.raises(InputError, match="--dated-by time or --dated-by born"):
        read(path, **options)
    assert read(path, dated_by="time", **options).rows == [("B", "Elm", 1)]
