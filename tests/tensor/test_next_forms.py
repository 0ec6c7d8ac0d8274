"""Further forms of overlaps, second headers, line breaks and respelled ids."""

import uuid
from collections import Counter

import pytest

from elastic_cp.errors import InputError

from .reading_support import read, save, write
from .test_counted_once import TWICE, look, taps
from .test_lost_rows import read_once_told

SLOTS = {"modes": ["card", "station", "time:date"]}


def grouped(rows, **others):
    """As GROUP BY and ORDER BY give them."""
    counts = sorted(Counter((card, station, time.date()) for card, station, time, _ in rows).items())
    table = dict(
        zip(("card", "station", "time"), zip(*(cell for cell, _ in counts), strict=True), strict=True)
    )
    return table | {"count": [n for _, n in counts]} | {name: [c] * len(counts) for name, c in others.items()}


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_counts_by_day_that_are_sorted_by_card_are_refused_if_they_share_a_day(tmp_path, suffix):
    rows = taps(8000)
    save(tmp_path / f"a.{suffix}", grouped(row for row in rows if row[2].day <= 6))
    save(tmp_path / f"b.{suffix}", grouped(row for row in rows if row[2].day > 6))
    assert sum(row[-1] for row in read(tmp_path, **SLOTS).rows) == 8000
    save(tmp_path / f"b.{suffix}", grouped(row for row in rows if row[2].day >= 6))
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, **SLOTS)


@pytest.mark.parametrize("size", [500, 5000, 30_000])
def test_counts_of_several_operators_for_the_same_days_are_read(tmp_path, size):
    for seed in range(4):
        save(tmp_path / f"{seed}.parquet", grouped(taps(size, seed)))
    assert sum(row[-1] for row in read(tmp_path, **SLOTS).rows) == 4 * size


@pytest.mark.parametrize("name", ["24h_pass", "2025", "1st class"])
def test_a_second_header_is_found_though_a_name_begins_with_a_digit(tmp_path, name):
    rows = "".join(f"{n},Mill,Zoo,2025\n" for n in range(50))
    text = f"card,origin,destination,{name}\n{rows}"
    assert len(read(write(tmp_path / "a.csv", text), modes=["card", "origin"]).rows) == 50
    with pytest.raises(InputError, match=r"line 52.*header appears again"):
        read(
            write(tmp_path / "a.csv", f"{text}card,destination,origin,{name.upper()}\n{rows}"),
            modes=["card", "origin"],
        )


ROWS = "".join(f"{n},Stop {n % 7},2025-03-10 08:{n:02},ok\n" for n in range(50))


@pytest.mark.parametrize(
    "text",
    [
        f'"Taps, by card, stop, time\nExported Mon, 17 March, 2025, 9:00"\ncard,stop,time,note\n{ROWS}',
        f'card,stop,time,"Fare\n(adult, child, pass, staff)"\n{ROWS}',
        "card,stop,time,note\n" + ROWS.replace("30,ok", '30,"Refund, 2 adults\nPaid: 2.40,2.40,1.20,0.80"'),
    ],
)
def test_prose_of_two_lines_is_read_though_it_has_as_many_commas_as_a_row(tmp_path, text):
    path, is_in_heading = write(tmp_path / "a.csv", text), "Refund" not in text
    assert len(read_once_told(path, as_wide_as_rows=is_in_heading, modes=["card", "stop"]).rows) == 50


@pytest.mark.parametrize("lost", [0, 1, 20])
def test_a_stray_quote_in_the_header_or_before_a_comma_still_loses_no_row(tmp_path, lost):
    rows = ROWS.replace(f"08:{lost:02},ok", f'08:{lost:02},36"')
    for text in (
        f'card,stop,time,"note\n{rows}',
        f'card,stop,time,note\n1,Stop 1,2025-03-10 07:00,"a, b\n{rows}',
    ):
        with pytest.raises(InputError, match="quote"):
            read(write(tmp_path / "a.csv", text), modes=["card", "stop"])


UUIDS = {
    "dashed": str,
    "plain": lambda each: each.hex,
    "upper": lambda each: str(each).upper(),
    "bytes": lambda each: each.bytes,
}


@pytest.mark.parametrize("listed", ["dashed", "plain", "upper"])
@pytest.mark.parametrize("stored", UUIDS)
def test_a_listed_uuid_is_left_out_in_any_spelling(tmp_path, listed, stored):
    cards = [uuid.uuid5(uuid.NAMESPACE_OID, str(n % 20)) for n in range(200)]
    path = save(tmp_path / "a.parquet", {"card": list(map(UUIDS[stored], cards)), "stop": ["a", "b"] * 100})
    assert read(path, leave_out={"card": list(map(UUIDS[listed], cards[:3]))}).dropped == 30


@pytest.mark.parametrize("seed", range(6))
def test_slots_that_are_shared_are_found_beside_a_trips_id_and_a_row_number(tmp_path, seed):
    rows = sorted(
        (card, station, time.replace(minute=0, second=0), trip)
        for trip, (card, station, time, _) in enumerate(taps(8000, seed))
    )
    for name, days in {"a": range(7), "b": range(6, 10)}.items():
        own = [(*row, number) for number, row in enumerate(row for row in rows if row[2].day in days)]
        save(
            tmp_path / f"{name}.csv",
            dict(zip(["card", "station", "time", "trip", "n"], zip(*own, strict=True), strict=True)),
        )
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, modes=["card", "station", "time:hour-of-week"])


def test_a_stray_quote_before_a_comma_is_a_remark_of_two_lines_only_once_told(tmp_path):
    text = 'card,stop,note\n1,Mill,ok\n2,Mill,"late, again\n3,Pier 9,36"\n4,Mill,ok\n'
    assert len(read_once_told(write(tmp_path / "a.csv", text), modes=["card", "stop"]).rows) == 3
