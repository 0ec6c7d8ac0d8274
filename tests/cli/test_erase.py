"""A rider is found in exported results, and removed from them."""

import msgspec
import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError, Result, erase, fit, verify
from elastic_cp.client.time_left import TimeLeft
from elastic_cp.tensor.input.unknown.declared import FOREVER, Rows, Unknown
from tests.cli.running import TAP_MODES, run, run_json, taps
from tests.client.handmade import labels_in, write_result

GONE = "C000007"


def mentions(folder):
    texts = (
        str(labels_in(path)) if path.suffix == ".parquet" else path.read_text()
        for path in folder.rglob("*.*")
    )
    return sum(GONE in text for text in texts)


def test_a_rider_leaves_every_file_and_the_others_stay(cluster, tmp_path):
    first, second, third = (tmp_path / name for name in "abc")
    before = fit(taps(), 3, first, cluster=cluster, modes=TAP_MODES, public=["card"])
    rows, _ = before.to_pandas("card"), before.report()
    fit(taps(1), out=second, cluster=cluster, warm_start=before)  # It has the rider among its earlier rows.
    fit(taps(), 3, third, cluster=cluster, modes=TAP_MODES, where=f"card!={GONE}")
    (listed := tmp_path / "gone.txt").write_text(f"{GONE}\nC999999\n")
    words = "erase", first, second, third, "--labels", f"card={listed}"

    found = run_json(*words, "--dry-run")
    assert [(each["had_any"], each["rows"]) for each in found] == [
        (True, {"card": 1}),
        (True, {}),
        (True, {}),
    ]
    assert all(map(mentions, (first, second, third)))

    assert "is not a result" in run("erase", tmp_path, *words[1:], status=2).stderr
    assert not any(map(mentions, (first, second, third)))
    assert run(*words).stdout.count("holds none of them") == 3
    assert Result(first).to_pandas("card").equals(rows.drop(GONE))
    assert Result(second).report() and fit(taps(1), cluster=cluster, warm_start=first).converged
    with pytest.raises(InputError, match="open it again"):
        before.labels("card")
    with pytest.raises(InputError, match="cannot be verified"):
        verify(first, taps())
    assert "no mode 'cards'" in run("erase", first, "--labels", f"cards={listed}", status=2).stderr


def test_a_rider_leaves_the_sums_and_an_earlier_releases_first_selves(cluster, tmp_path):
    first = fit(taps(), 3, cluster=cluster, modes=TAP_MODES, public=["card"])
    result = fit(taps(), out=tmp_path / "a", cluster=cluster, warm_start=first)
    cards = pq.read_table(result.path / "previous/card.parquet")
    pq.write_table(cards, path := result.path / "previous/card%first.parquet")
    erase(result, {"card": [GONE]})
    assert pq.read_table(path) == cards.filter(pc.field("label") != GONE) != cards
    assert not mentions(result.path)


@pytest.mark.parametrize("others", [["C000009"], []])
def test_a_rider_leaves_the_list_of_unknown_cells(tmp_path, others):
    cards, times = [GONE, *others], np.tile([[-FOREVER], [FOREVER]], 1 + len(others))
    rows = Rows(("Card",), [cards], np.arange(len(cards))[None], times, times == 0, np.zeros(len(cards)))
    result = handmade(tmp_path, options={"unknown": msgspec.to_builtins(Unknown.of(rows))})
    erase(result, {"card": [GONE]})
    left = msgspec.convert(Result(tmp_path / "result").summary.options["unknown"], Unknown)
    assert (left.rows().labels[0] if left.packed else []) == others
    assert not erase(result, {"card": [GONE]}).had_any


def test_so_does_one_whose_column_only_that_list_names(tmp_path):
    times = np.array([[-FOREVER], [FOREVER]])
    rows = Rows(("driver",), [["D1"]], np.zeros((1, 1), int), times, times == 0, np.zeros(1))
    result = handmade(tmp_path, options={"unknown": msgspec.to_builtins(Unknown.of(rows))})
    assert erase(result, {"driver": ["D1"]}).had_any
    assert not erase(result, {"driver": ["D1"]}).had_any


def test_lists_under_two_spellings_of_a_mode_both_count(tmp_path):
    assert erase(handmade(tmp_path), {"card": [GONE], "Card": ["C000008"]}).rows == {"card": 2}


def handmade(folder, **changes):
    labels = {"card": [GONE, "C000008", "C000009"], "station": ["Zoo"]}
    return write_result(
        folder / "result", labels, [np.full((3, 1), 1 / 3), np.ones((1, 1))], [9.0], **changes
    )


def test_the_time_left_follows_the_pace_of_one_step():
    left = TimeLeft()
    assert [left.words("read", done, at) for done, at in ((0.1, 5), (0.15, 6))] == ["", ""]
    assert left.words("read", 0.5, 15) == ", about 12.5 s left in this step"
    assert left.words("export", 0.6, 30) == ""
