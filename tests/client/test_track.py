"""`track` on series whose components were made to stay, move, or change places."""

import numpy as np
import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError
from elastic_cp.client.api.track_output import track
from elastic_cp.client.results.summary import Origin
from tests.client.handmade import add_sums, write_result

STATIONS = ["<b>Bank", "Harbour", "Mill Lane", "Zoo"]
STILL = [0.0, 0.0, 0.5, 0.5]


def week(folder, number, columns, is_warm=False, mode="station", taps=1000.0, **changes):
    labels = {"card": [f"card-{number + card}" for card in range(30)], mode: STATIONS}
    matrices = [np.full((30, len(columns)), 1 / 30), np.transpose(columns)]
    origin = Origin("", f"job-{number - 1}", 2, []) if is_warm else None
    weights = [taps * (number + 1)] + [taps] * (len(columns) - 1)
    changes |= {"job": f"job-{number}", "warm_start": origin}
    result = write_result(folder / f"week-{number}", labels, matrices, weights, **changes)
    add_sums(result.path, "own", labels, matrices, weights)
    return result


def moving(folder, **changes):
    parts = enumerate([0.0, 0.2, 0.4, 0.6])
    return [week(folder, n, [[1 - part, part, 0, 0], STILL], n > 0, **changes) for n, part in parts]


@pytest.mark.parametrize("taps", [100.0, 1000.0])
def test_small_steps_add_up_to_a_drift(tmp_path, taps):
    table = track(moving(tmp_path, taps=taps), out=[tmp_path / "t.html", tmp_path / "t.parquet"])
    cosines = [(1 - part) / np.hypot(part, 1 - part) for part in (0, 0.2, 0.4, 0.6)]
    np.testing.assert_allclose(table["similarity"], [*cosines, 1, 1, 1, 1], atol=1e-4)
    assert table["drifted"].to_pylist() == [False, False, True, True, *[False] * 4]
    assert (
        table["share"][0].as_py() == pytest.approx(1 / 2) and pq.read_table(tmp_path / "t.parquet") == table
    )
    assert table["weight"][4:].to_pylist() == pytest.approx([taps] * 4, rel=0.01)
    page = (tmp_path / "t.html").read_text()
    assert "1 of 2 drifted" in page and "first in result 3" in page and "is now <bdi>Harbour</bdi>" in page
    assert "&lt;b&gt;Bank" in page and "<b>Bank" not in page and "card-" not in page and "week-" not in page


def test_the_page_shows_no_private_label(tmp_path):
    track(moving(tmp_path, mode="home"), out=tmp_path / "t.html")
    assert "1 of 2 drifted" in (page := (tmp_path / "t.html").read_text()) and "Harbour" not in page


def test_riders_do_not_count_where_another_mode_is_the_long_one(tmp_path):
    table = track([week(tmp_path, number, [STILL], slice_mode=1) for number in range(2)])
    assert table["similarity"].to_pylist() == [1, 1] and "similarity_card" not in table.column_names


def test_a_mode_whose_labels_are_all_new_does_not_count(tmp_path):
    def numbered(first_day):
        labels = {"card": list(range(30)), "station": STATIONS, "day": [first_day, first_day + 1]}
        matrices = [np.full((30, 1), 1 / 30), np.transpose([STILL]), np.full((2, 1), 0.5)]
        return write_result(tmp_path / str(first_day), labels, matrices, [100.0])

    assert track([numbered(0), numbered(2)])["similarity"].to_pylist() == [1, 1]


def test_a_cold_fit_is_matched_and_a_warm_one_keeps_its_numbers(tmp_path):
    other = [1.0, 0, 0, 0]
    series = [([other, STILL], False), ([STILL, other], False), ([other, STILL], True), ([STILL], False)]
    table = track(
        [week(tmp_path, number, *each) for number, each in enumerate(series)], out=tmp_path / "t.html"
    )
    assert table["column"].to_pylist() == ["c0", "c1", "c1", None, "c1", "c0", "c0", "c0"]
    assert table["drifted"].to_pylist() == [False, False, True, False, False, False, True, False]
    assert table["change"][3].as_py() == pytest.approx(-1, abs=0.01)
    assert "come back" in (tmp_path / "t.html").read_text()


def test_refusals(tmp_path):
    first = week(tmp_path, 0, [STILL])
    for results, cause in [
        ([first], "two or more"),
        ([first, week(tmp_path, 1, [STILL], mode="stop")], "has the modes card, stop"),
        ([first, week(tmp_path, 2, [STILL], loss="gaussian")], "has the gaussian loss"),
    ]:
        with pytest.raises(InputError, match=cause):
            track(results)
