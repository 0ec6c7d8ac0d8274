"""`--order` in a fit of files, and in the commands that read its input again."""

import random
from collections import Counter
from datetime import datetime, timedelta

import pyarrow as pa
import pytest

from elastic_cp import InputError, fit, inspect, verify
from elastic_cp.tensor.input.columns import order
from elastic_cp.tensor.source import READER_EDITION, InputOptions, Mode
from tests.cli.dataset_support import FITTED, KEY, taps, voided, write
from tests.cli.on_nodes import verify_on_nodes

NOON = datetime(2025, 4, 13, 12)
SPELLINGS = {
    "numbers": lambda step: step - 2,
    "long numbers": lambda step: 2**62 + step,
    "times": lambda step: NOON + timedelta(milliseconds=step),
    "day first": lambda step: f"{NOON + timedelta(days=9 * step):%d/%m/%Y %H:%M}",
    "dates": lambda step: (NOON + timedelta(days=step)).date(),
    "far times": lambda step: NOON.replace(year=(1601, 1753, 2025, 2999, 9998)[step]),
}


def updates(folder, spelling, seed=0):
    """Writes three files whose rows update each other in any order. Returns the rows that count."""
    rng, last = random.Random(seed), {}
    for number, suffix in enumerate(["csv", "parquet", "csv"]):
        rows = []
        for row in rng.choices(taps(0), k=300):
            step = rng.randrange(-1, 5)
            rows.append(
                row | {"fare": f"fare {rng.randrange(9)}", "updated": None if step < 0 else spelling(step)}
            )
            if step >= last.get(row["transaction"], (-1,))[0]:
                last[row["transaction"]] = step, rows[-1]
        write(folder / f"{number}.{suffix}", rows)
    return [row for _, row in last.values()]


def taps_by_fare(result):
    """At rank 1 the model has the tensor's margins."""
    sums = result.matrix("fare")[:, 0] * result.weights[0]
    return {
        fare: round(float(own)) for fare, own in zip(result.labels("fare").to_pylist(), sums, strict=True)
    }


@pytest.mark.parametrize("key", [KEY, ["transaction"]], ids=["with the card", "without"])
@pytest.mark.parametrize("spelling", SPELLINGS)
def test_the_row_with_the_greatest_cell_counts_and_ties_go_by_name(cluster, tmp_path, spelling, key):
    rows = [row for row in updates(tmp_path, SPELLINGS[spelling]) if row["fare"] != "fare 0"]
    options = {"modes": FITTED, "key": key, "order": "updated", "where": "fare!=fare 0"}
    result = fit(tmp_path, 1, cluster=cluster, **options)
    assert taps_by_fare(result) == Counter(row["fare"] for row in rows)
    assert verify(result, tmp_path).agrees
    assert inspect(tmp_path, **options).rows == len(rows)
    assert taps_by_fare(fit(tmp_path, cluster=cluster, warm_start=result)) == taps_by_fare(result)


def test_a_verification_on_the_nodes_knows_the_order(cluster, tmp_path):
    updates(feed := tmp_path / "feed", SPELLINGS["numbers"])
    result = fit(feed, 1, cluster=cluster, modes=FITTED, key=KEY, order="updated")
    assert verify_on_nodes(result, feed, cluster).agrees


def test_an_earlier_file_wins_over_one_whose_column_is_all_empty(tmp_path):
    write(tmp_path / "a.csv", [row | {"updated": NOON} for row in voided(taps(0)[:50])])
    write(tmp_path / "b.csv", [row | {"updated": None} for row in taps(0)])
    options = {"modes": FITTED, "key": KEY, "where": "fare=adult,child,pass"}
    assert [inspect(tmp_path, order=own, **options).rows for own in ("updated", "name")] == [150, 200]


@pytest.mark.parametrize(
    ("options", "second", "words"),
    [
        ({"order": "updated"}, 2, "needs --key"),
        ({"order": "added", "key": KEY}, 2, "is for datasets"),
        ({"order": "changed", "key": KEY}, 2, "takes name, added or a column"),
        ({"order": "updated", "key": KEY}, NOON, "disagree on that column's type"),
        ({"order": "updated", "key": KEY}, 2.5, r"b\.csv, line 2, column 'updated'.*neither a whole number"),
    ],
)
def test_an_order_that_cannot_be_followed_is_refused(tmp_path, options, second, words):
    for name, cell in (("a", 1), ("b", second)):
        write(tmp_path / f"{name}.csv", [row | {"updated": cell} for row in taps(0)])
    with pytest.raises(InputError, match=words):
        inspect(tmp_path, modes=FITTED, **options)


def test_a_column_of_small_versions_is_not_taken_for_counts(tmp_path):
    rows = [row | {"time": row["time"].date(), "version": 1 + at % 3} for at, row in enumerate(taps(0))]
    write(tmp_path / "a.parquet", rows)
    assert inspect(tmp_path, modes=["card", "station", "time"], key=KEY, order="version").rows == 200


def later_wins(cells, kind=None, **options):
    mode = Mode(name="updated", kind="integer", label_type="auto")
    found = order.numbers(pa.array(cells, kind), mode, InputOptions.for_new_job(options))
    return bool((found[1:] > found[:-1]).all() and found[0] > order.LEAST)


@pytest.mark.parametrize("zone", [None, "Europe/Berlin", "America/New_York", "Australia/Lord_Howe"])
def test_any_later_time_is_greater(zone):
    rng, first = random.Random(0), datetime(2, 1, 3)
    anywhen = (first + timedelta(milliseconds=rng.randrange(9990 * 365 * 86_400_000)) for _ in range(300))
    edges = (datetime(1970, 1, 1) + timedelta(seconds=sign * 9.2e9) for sign in (-1, 1))
    around = (edge + timedelta(milliseconds=250 * step) for edge in edges for step in range(-9, 9))
    nights = (datetime(2025, *day) for day in ((3, 9), (3, 30), (4, 6), (10, 5), (10, 26), (11, 2)))
    changes = (night + timedelta(seconds=7 * step) for night in nights for step in range(2500))
    assert later_wins(sorted({*anywhen, *around, *changes}), pa.timestamp("ms"), timezone=zone)


def test_the_cells_that_datasets_have_stored_keep_their_meaning():
    mode = Mode(name="updated", kind="integer", label_type="int64", time_part="instant")
    times = pa.array([datetime(1900, 1, 1), NOON, datetime(2199, 12, 31)], pa.timestamp("ns"))
    assert order.numbers(times, mode, InputOptions()).tolist() == times.view(pa.int64()).to_pylist()


@pytest.mark.parametrize("form", ["%d%m%Y%H%M%S", "%m%d%Y", "%Y%m%d%H%M%S"])
@pytest.mark.parametrize("kind", [str, int])
def test_times_of_digits_go_by_their_format(form, kind):
    times = [datetime(2024, 12, 31, 23), datetime(2025, 3, 31, 23), datetime(2025, 4, 1, 1)]
    assert later_wins([kind(f"{time:{form}}") for time in times], time_format=form)
    assert later_wins([kind(number) for number in (1, 2, 10, 31032025)], time_format=form)


def test_digits_that_may_also_begin_with_their_year_are_refused():
    with pytest.raises(InputError, match="or begin with its year"):
        later_wins(["250331230000", "250401010000"], time_format="%d%m%y%H%M%S")


@pytest.mark.parametrize("mark", [".", " ", "'"])
def test_its_numbers_may_have_the_mark_of_thousands(cluster, tmp_path, mark):
    steps = 7, 999, 1000, 2000, 1_000_000
    rows = updates(feed := tmp_path / "feed", lambda step: f"{steps[step]:,}".replace(",", mark))
    options = {"key": KEY, "order": "updated", "thousands": mark}
    (dataset := cluster.dataset(tmp_path.name)).add(feed, modes=["card", "fare", "time"], **options)
    try:
        of_dataset = fit(dataset, 1, cluster=cluster, modes=["card", "fare"])
    finally:
        dataset.delete()
    of_files = fit(feed, 1, cluster=cluster, modes=FITTED, **options)
    assert taps_by_fare(of_files) == taps_by_fare(of_dataset) == Counter(row["fare"] for row in rows)


def test_that_mark_may_be_a_comma():
    column = Mode(name="updated", kind="integer", label_type="auto")
    options = InputOptions(thousands=",", reader_edition=READER_EDITION)
    found = order.numbers(pa.array(["999", "1,000", "2,000,000"]), column, options)
    assert found.tolist() == [999, 1000, 2_000_000]
