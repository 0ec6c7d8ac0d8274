"""Later files of a dataset are often written otherwise than its first."""

import gzip
from datetime import UTC, datetime

import pyarrow as pa
import pytest

from elastic_cp import InputError, fit, verify
from tests.tensor.reading_support import save

CARDS = list(range(100, 112))
TIMES = [f"2025-03-14 08:{minute}:07" for minute in range(10, 22)]
TAPS = {"card": CARDS, "station": [1, 2, 3] * 4, "time": TIMES}


@pytest.fixture
def dataset(cluster, tmp_path):
    return cluster.dataset(tmp_path.name)


@pytest.fixture
def add(dataset, tmp_path):
    def add(name, columns=(), **options):
        save(tmp_path / name, TAPS | dict(columns))
        return dataset.add(tmp_path, **{"modes": list(TAPS)} | options)

    return add


def on(day):
    return {"time": [time.replace("-14", f"-{day}") for time in TIMES]}


def test_numbered_stations_are_joined_by_one_with_a_name(add, dataset, cluster, tmp_path):
    add("a.parquet", on(27))
    add("b.parquet")
    add("c.csv", on(15) | {"station": ["1", "2", "2B"] * 4})
    add("d.parquet", on(20))
    for modes in (["card", "station"], ["station", "time:date"]):
        result = fit(dataset, 1, cluster=cluster, modes=modes, where="station!=1")
        assert sorted(result.labels("station").to_pylist()) == ["2", "2B", "3"]
        assert verify(result, tmp_path).agrees
    assert dataset.erase({"station": [2]}).erased == 16


@pytest.mark.parametrize("card", ["0100", "X100"])
def test_a_card_in_text_is_not_taken_for_a_stored_integer(add, card):
    add("a.parquet", exact_labels=True)
    with pytest.raises(InputError, match=f"line 2, column 'card': '{card}' is not a plain integer"):
        add("b.csv", on(15) | {"card": [card, *CARDS[1:]]})
    assert add("b.csv", on(15)).rows == 24


def test_integers_in_text_may_outgrow_the_stored_type(add, dataset, cluster):
    add("a.parquet", {"card": pa.array(CARDS, pa.int16())})
    add("b.csv", on(15) | {"card": [2**40, "101.0", *CARDS[2:]]})
    assert sorted(fit(dataset, 1, cluster=cluster).labels("card").to_pylist()) == [*CARDS, 2**40]


def test_booleans_are_not_stored_beside_their_text(add):
    add("a.csv", {"station": [True, False] * 6})
    with pytest.raises(InputError, match="booleans in column 'station'"):
        add("b.parquet", on(15) | {"station": [True, False] * 6})


def test_a_new_spelling_is_noticed_after_an_erasure(add, dataset):
    cards = [f"abcdef0123456{card}" for card in CARDS]
    add("a.csv", {"card": cards})
    dataset.erase({"card": cards[:1]})
    with pytest.raises(InputError, match="may be the same ids"):
        add("b.csv", on(15) | {"card": [card.upper() for card in cards]})


@pytest.mark.parametrize("time", ["time", "time:hour"])
@pytest.mark.parametrize("is_first", [True, False])
def test_dates_are_not_stored_as_midnights_among_times(add, tmp_path, time, is_first):
    modes = ["card", "station", time]
    save(tmp_path / "a.csv", TAPS) if is_first else add("a.csv", modes=modes)
    with pytest.raises(InputError, match=r"b\.csv.*(has only dates|is not a date and time)"):
        add("b.csv", {"time": ["2025-03-15"] * 12}, modes=modes)


def test_a_column_in_the_time_format_is_kept_as_times(add, dataset):
    with pytest.raises(InputError, match="say which column has the times"):
        add("a.csv", {"time": [1_741_939_807] * 12}, time_format="unix", timezone="UTC")
    add("a.csv", {"time": ["14MAR2025:08:10:07"] * 12}, time_format="%d%b%Y:%H:%M:%S")
    assert dataset.show().rows_by_day == {"2025-03-14": 12}


@pytest.mark.parametrize(("stored", "asked"), [("time,clock", "time+clock"), ("time+clock", "time")])
def test_dates_are_read_only_with_the_clock_that_they_were_added_with(add, dataset, cluster, stored, asked):
    add("a.csv", {"time": ["2025-03-14"] * 12, "clock": ["25:10"] * 12}, modes=["card", *stored.split(",")])
    with pytest.raises(InputError, match="cannot be read so"):
        fit(dataset, 1, cluster=cluster, modes=["card", f"{asked}:date"])


@pytest.mark.parametrize(
    ("columns", "option", "said"),
    [
        ({"time": ["04/03/2025 08:10:07"] * 12}, "date_order", "dmy"),
        ({"time": [datetime(2025, 3, 4, 8, tzinfo=UTC)] * 12}, "timezone", "Europe/Paris"),
        ({"time": ["04MAR2025:08:10"] * 12}, "time_format", "%d%b%Y:%H:%M"),
        (on("04") | {"station": ["None"] * 12}, "missing", [""]),
        (on("04") | {"n_taps": [1, 2] * 6}, "count_rows", True),
    ],
)
def test_a_later_add_takes_the_option_that_it_asks_for(add, dataset, columns, option, said):
    add("a.csv")
    with pytest.raises(InputError, match=f"--{option.replace('_', '-')}"):
        add("b.csv", columns)
    add("b.csv", columns, **{option: said})
    assert dataset.show().rows_by_day == {"2025-03-04": 12, "2025-03-14": 12}


def test_negative_values_are_stored_for_the_losses_that_allow_them(add, dataset, cluster):
    add("a.csv", {"amount": [-1.5, 4] * 6}, value="amount")
    assert fit(dataset, 1, cluster=cluster, loss="gaussian").summary.total == 15
    with pytest.raises(InputError, match="negative"):
        fit(dataset, 1, cluster=cluster)


def test_one_file_without_times_does_not_make_labels_of_the_others(add, tmp_path):
    save(tmp_path / "a.csv", TAPS)
    with pytest.raises(InputError, match=r"b\.csv, line 2, column 'time': 'soon' is not a date and time"):
        add("b.csv", {"time": ["soon"] * 12})


def test_files_whose_times_are_all_missing_do_not_undo_the_service_day(add):
    add("a.csv", day_starts="04:00", drop_incomplete=True)
    for name in "bc":
        assert add(f"{name}.csv", {"station": [name] * 12, "time": [""] * 12}).rows == 12


@pytest.mark.parametrize(
    "options", [{"allow_overlap": True}, {"modes": ["card", "station"], "equal_rows_are_usual": True}]
)
def test_rows_may_equal_stored_ones_while_files_are_merged(dataset, tmp_path, options):
    for night in range(4):
        buses = [f"B{night}" if "allow_overlap" in options else f"B{night}-{card}" for card in CARDS]
        path = save(tmp_path / f"{night}.csv", TAPS | {"bus": buses})
        assert dataset.add(path, **{"modes": list(TAPS)} | options).rows == 12 * (night + 1)


def test_files_that_differ_only_in_a_constant_are_refused_as_in_a_fit(dataset, cluster, tmp_path):
    paths = [save(tmp_path / f"{night}.csv", TAPS | {"bus": [f"B{night}"] * 12}) for night in range(2)]
    dataset.add(paths[0], modes=["card", "station"])
    with pytest.raises(InputError, match="count twice"):
        cluster.submit(paths, 1, modes=["card", "station"]).wait()
    with pytest.raises(InputError, match="count twice"):
        dataset.add(paths[1])
    assert dataset.add(paths[1], allow_overlap=True).rows == 24


def test_a_file_that_is_compressed_after_its_add_does_not_count_twice(add, dataset, tmp_path):
    add("a.csv", modes=["card", "station"])
    (tmp_path / "a.csv.gz").write_bytes(gzip.compress((tmp_path / "a.csv").read_bytes()))
    (tmp_path / "a.csv").unlink()
    assert (dataset.add(tmp_path).files_passed_over, dataset.show().rows) == (1, 12)
    save(tmp_path / "a.parquet", TAPS)
    with pytest.raises(InputError, match=r"a\.parquet looks like .*a\.csv in another form"):
        dataset.add(tmp_path)
