"""`--where`, the parts of a time and the service day, against plain Python."""

import random
from datetime import UTC, date, datetime, timedelta
from zoneinfo import ZoneInfo

import numpy as np
import pyarrow as pa
import pytest

from elastic_cp import InputError, inspect
from elastic_cp.client.options import checked, settled
from elastic_cp.tensor.input.columns import selection
from elastic_cp.tensor.source import InputOptions
from tests.tensor import reading_support
from tests.tensor.reading_support import save, write

PARTS = {
    "15min": lambda day, t: 4 * t.hour + t.minute // 15,
    "hour": lambda day, t: t.hour,
    "hour-of-week": lambda day, t: 24 * day.weekday() + t.hour,
    "weekday": lambda day, t: day.weekday(),
    "date": lambda day, t: str(day),
    "week": lambda day, t: str(day - timedelta(day.weekday())),
    "month": lambda day, t: str(day.replace(day=1)),
}


def read(path, **options):
    return reading_support.read(path, **checked(1, settled(options)))


def part_of(part, time, starts):
    return PARTS[part]((time.replace(tzinfo=None) - starts).date(), time)


@pytest.mark.parametrize("seed", range(14))
def test_the_winning_rows_that_pass_get_their_parts_of_the_service_day(tmp_path, seed):
    rng, zone = random.Random(seed), ZoneInfo("Europe/London")
    first, starts = datetime(2025, 3, 20, tzinfo=UTC), timedelta(minutes=rng.choice([0, 240, 270]))
    rows = [
        (rng.randrange(300), rng.randrange(20), first + timedelta(minutes=rng.randrange(30_000)), fare)
        for fare in rng.choices(["adult", "child", "staff", ""], k=400)
    ]
    for start in (0, 200):
        columns = dict(
            zip(("id", "card", "t", "fare"), zip(*rows[start : start + 200], strict=True), strict=True)
        )
        save(tmp_path / f"{start}.{rng.choice(['csv', 'parquet'])}", columns)
    winners = [row for at, row in enumerate(rows) if row[0] not in {later[0] for later in rows[at + 1 :]}]
    local = [(card, time.astimezone(zone), fare) for _, card, time, fare in winners]
    part, keeps = list(PARTS)[seed % 7], seed < 7
    times = {part_of(part, time, starts) for _, time, _ in local[: 1 if part in ("week", "month") else 5]}
    where = [f"t:{part}{'=' if keeps else '!='}{','.join(map(str, times))}", "FARE!=staff,child", "card!=3"]

    modes = ["card", *(f"t:{each}" for each in PARTS)]
    found = read(tmp_path, modes=modes, key="id", where=where, timezone=zone.key, day_starts=str(starts))

    wanted = [
        (card, *(part_of(each, time, starts) for each in PARTS), 1)
        for card, time, fare in local
        if (part_of(part, time, starts) in times) == keeps and fare in ("adult", "") and card != 3
    ]
    assert wanted and [(int(card), *rest) for card, *rest in found.rows] == wanted


@pytest.mark.parametrize(
    ("cells", "label"),
    [
        ([True, False, None], "true"),
        ([2.5, 2.0, float("nan")], "2.5"),
        ([2.0, 2.5, None], "2"),
        ([7, 70, None], "07"),
        ([date(2025, 3, 14), date(2025, 3, 15), None], "14/03/2025"),
        (["King St, North", "King St", "NA"], '"King St, North"'),
    ],
)
def test_a_column_of_any_type_and_its_empty_cells(tmp_path, cells, label):
    path = write(tmp_path / "a.parquet", {"a": [0, 1, 2], "b": [5, 5, 5], "x": cells})
    for sign, kept in (("=", [0]), ("!=", [1, 2])):
        options = {"modes": ["a", "b"], "count_rows": True, "where": f"x{sign}{label}"}
        assert [row[0] for row in read(path, **options).rows] == kept
        assert inspect(path, **options).rows == len(kept)


def test_a_price_matches_as_a_number_and_as_text(tmp_path):
    write(tmp_path / "a.parquet", {"a": ["p", "q"], "b": [5, 5], "price": [2.5, 25.0]})
    write(tmp_path / "b.csv", "a,b,price\nr,5,2.50\ns,5,2.05\n")
    options = {"modes": ["a", "b"], "count_rows": True}
    assert [inspect(tmp_path, where=f"price={text}", **options).rows for text in ("2.5", "2.500")] == [2, 2]
    assert inspect(tmp_path, where="price=2.50", exact_labels=True, **options).rows == 1
    assert inspect(tmp_path, where=f"a!=@{write(tmp_path / '.none', '')}", **options).rows == 4


def test_a_column_that_hardly_repeats(tmp_path):
    path = write(
        tmp_path / "a.parquet", {"card": [f"{n % 4999:05}" for n in range(5000)], "row": range(5000)}
    )
    options = {"modes": ["row", "card"], "where": "card=0,4998"}
    assert [row[0] for row in read(path, strip_zeros=True, **options).rows] == [0, 4998, 4999]
    with pytest.raises(InputError, match="--strip-zeros joins them"):
        read(path, **options)


def test_the_value_is_not_respelled_by_being_filtered(tmp_path):
    path = write(tmp_path / "a.csv", "a;b;count\nx;y;1.000\nx;z;5\n")
    assert read(path, where="count!=5", thousands=".").rows == [("x", "y", 1000)]


def test_a_list_may_have_absent_labels_and_is_not_recorded(tmp_path):
    path, cohort = write(tmp_path / "a.csv", "card,stop\nA1,x\nB2,y\n"), write(tmp_path / "l.txt", "A1\nZ9\n")
    for where in (f"card=@{cohort}", {"card": cohort}, {"card!=": "B2"}):
        assert inspect(path, where=where).rows == 1
    assert "A1" not in repr(InputOptions.for_new_job(checked(1, {"where": {"card": cohort}})).where[0].labels)


@pytest.mark.parametrize(
    ("where", "complaint"),
    [
        ("fare=adult,chlid", "no row has the fare 'chlid'"),
        ("fare!=staf", "no row has the fare 'staf'"),
        ("fare=Adult", "differ only in case"),
        (["fare=adult", "card=B"], "no entry passes --where fare=adult --where card=B"),
        ("fair=adult", "--where: .*no column is named 'fair'"),
        ("t=2025-03-03", "name a part, as in t:date"),
        ("t:weekday=7", "0 to 6, or mon to sun"),
        ("t:week=2025-03-04", "Mondays"),
        ("t:year=2025", "after the colon"),
        ("t:hour>=7", "a range"),
        ("fare", "COLUMN=A,B"),
        ("fare=", "COLUMN=A,B"),
    ],
)
def test_a_mistaken_filter_is_named(tmp_path, where, complaint):
    path = write(tmp_path / "a.csv", "card,t,fare\nA,2025-03-03 08:00,adult\nB,2025-03-04 09:00,child\n")
    with pytest.raises(InputError, match=complaint):
        inspect(path, modes=["card", "t:hour"], where=where)


def test_a_date_that_a_filter_empties_is_not_missing(tmp_path):
    path = write(tmp_path / "a.csv", "card,t,fare\nA,2025-03-07 08:00,school\nB,2025-03-08 09:00,adult\n")
    options = {"modes": ["card", "t:hour"], "where": "fare=school", "since": "2025-03-07"}
    assert inspect(path, until="2025-03-08", **options).rows == 1
    with pytest.raises(InputError, match="no rows on Sunday 2025-03-09"):
        inspect(path, until="2025-03-09", **options)


@pytest.mark.parametrize("issued", [date(2025, 1, 1), datetime(2025, 1, 1), "2025-01-01"])
def test_the_service_day_moves_no_column_of_dates(tmp_path, issued):
    path = write(tmp_path / "a.parquet", {"issued": [issued], "t": [datetime(2025, 3, 4, 1, 30)]})
    options = {"modes": ["t:date", "issued:month"], "day_starts": "04:00", "until": "2025-03-03"}
    assert read(path, **options).rows == [("2025-03-03", "2025-01-01", 1)]
    with pytest.raises(InputError, match="a whole quarter"):
        read(path, **options | {"day_starts": "04:10"})
    with pytest.raises(InputError, match="--day-starts needs"):
        read(path, modes=["issued:week", "issued:month"], day_starts="04:00")


def test_stored_columns_are_selected_as_rows_are(tmp_path):
    rng = np.random.default_rng(0)
    seconds = 1_741_000_000 + rng.integers(2_000_000, size=500)
    stored = {"card": pa.array(rng.integers(9, size=500)), "fare": pa.array(rng.choice(["a", "b", "c"], 500))}
    path = write(tmp_path / "a.parquet", stored | {"row": range(500), "t": seconds.astype("datetime64[s]")})
    given = {"modes": ["row", "card", "t:hour"], "where": ["fare!=a", "t:weekday=mon..fri"]}
    given |= {"leave_out": {"card": [2], "hour": [7]}, "since": "2025-03-05", "until": "2025-03-20"}
    found, options = read(path, **given), InputOptions.for_new_job(checked(1, given))
    columns = [*found.schema.modes[1:], found.schema.filters[0]]
    stored["t"] = pa.array(seconds)
    kept = [selection.kept(each, stored[each.source], found.schema, options).is_kept for each in columns]
    assert found.rows and np.flatnonzero(np.all(kept, axis=0)).tolist() == [row[0] for row in found.rows]
