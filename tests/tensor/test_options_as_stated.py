"""Options and manifests do what the manual says, also in the less usual layouts."""

from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import pyarrow as pa
import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.batch_reader import read_schemas
from elastic_cp.tensor.input.files import local_files
from elastic_cp.tensor.input.inspection import inspect
from elastic_cp.tensor.source import InputOptions

from .reading_support import read, save, write
from .test_manifests import check, export, write_manifest


def where(name, label, keeps=True):
    return [{"name": name, "keeps": keeps, "labels": [label], "is_list": False}]


@pytest.mark.parametrize(
    "named", ["2025/wöche", "2025/wöche/", "2025", "2025/wöche/*.csv", "2025/wöche/a.csv"]
)
def test_a_manifest_speaks_for_a_folder_that_it_lists(tmp_path, named):
    export(tmp_path, ["2025/wöche/a.csv", "2025/wöche/b.csv", "2024/c.csv"])
    (tmp_path / "2024/c.csv").unlink()
    check(f"{tmp_path}/{named}")
    write(tmp_path / "2025/wöche/a.csv", "card,stop\n1,2\n")
    with pytest.raises(InputError, match=r"_manifest\.json"):
        check(f"{tmp_path}/{named}")


def test_a_manifest_above_says_nothing_of_other_folders(tmp_path):
    write_manifest(tmp_path, "other/a.csv")
    check(write(tmp_path / "taps/a.csv", "card,stop\n1,2\n").parent)


@pytest.mark.parametrize("other", ["b.csv", "a.parquet"])
def test_allow_overlap_counts_equal_files_and_one_name_in_two_formats(tmp_path, other):
    for name in ("a.csv", other):
        save(tmp_path / name, {"card": ["a", "b"], "stop": ["x", "y"]})
    with pytest.raises(InputError, match="--allow-overlap"):
        read(tmp_path)
    assert len(read(tmp_path, allow_overlap=True).rows) == 4


def test_day_starts_does_not_pass_over_a_date_whose_time_is_known(tmp_path):
    write(tmp_path / "a.csv", "date,time\n2025-03-04,01:30:07\n")
    with pytest.raises(InputError, match=r"Write date\+time:weekday"):
        read(tmp_path, modes=["date:weekday", "date+time:hour"], day_starts="04:00")
    assert read(tmp_path, modes=["date+time:weekday", "date+time:hour"], day_starts="04:00").rows == [
        (0, 1, 1)
    ]


@pytest.mark.parametrize("padded", ["S1 ", '"S1 "'])
def test_exact_labels_keep_their_padding_but_times_and_values_do_not(tmp_path, padded):
    write(tmp_path / "a.csv", f"stop,time,count\nS1, 08:00, 2\n , , \n{padded},09:00 ,3\n")
    assert read(tmp_path, modes=["stop", "time:hour"], exact_labels=True).rows == [
        ("S1", 8, 2),
        ("S1 ", 9, 3),
    ]


def test_exact_labels_must_still_be_text(tmp_path):
    write(
        tmp_path / "a.parquet", {"card": [1, 2], "stop": pa.array([b"Ulm", b"M\xfcnchen"]).view(pa.string())}
    )
    with pytest.raises(InputError, match="not UTF-8"):
        read(tmp_path, modes=["card", "stop"], exact_labels=True)


@pytest.mark.parametrize(
    ("cells", "condition", "kept"),
    [
        (["2.50", "2,50"], ["2.5"], 2),
        (["true", "t"], ["true"], 2),
        (["0", "-0.0"], ["0", False], 2),
    ],
)
def test_a_filter_passes_over_no_other_spelling_of_its_label(tmp_path, cells, condition, kept):
    for at, cell in enumerate(cells):
        write(tmp_path / f"{at}.csv", f"card;stop;paid\n{at};a;{cell}\n{at};b;other\n")
    try:
        assert len(read(tmp_path, modes=["card", "stop"], where=where("paid", *condition)).rows) == kept
    except InputError as refusal:
        assert "may be the same" in str(refusal)


def test_a_filter_takes_a_floats_negative_zero_for_zero(tmp_path):
    write(tmp_path / "a.parquet", {"card": [1, 2, 3], "stop": list("abc"), "paid": [0.0, -0.0, 1.5]})
    assert len(read(tmp_path, modes=["card", "stop"], where=where("paid", "0", False)).rows) == 1


def test_a_point_may_group_thousands_wherever_the_decimal_commas_are(tmp_path):
    for at, value in enumerate(["1.200", "3,5"]):
        write(tmp_path / f"{at}.tsv", f"card\tstop\tcount\n{at}\ta\t{value}\n")
    with pytest.raises(InputError, match=r"say --thousands '\.'"):
        inspect([str(tmp_path)], InputOptions.for_new_job({}))
    assert [row[2] for row in read(tmp_path, thousands=".").rows] == [1200, 3.5]


def test_ids_that_a_spreadsheet_cut_to_15_digits_are_refused(tmp_path):
    cards = range(6037120000000001, 6037120000000301)
    save(tmp_path / "a.csv", {"card": cards, "stop": ["a"] * 300})
    assert len(read(tmp_path, modes=["card", "stop"]).rows) == 300
    save(tmp_path / "a.csv", {"card": [card // 10 * 10 for card in cards], "stop": ["a"] * 300})
    with pytest.raises(InputError, match="has rounded"):
        read(tmp_path, modes=["card", "stop"])
    assert len(read(tmp_path, modes=["card", "stop"], exact_labels=True).rows) == 300


def test_dates_that_are_stored_as_midnights_of_utc_do_not_go_back_a_day(tmp_path):
    def inspected(zone):
        return inspect(
            [str(tmp_path)], InputOptions.for_new_job({"modes": ["stop", "day:date"], "timezone": zone})
        )

    days = [datetime(2025, 3, day, tzinfo=UTC) for day in (3, 4)]
    write(tmp_path / "a.parquet", {"stop": ["a", "b"], "day": days})
    with pytest.raises(InputError, match=r"only midnights of UTC.*--timezone UTC"):
        inspected("America/New_York")
    assert inspected("UTC").modes[1].size == inspected("Europe/Paris").modes[1].size == 2
    write(tmp_path / "b.parquet", {"stop": ["a"], "day": [days[1].replace(hour=15)]})
    assert inspected("America/New_York").modes[1].size == 3


def test_later_input_is_asked_about_its_counts_but_the_fits_own_is_not(tmp_path):
    files = local_files([str(write(tmp_path / "a.csv", "card,stop,n_taps\n1,a,2\n2,b,3\n"))])
    modes, options = ["card", "stop"], InputOptions.for_new_job({"modes": ["card", "stop"]})
    with ThreadPoolExecutor(1) as pool:
        assert read_schemas(files, options, pool, modes, is_refit=True).value is None
        with pytest.raises(InputError, match=r"'n_taps' looks like a count\. The result counted its rows"):
            read_schemas(files, options, pool, modes)


def test_beside_exact_times_a_count_under_an_unknown_name_counts_only_as_the_declared_value(tmp_path):
    def total(**options):
        return sum(row[-1] for row in read(path, modes=["stop", "time:hour"], **options).rows)

    rows = "".join(f"S{n % 7},2025-03-03 08:{n:02}:17,{1 + n % 9}\n" for n in range(60))
    path = write(tmp_path / "a.csv", f"stop,time,einsteiger\n{rows}")
    assert total() == 60 and total(value="einsteiger") == sum(1 + n % 9 for n in range(60))


def test_a_true_cell_that_looks_like_ditto_marks_can_be_read(tmp_path):
    path = write(tmp_path / "a.csv", 'card,remark,stop\n1,",a\n2,",b\n')
    with pytest.raises(InputError, match="--trust-lone-quotes"):
        read(path, modes=["card", "stop"], trust_quotes=True)
    assert read(path, modes=["card", "stop"], trust_lone_quotes=True).rows == [("1", "b", 1)]
