"""Seeded histories of rows that correct and repeat each other, against a plain account of each key."""

import random
from collections import Counter, defaultdict
from datetime import timedelta

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from elastic_cp.protocol.changes import lost_files
from elastic_cp.protocol.core import stored_format
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.stored import giants
from elastic_cp.tensor.stored.contests import Outcome
from elastic_cp.tensor.stored.lost_rows import LostRows
from elastic_cp.tensor.stored.range_rewrite import Rewriter
from tests.tensor.feeds import CARDS, MONDAY, TRANSACTIONS
from tests.tensor.stored_support import HeldDataset
from tests.tensor.test_many_copies import small_pool
from tests.tensor.test_stored import small  # noqa: F401

# ruff: noqa: F811

MODES, KEY = ["card", "station", "time"], ["card", "tap"]


class Account:
    """A version of a tap is its card, key, station, time, value and cell of `--order`."""

    def __init__(self, order, reverts):
        self.order, self.reverts, self.stored, self.lost = order, reverts, {}, set()
        self.first_day, self.erased, self.marked = MONDAY.date(), set(), set()

    def add(self, rows):
        """Each is a place in the order and a version. Returns how many keys are reverted."""
        by_key, reverted = defaultdict(list), 0
        for place, version in rows:
            by_key[version[:2]].append((place, version))
        for key, new in by_key.items():
            stored = self.stored.get(key)
            rivals = sorted([*new, *filter(None, [stored])])
            versions = [version for _, version in rivals]
            is_back = [
                own is not stored and own[1] in self.lost and own[1] != (stored or (0, 0))[1]
                for own in rivals
            ]
            if stored and rivals[-1] is not stored and versions[-1] == stored[1]:
                between = (
                    own for place, own in rivals[rivals.index(stored) :] if place[2] != rivals[-1][0][2]
                )
                reverted += bool(set(between) - self.lost - {stored[1]})
            reverted += is_back[-1]
            if self.reverts is False:
                after_first = versions[versions.index(stored[1]) :] if stored else []
                after_first = [own for own in after_first if versions.index(own) > versions.index(stored[1])]
                returns = [
                    own in versions[:at] and len(set(versions[versions.index(own) : at])) > 1
                    for at, own in enumerate(versions)
                ]
                rivals = [
                    own
                    for own, *signs in zip(rivals, is_back, returns, strict=True)
                    if own is stored or not any(signs)
                ]
                if stored and any(own != stored[1] and own in dict(rivals).values() for own in after_first):
                    rivals.remove(stored)
            if rivals:
                self.stored[key] = rivals[-1]
                winner = rivals[-1][1]
                self.lost.update(
                    losers := [own for own in versions if own[:5] != winner[:5] and not self.reverts]
                )
                has_moved = any(own[3].date() != winner[3].date() or own in self.marked for own in losers)
                self.marked.update([winner] * (has_moved and self.order != "updated"))
        self.sift()
        return reverted * (self.reverts is None)

    def sift(self):
        def stays(version):
            return version[3].date() >= self.first_day and self.erased.isdisjoint([version[0], version[2]])

        self.stored = {key: own for key, own in self.stored.items() if stays(own[1])}
        self.lost, self.marked = set(filter(stays, self.lost)), set(filter(stays, self.marked))

    def cells(self):
        found = Counter()
        for _, (card, _, station, time, value, _) in self.stored.values():
            found[card, station, str(time.date())] += value
        return dict(found)


def hashes_in(dataset):
    files = (
        stored_format.unpack(dataset.files[own.file.name], LostRows) for own in dataset.record.lost_files
    )
    return {own for lost in files for own in lost.hashes.tolist()}


def save(path, versions):
    names = "card", "tap", "station", "time", "riders", "updated"
    pq.write_table(pa.Table.from_pylist([dict(zip(names, own, strict=True)) for own in versions]), path)
    return path


@pytest.mark.parametrize("reverts", [None, False, True])
@pytest.mark.parametrize("order", ["name", "added", "updated"])
@pytest.mark.parametrize("seed", range(6))
def test_any_history_keeps_the_rows_and_the_hashes_that_it_should(
    tmp_path, monkeypatch, small, seed, order, reverts
):
    small(rng := random.Random(f"{seed} {order} {reverts}"))
    monkeypatch.setattr(lost_files, "MOST_ROWS", rng.choice([10, 10**6]))
    card, tap = rng.choice(list(CARDS.values())), rng.choice(list(TRANSACTIONS.values()))
    cards = [card(int(40 * rng.random() ** 4)) for _ in range(300)]
    dataset, account = HeldDataset(modes=MODES, key=KEY, value="riders", order=order), Account(order, reverts)
    dataset.record = replace(dataset.record, reverts=reverts)
    if seed % 3 == 2:  # Some cards are giants then.
        monkeypatch.setattr(giants, "most_rows", lambda _: 60)
        dataset.pool = small_pool(10**9)

    def version(number):
        own = random.Random(f"{number} {rng.randrange(3)}")
        time = MONDAY + timedelta(days=number % 20 + own.choice([0, 0, 9]), seconds=number)
        values = (
            f"S{own.randrange(3)}",
            time,
            own.choice([1, 1, 2.5]),
            rng.randrange(3) * (order == "updated"),
        )
        return cards[number], tap(number), *values

    # Under a name that sorts earlier, a file would need those with dropped rows again.
    removes = seed % 2 or order != "name"
    names = list(range(12)) if removes and order == "name" else rng.sample(range(12), 12)
    for night in range(6):
        files = {
            f"{name:02}": [version(rng.randrange(300)) for _ in range(150)]
            for name in names[2 * night : 2 * night + 2]
        }
        replies = dataset.add(
            [save(tmp_path / f"{name}.parquet", own) for name, own in files.items()], rng.randint(1, 4)
        )
        reverted = account.add(
            ((own[5], night * (order == "added"), name, line), own)
            for name, versions in files.items()
            for line, own in enumerate(versions)
        )
        assert (
            sum(rows for _, rows in Outcome.total([own.counts.contests for own in replies]).reverted)
            == reverted
        )
        if removes and rng.random() < 0.4:
            account.first_day += timedelta(rng.randrange(8))
            dataset.drop(day_of(account.first_day), rng.randint(1, 4))
        if removes and rng.random() < 0.4:
            column, label = rng.choice(
                [("card", rng.choice(cards)), ("card", rng.choice(cards)), ("station", "S0")]
            )
            account.erased.add(label)
            dataset.erase(column, [str(label)], rng.randint(1, 4))
        account.sift()
        assert dataset.opened_cells(2, modes=["card", "station", "time:date"]) == account.cells()
        assert len(hashes_in(dataset)) == len(account.lost) + len(account.marked)


def nightly(tmp_path, night, station):
    return save(tmp_path / f"{night:02}.parquet", [(at % 50, at, station, MONDAY, 1, 0) for at in range(200)])


def test_rows_that_only_repeat_leave_no_hashes_and_new_keys_need_no_other_column(tmp_path, monkeypatch):
    dataset = HeldDataset(modes=MODES, key=KEY)
    for night in range(2):
        dataset.add([nightly(tmp_path, night, "Ash")], 2)
    assert not dataset.record.lost_files
    monkeypatch.delattr(Rewriter, "complete")
    dataset.add(
        [save(tmp_path / "new.parquet", [((at + 1) % 50, at, "Elm", MONDAY, 1, 0) for at in range(200)])], 2
    )
    assert dataset.record.rows == 400


def test_a_weeks_files_of_hashes_stay_few(tmp_path):
    dataset = HeldDataset(modes=MODES, key=KEY)
    for night in range(12):
        dataset.add([nightly(tmp_path, night, f"S{night}")], 2)
        assert len(dataset.record.lost_files) <= 5
    assert len(hashes_in(dataset)) == 11 * 200


def test_a_row_is_known_again_after_its_column_has_become_text_and_its_values_wider(tmp_path):
    dataset = HeldDataset(modes=MODES, key=KEY, value="riders")
    for name, station in (("a", 7), ("b", 8)):
        dataset.add([save(tmp_path / f"{name}.parquet", [(1, 1, station, MONDAY, 1, 0)])], 1)
    again = save(tmp_path / "c.parquet", [(1, 1, "7", MONDAY, 1.0, 0), (1, 2, "Ash", MONDAY, 0.1, 0)])
    assert dataset.add([again], 1)[0].counts.contests.reverted == [(2, 1)]


@pytest.mark.parametrize("ranges", [1, 7])
def test_the_last_line_of_a_file_counts_in_whichever_range_it_lies(tmp_path, ranges):
    rng = random.Random(ranges)
    versions = [(f"C{rng.randrange(300)}", 1, f"S{line}", MONDAY, 1, 0) for line in range(2000)]
    dataset = HeldDataset(modes=MODES, key=KEY)
    dataset.add([save(tmp_path / "a.parquet", versions)], ranges)
    last = {card: station for card, _, station, *_ in versions}
    assert dataset.opened_cells(2, modes=MODES[:2]) == dict.fromkeys(last.items(), 1)
