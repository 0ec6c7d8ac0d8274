"""An add refuses what a fit of all its files refuses. On five nodes, a small add takes two epochs."""

import shutil

import pytest

from elastic_cp import InputError, fit
from tests.cli.dataset_support import FITTED, KEY, STORED, changed, day, taps, timed, told, voided, write
from tests.cli.spread_cluster import spread_cluster

MINUTES, DAY_FIRST, MONTH_FIRST = "%Y-%m-%d %H:%M", "%d/%m/%Y %H:%M:%S", "%m/%d/%Y %H:%M:%S"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with spread_cluster(tmp_path_factory.mktemp("cluster"), 5) as running:
        yield running


@pytest.fixture
def dataset(cluster, tmp_path):
    return cluster.dataset(tmp_path.name)


@pytest.fixture
def add(dataset, tmp_path):
    def add(name, rows, **options):
        return dataset.add(write(tmp_path / name, rows), **told(dataset, {"modes": STORED} | options))

    return add


@pytest.mark.parametrize("spell", [str.upper, lambda card: card.replace("-", "")])
def test_a_new_spelling_of_cards_is_refused_even_if_the_latest_file_is_dropped(add, dataset, spell):
    add("a.csv", taps(8))
    add("b.csv", taps(0), drop_before=day(7))
    with pytest.raises(InputError, match=r"column 'card'.*may be the same"):
        add("c.csv", changed(taps(9), card=spell))
    assert dataset.show().rows == 200


@pytest.mark.parametrize("key", [KEY, ["fare", "transaction", "card"]])
def test_a_new_spelling_of_a_few_old_keys_is_refused(add, key):
    add("a.csv", taps(0), key=key)
    assert add("b.csv", changed(taps(1), transaction=str.upper)).rows == 400
    with pytest.raises(InputError, match=r"column 'transaction'.*may be the same"):
        add("c.csv", changed(taps(2) + taps(0)[:1], transaction=str.upper))


@pytest.mark.parametrize("coarse", range(3))
def test_a_repeated_day_is_refused_whichever_file_lacks_seconds(add, tmp_path, coarse):
    rows = [timed(own, MINUTES) if at == coarse else own for at, own in enumerate(map(taps, (0, 1, 0)))]
    add("a.csv", rows[0])
    add("b.csv", rows[1])
    (tmp_path / "a.csv").unlink()
    with pytest.raises(InputError, match=r"c\.csv: 200 of its rows.*count twice"):
        add("c.csv", rows[2][::-1])


def test_seconds_are_stored_beside_a_file_that_lacks_them(add, dataset, tmp_path):
    write(tmp_path / "a.csv", timed(taps(0), MINUTES))
    write(tmp_path / "b.csv", timed(taps(1), f"{MINUTES}:10"))
    dataset.add(tmp_path, modes=STORED, no_key=True)
    (tmp_path / "b.csv").unlink()
    assert add("c.csv", timed(taps(1), f"{MINUTES}:40")).rows == 600


def test_a_few_repeated_rows_are_refused_as_in_a_fit(add, cluster, tmp_path):
    add("a.csv", taps(0))
    with pytest.raises(InputError, match=r"3 of its rows equal .* count twice"):
        add("b.csv", taps(1) + taps(0)[:3])
    with pytest.raises(InputError, match="count twice"):
        fit(tmp_path, 1, cluster=cluster, modes=FITTED)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_rows_without_dates_are_compared_across_adds(add, tmp_path, is_deleted):
    def add_undated(name, rows, **words):
        count = add(name, rows, modes=["card", "station"], **words).rows
        if is_deleted:
            (tmp_path / name).unlink()
        return count

    days = [[row | {"card": f"{row['card']}-{number}"} for row in taps(number)] for number in range(4)]
    assert [add_undated(f"{number}.csv", days[number]) for number in range(3)] == [200, 400, 600]
    with pytest.raises(InputError, match=r"1\.csv.*count twice"):
        add_undated("again.csv", days[1][::-1] + days[3])
    assert add_undated("regulars.csv", days[1][:150] + days[3], equal_rows_are_usual=True) == 950


def test_a_copy_beside_its_original_is_skipped_unless_overlap_is_allowed(add, dataset, tmp_path):
    add("a.csv", taps(0))
    for named in (shutil.copy(tmp_path / "a.csv", tmp_path / "b.csv"), tmp_path):
        assert dataset.add(named).rows == 200
    assert dataset.add(tmp_path, allow_overlap=True).rows == dataset.add(tmp_path).rows == 400


def test_without_dates_such_a_copy_may_be_another_days_table_and_is_refused(dataset, tmp_path):
    rows = [{name: row[name] for name in ("card", "station")} for row in taps(0)]
    dataset.add(first := write(tmp_path / "a.csv", rows), modes=["card", "station"])
    shutil.copy(first, tmp_path / "b.csv")
    with pytest.raises(InputError, match="the same file under two names"):
        dataset.add(tmp_path)


def test_a_keys_times_may_not_lose_their_seconds(add):
    first = taps(0)[0]
    add("a.csv", [*taps(0), first | {"time": first["time"].replace(second=0)}], key=["card", "time"])
    assert add("b.csv", timed(taps(1)[:100], MINUTES)).files_added == 1
    with pytest.raises(InputError, match="--key time"):
        add("c.csv", timed(taps(0)[100:], MINUTES))


@pytest.mark.parametrize("where", ["time:weekday=mon..fri", "fare!=void"])
def test_dates_that_the_adds_filter_leaves_out_are_not_missing(add, dataset, cluster, tmp_path, where):
    period = {"modes": FITTED, "since": day(0), "until": day(8)}
    add(
        "a.csv",
        [row for number in range(9) for row in (voided if number == 5 else list)(taps(number))],
        where=where,
    )
    of_files = fit(tmp_path, 1, cluster=cluster, where=where, **period).summary
    stored = fit(dataset, 1, cluster=cluster, **period).summary
    assert (stored.total, stored.dates) == (of_files.total, of_files.dates)


def test_numbered_cards_may_be_joined_by_one_with_letters(add):
    add("a.parquet", changed(taps(0), card=lambda card: int(card[:7], 16)), as_text="card")
    assert add("b.parquet", taps(1)).rows == 400


@pytest.mark.parametrize("option", [{"where": "fare=adult,chlid"}, {"leave_out": {"card": ["nobody"]}}])
def test_a_first_add_refuses_a_label_that_no_row_has(add, option):
    with pytest.raises(InputError, match="spelling"):
        add("a.csv", taps(0), **option)


def test_a_later_add_need_not_have_every_label_of_the_filter(add):
    rows = add("a.csv", taps(0), where="fare=adult,child").rows
    assert add("b.csv", [row for row in taps(1) if row["fare"] == "pass"]).rows == rows


def test_no_file_turns_the_order_of_day_and_month_round(add, dataset):
    for number in (7, 8, 9):
        add(f"{day(number)}.csv", timed(taps(number), DAY_FIRST))
    with pytest.raises(InputError, match="disagree on the order of day and month"):
        add("late.csv", timed(taps(5), MONTH_FIRST))
    add(f"{day(10)}.csv", timed(taps(10), DAY_FIRST))
    assert dataset.show().rows_by_day == {str(day(number)): 200 for number in range(7, 11)}


def test_a_lone_row_is_added_if_the_columns_are_named_and_otherwise_refused(add, dataset, cluster, tmp_path):
    (lone := tmp_path / "late.csv").write_text(",".join(map(str, taps(1)[0].values())) + "\n")
    add("a.csv", taps(0))
    with pytest.raises(InputError, match="its only line"):
        dataset.add(tmp_path)
    assert cluster.dataset("lone").add(lone, modes=STORED, columns=list(taps(1)[0])).rows == 1


def test_a_file_of_only_a_header_may_be_filled_later(add, dataset, tmp_path):
    add("a.csv", taps(0))
    (tmp_path / "b.csv").write_text(",".join(taps(1)[0]) + "\n")
    assert dataset.add(tmp_path).files_passed_over == 2
    write(tmp_path / "c.csv", taps(2))
    assert dataset.add(tmp_path).files_added == 1
    assert add("b.csv", taps(1)).rows == 600
