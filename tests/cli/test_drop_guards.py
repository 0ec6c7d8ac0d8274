"""No slip in a date takes a dataset's rows, and a dry run takes nothing."""

import os
import pty
import subprocess
from datetime import date

import pytest

from elastic_cp import InputError, LargeDrop, fit
from elastic_cp.protocol.core import drops
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.stored.erased_rows import NONE_ERASED
from tests.cli.dataset_support import FITTED, KEY, STORED, day, taps, write
from tests.cli.running import COMMAND, run

TYPO = date(2052, 3, 31)


def rows_on(numbers):
    return {day_of(day(number)): 10 for number in numbers}


@pytest.mark.parametrize(
    ("stored", "added", "before", "verdict"),
    [
        (range(14), (), 7, None),
        (range(8), (), 7, None),
        (range(9), (), 8, LargeDrop),
        (range(16), (), 8, None),
        (range(16), (), 9, LargeDrop),
        (range(7), (), 7, InputError),
        ((), (), 0, InputError),
        ((*range(20), 9000), (), 5000, LargeDrop),
        (range(7), range(7, 14), 14, InputError),
        ((), range(300), 290, None),
        (range(56), range(56, 63), 50, LargeDrop),
    ],
)
def test_a_drop_is_held_against_the_days(stored, added, before, verdict):
    def outcome(yes):
        try:
            return drops.check("taps", day(before), rows_on(stored), rows_on(added), yes=yes)
        except InputError as error:
            return type(error)

    assert (outcome(False), outcome(True)) == (verdict, None if verdict is LargeDrop else verdict)


@pytest.mark.parametrize("weeks", [1, 2, 8])
@pytest.mark.parametrize("missed", [0, 1, 5, 20])
def test_a_weekly_job_needs_no_word_however_many_weeks_it_has_missed(weeks, missed):
    """Each run also has the first rows of Monday."""
    stored, first = range(7 * weeks + 1), 7 * (missed + 1)
    drops.check(
        "taps", day(first), rows_on(stored), rows_on(range(len(stored), first + len(stored))), yes=False
    )


@pytest.fixture
def dataset(cluster, tmp_path):
    write(tmp_path / "in/a.csv", [row for number in range(21) for row in taps(number, 50)])
    (own := cluster.dataset(tmp_path.name)).add(tmp_path / "in", modes=STORED, key=KEY)
    return own


def test_a_drop_and_an_add_have_the_same_guards(cluster, dataset, tmp_path):
    new = write(tmp_path / "in/b.csv", taps(21, 50))
    for drop in (dataset.drop, lambda before, **words: dataset.add(new, drop_before=before, **words)):
        with pytest.raises(InputError, match="is after its last day"):
            drop(TYPO, yes=True)
        with pytest.raises(LargeDrop, match="takes 16 days and 800 rows"):
            drop(day(16))
    with pytest.raises(InputError, match=r"is after its last day.*--until"):
        cluster.dataset("never").add(new, modes=STORED, key=KEY, drop_before=TYPO)
    assert (dataset.show().version, dataset.show().rows) == (1, 1050)
    changed = dataset.add(new, drop_before=day(16), yes=True)
    assert (changed.rows, changed.days_dropped) == (300, 16)
    assert dataset.drop(day(16)).version == dataset.drop(day(2)).version == changed.version


def test_a_dry_run_counts_what_would_go(cluster, dataset, tmp_path):
    (cards := tmp_path / "cards.txt").write_text(f"{taps(0)[0]['card']}\nnobody\n")
    words = dataset.name, "--dry-run", "--cluster", cluster.config.path
    assert (
        "800 rows, of 16 days, would go and 250" in run("dataset", "drop", *words, "--before", day(16)).stdout
    )
    said = run("dataset", "erase", *words, "--labels", f"card={cards}")
    facts = dataset.show()
    assert (facts.version, facts.rows, facts.erased_in, facts.erased_rows) == (1, 1050, None, 0)
    assert dataset.add(write(tmp_path / "in/b.csv", taps(0)[:1])).erased == 0
    erased = dataset.erase({"card": cards}).erased
    assert f": {erased} rows would go" in said.stdout and "1 of the labels had no row" in said.stderr


def at_a_terminal(answer, *arguments):
    ours, theirs = pty.openpty()
    try:
        os.write(ours, f"{answer}\n".encode())
        status = subprocess.run([*COMMAND, *map(str, arguments)], stdin=theirs, stderr=theirs).returncode
        os.write(theirs, b"the end\n")
        shown = b""
        while b"the end" not in shown:
            shown += os.read(ours, 1 << 16)
        return status, "[y/N]" in shown.decode()
    finally:
        os.close(ours)
        os.close(theirs)


def test_a_terminal_is_asked_and_a_script_is_not(cluster, dataset):
    drop = "dataset", "drop", dataset.name, "--cluster", cluster.config.path, "--before"
    delete = "dataset", "delete", dataset.name, "--cluster", cluster.config.path
    assert "--yes" in run(*drop, day(16), status=2).stderr
    assert at_a_terminal("", *drop, day(1)) == (0, False)
    assert at_a_terminal("", *drop, day(16)) == at_a_terminal("no", *delete) == (2, True)
    assert dataset.show().rows == 1000
    assert at_a_terminal("y", *drop, day(16)) == (0, True) and dataset.show().rows == 250
    assert at_a_terminal("yes", *delete) == (0, True)
    assert dataset.name not in [own.name for own in cluster.datasets()]


def test_a_result_knows_how_many_rows_were_erased(cluster, dataset, tmp_path):
    cards = sorted({row["card"] for row in taps(0)})
    one, many = (dataset.erase({"card": own}).erased for own in (cards[:1], cards[1:11]))
    later = dataset.add(write(tmp_path / "in/b.csv", taps(21))).erased
    erased = fit(dataset, 1, tmp_path / "fit", cluster=cluster, modes=FITTED).summary.dataset.erased_rows
    on_monday = sum(row["card"] in cards[1:11] for row in taps(0, 50))
    assert erased.rows == dataset.show().erased_rows == one + many + later
    assert sum(erased.by_day.values()) == many, "the days of one rider are not kept"
    assert erased.at_most(day(0), day(0)) == one + on_monday + later
    after = erased.plus(7, rows_on([3]) | {day_of(day(3)): 7}, 10)
    assert (after.since(erased).at_most(), after.since(erased).at_most(day(4))) == (7, 0)
    assert erased.since(after) == erased.since(NONE_ERASED) == erased
