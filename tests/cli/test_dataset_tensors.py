"""A fit of a dataset has the tensor of the same files, however they were added."""

import random

import pytest

from elastic_cp import InputError, fit, verify
from elastic_cp.protocol.changes.notes import Notes
from elastic_cp.protocol.core import stored_format
from tests.cluster.waiting import eventually, found_in
from tests.tensor.feeds import write_feed
from tests.tensor.reading_support import save
from tests.tensor.test_counted_once import NAMES, TIMED, taps

COLUMNS = ["card", "station", "time", "fare"]
FITTED = [
    ["card", "station", "time:hour-of-week", "fare"],
    ["station", "card", "time:date", "time:hour"],
    ["station", "time:hour-of-week"],
]


@pytest.mark.parametrize("seed", range(9))
def test_adds_in_any_order_give_duckdbs_tensor(cluster, tmp_path, seed):
    rng, key = random.Random(seed), [["card", "transaction"], ["gate", "transaction", "card"]][seed % 2]
    feed, dataset = (
        write_feed(tmp_path, seed, key=key, modes=FITTED[seed % 3]),
        cluster.dataset(f"feed-{seed}"),
    )
    files = sorted(tmp_path.iterdir())
    rng.shuffle(files)
    dataset.add(files[0], modes=COLUMNS, key=key, value="riders", drop_incomplete=True, reverts=True)
    for end in sorted(rng.choices(range(1, len(files) + 1), k=3)):
        dataset.add(files[:end], upload=seed % 4 == 0)
    dataset.add(tmp_path)

    asked = {
        name: own for name, own in feed.options.items() if name not in ("key", "value", "drop_incomplete")
    }
    result = fit(dataset, 2, cluster=cluster, grid=[2] * len(feed.shape) if seed % 5 == 4 else None, **asked)
    assert (tuple(result.shape), result.summary.nnz) == (feed.shape, len(feed.entries))
    assert result.summary.total == sum(feed.cells.values())
    assert verify(result, tmp_path).agrees


def test_without_a_key_an_add_of_stored_rows_is_refused_until_it_is_allowed(cluster, tmp_path):
    rows, dataset = taps(20_000), cluster.dataset("unkeyed")
    for name, own in {"a": rows[:10_000], "b": rows[10_000:] + rows[9000:9100]}.items():
        save(tmp_path / f"{name}.parquet", dict(zip(NAMES, zip(*own, strict=True), strict=True)))
    first = dataset.add(tmp_path / "a.parquet", modes=TIMED)
    (tmp_path / "a.parquet").unlink()
    with pytest.raises(InputError, match=r"b\.parquet: 1\d\d of its rows equal .*--allow-overlap"):
        dataset.add(tmp_path)
    second = dataset.add(tmp_path, allow_overlap=True)
    assert (first.rows, second.rows, second.version) == (10_000, 20_100, first.version + 1)


def test_an_add_whose_ids_have_lost_their_zeros_here_and_there_leaves_the_dataset_as_it_was(
    cluster, tmp_path
):
    dataset, ids = cluster.dataset("zeros"), [f"{number:06}" for number in range(4000)]
    for name, own in {"a": ids[:2000], "b": [*ids[2000:], "1500"]}.items():
        save(tmp_path / f"{name}.parquet", {"card": own, "station": ["S"] * len(own)})
    dataset.add(tmp_path / "a.parquet", modes=["card", "station"])
    with pytest.raises(InputError, match=r"'1500' and '001500'|'001500' and '1500'"):
        dataset.add(tmp_path)
    assert (dataset.show().rows, dataset.show().version) == (2000, 1)


def notes(dataset, tmp_path):
    files = dataset._record().note_files()
    paths = [next(tmp_path.parent.glob(f"cluster*/nodes/*/files/{file.name}")) for file in files]
    found = [stored_format.unpack(stored_format.as_array(path.read_bytes()), Notes) for path in paths]
    text = repr(found)
    assert found[0].added[0].file.path in text  # What they do spell out is seen.
    return text


def test_no_stored_file_spells_out_a_rider_of_dropped_days_alone(cluster, tmp_path):
    dataset = cluster.dataset("late")
    for card, day in ("00551234701", 12), ("00551234702", 10):
        dataset.add({"card": [card], "time": [f"2025-03-{day} 08:00"]})
    dataset.drop("2025-03-11")
    assert "00551234702" not in notes(dataset, tmp_path)


def test_no_stored_file_spells_out_an_erased_rider(cluster, tmp_path):
    dataset, ids = cluster.dataset("private"), [f"00{number}" for number in range(551234701419, 551234701439)]
    dataset.add(save(tmp_path / "a.parquet", {"card": ids, "station": ["S"] * 20}), modes=["card", "station"])

    assert not any(own in notes(dataset, tmp_path) for own in ids)
    assert dataset.erase({"card": ids[:1]}).erased == 1
    assert dataset.erase({"card": ids[:1]}).version == dataset.show().erased_in == 2
    assert ids[0] not in notes(dataset, tmp_path)
    assert dataset.add(save(tmp_path / "b.parquet", {"card": ids, "station": ["T"] * 20})).erased == 1
    assert ids[0] not in notes(dataset, tmp_path)


def test_the_uploads_of_a_failed_add_leave_the_disks(cluster, tmp_path):
    """No erasure would reach them."""
    bad = save(tmp_path / "unwanted.csv", {"card": ["a", ""], "station": ["S", "T"]})
    with pytest.raises(InputError, match="the label is empty"):
        cluster.dataset("unborn").add(bad, upload=True, on_status=(seen := []).append)
    eventually(lambda: not found_in(tmp_path.parent, f"cluster*/nodes/*/files/{seen[0].job}/upload/*"))
    with pytest.raises(InputError, match="repeat the command"):
        cluster.job(seen[-1].job).restart()


def test_a_later_column_of_counts_is_not_passed_over(cluster, tmp_path):
    dataset, rows = cluster.dataset("uncounted"), {"card": ["a", "b"], "time": ["2025-03-10 08:00"] * 2}
    dataset.add(save(tmp_path / "a.parquet", rows), modes=list(rows))
    dataset.erase({"card": rows["card"]})
    with pytest.raises(InputError, match=r"has no values.*later\.parquet has the column 'count'"):
        dataset.add(save(tmp_path / "later.parquet", rows | {"count": [7, 9]}))


@pytest.mark.parametrize("before", ["2025-03-10", "2025-03-12"])
def test_an_add_that_drops_is_one_version_with_the_rows_of_an_add_and_a_drop(cluster, tmp_path, before):
    def taps(name, days, numbers):
        times = [f"2025-03-{day:02} 08:00" for day in days]
        return save(tmp_path / name, {"card": ["a"] * len(days), "time": times, "number": list(numbers)})

    # The later file has a late row, and corrections that move a tap out of the window and into it.
    old, new = taps("a.parquet", range(3, 17), range(14)), taps("b.parquet", [4, 5, 17, 18], [20, 13, 0, 21])
    apart, together = (cluster.dataset(f"{name}-{before}") for name in ("apart", "together"))
    for dataset in (apart, together):
        dataset.add(old, modes=["card", "time"], key=["card", "number"])
    with pytest.raises(InputError, match="03-99"):
        together.add(taps("bad.parquet", [17, 99], [30, 31]), drop_before=before)
    assert together.show().rows == 14
    new = [new, taps("0.parquet", [19], [1])]  # A row that is being dropped supersedes this one.
    apart.add(new), apart.drop(before, yes=True)
    assert [together.add(new, drop_before=before, yes=True).version for _ in range(2)] == [2, 2]
    days = {f"2025-03-{day}": 1 for day in range(int(before[-2:]), 19) if day != 16}
    assert together.show().rows_by_day == apart.show().rows_by_day == days
    assert together.add(new, drop_before="2025-03-18").rows == 1


def test_an_add_cannot_drop_without_dates(cluster):
    with pytest.raises(InputError, match="no days to drop"):
        cluster.dataset("undated").add({"card": ["a"], "station": ["S"]}, drop_before="2025-03-10")
