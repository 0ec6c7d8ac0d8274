"""The corrections that a release stored have no hashes, yet no rewritten file takes them back unasked."""

import contextlib

import pytest

from elastic_cp import Cluster, InputError, inspect
from tests.cli.dataset_support import KEY, STORED, day, taps, voided, write

pytestmark = pytest.mark.parametrize("release", ["e85b66e", "fe49e0b7"], indirect=True)
QUESTION = "keeps no hashes .* --settled-before "
VOIDS = 200 + 50 + 30 + 10
REWRITTEN = {
    "wholly superseded": [taps(0)],
    "converted": [taps(1)],
    "cut": [taps(1)[:5]],
    "merged": [taps(1) + taps(2)],
    "corrected within its add": [taps(2)],
    "corrected within its file": [taps(3)],
    "with its correction": [taps(1), voided(taps(1)[:50])],
}


@pytest.fixture
def upgraded(release, tmp_path):
    """The feed's folder, and a function that adds it and counts the rows that are corrected."""
    home, feed = tmp_path / "cluster", tmp_path / "feed"
    words = "--modes", ",".join(STORED), "--key", ",".join(KEY), "--cluster", home
    write(feed / "0.csv", taps(0))
    write(feed / "1.csv", voided(taps(0)) + taps(1))
    release.run("cluster", "up", home, "--nodes", 2)
    try:
        release.run("dataset", "add", "taps", feed, *words)
        write(feed / "2.csv", voided(taps(1)[:50]) + taps(2))
        write(feed / "3.csv", voided(taps(2)[:30]) + taps(3) + voided(taps(3)[:10]))
        write(feed / "4.csv", taps(4) + taps(5))
        release.run("dataset", "add", "taps", feed, *words)
    finally:
        release.run("cluster", "down", home)
    with Cluster.up(home, 2) as cluster, contextlib.ExitStack() as stack:
        stack.callback(cluster.down)
        dataset = cluster.dataset("taps")

        def voids_after_an_add(**options):
            rows = dataset.add(feed, **options).rows
            return rows - inspect(dataset, cluster=cluster, where="fare=adult,child,pass").rows

        yield feed, voids_after_an_add


def test_each_rewriting_is_asked_about_and_old_copies_lose(upgraded):
    feed, voids_after_an_add = upgraded
    write(feed / "6.csv", voided(taps(1)[:50]) + taps(6))  # The rows that it repeats are still guarded.
    assert voids_after_an_add() == VOIDS
    for said in ({}, {"reverts": False}):
        for files in REWRITTEN.values():
            paths = [write(feed / f"rewritten/{at}.parquet", rows) for at, rows in enumerate(files)]
            with pytest.raises(InputError, match=f"{QUESTION}.*--no-reverts --settled-before {day(6)}"):
                voids_after_an_add(**said)
            for path in paths:
                path.unlink()
    for number, files in enumerate(REWRITTEN.values()):
        for at, rows in enumerate(files):
            write(feed / f"rewritten/{number}-{at}.parquet", rows + taps(9, 1, f"{number} {at}"))
    assert voids_after_an_add(reverts=False, settled_before=day(6)) == VOIDS
    write(feed / "then/1.csv", voided(taps(4)[:7]))  # No later row loses without that word.
    with pytest.raises(InputError, match=QUESTION):
        voids_after_an_add()
    assert voids_after_an_add(allow_overlap=True) == VOIDS + 7


def test_nightly_corrections_need_one_word_and_earlier_days_stay_guarded(upgraded):
    feed, voids_after_an_add = upgraded
    write(feed / "6.csv", voided(taps(4)[:5] + taps(5)[:5]) + taps(6))
    with pytest.raises(InputError, match=f"{QUESTION}{day(4)} "):
        voids_after_an_add()
    assert voids_after_an_add(settled_before=day(4)) == VOIDS + 10
    write(feed / "7.csv", voided(taps(5)[5:10] + taps(6)[:5]) + taps(7))
    assert voids_after_an_add() == VOIDS + 20
    write(feed / "rewritten/1.parquet", taps(1))
    for said in ({}, {"settled_before": day(4)}):
        with pytest.raises(InputError, match=QUESTION):
            voids_after_an_add(**said)
    assert voids_after_an_add(reverts=True) == VOIDS + 20 - 50
