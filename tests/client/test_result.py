import shutil
from html.parser import HTMLParser

import numpy as np
import pandas as pd
import pyarrow.parquet as pq
import pytest
import tensorly

from elastic_cp import InputError, Result
from elastic_cp.client.profiles import TOP_LABELS, profiles
from elastic_cp.client.summary import Event, Origin
from tests.client.handmade import dense_model, random_matrices, write_result

MARKUP = '<script>alert("x")</script>'
LABELS = {
    "rider": [f"secret-{number}" for number in range(30)],
    "station": [MARKUP, *(f"Stop {number}" for number in range(14))],
    "hour-of-week": list(range(167, -1, -1)),
    "fare": ["adult", "child"],
}
WEIGHTS = [300.0, 100.0]


def matrices():
    rider, station, hours, fare = random_matrices(LABELS, 2)
    station[:] = 0
    station[0, 0] = station[5, 1] = 1
    hours[:] = 0
    hours[167 - 8, 0] = hours[167 - (5 * 24 + 13), 1] = 1
    return [rider, station, hours, fare]


@pytest.fixture
def result(tmp_path):
    return write_result(tmp_path / "out", LABELS, matrices(), WEIGHTS)


class Page(HTMLParser):
    def __init__(self, path):
        super().__init__()
        self.tags, self.links, self.text = set(), [], ""
        self.feed(path.read_text())

    def handle_starttag(self, tag, attributes):
        self.tags.add(tag)
        self.links += [value for name, value in attributes if name in ("href", "src")]

    def handle_data(self, data):
        self.text += data


def test_factors_are_labelled_tables(result):
    frame = result.factor("station").to_pandas().set_index("label")
    assert list(frame.columns) == ["c0", "c1"]
    assert frame["c1"].idxmax() == "Stop 4"


def test_predict_is_the_model_and_nan_for_unknown_labels(result):
    cells = {
        "rider": ["secret-3", "new"],
        "station": [MARKUP] * 2,
        "hour-of-week": [8, 8],
        "fare": ["child"] * 2,
    }
    values = result.predict(pd.DataFrame(cells))
    assert values[0] == pytest.approx(dense_model(WEIGHTS, matrices())[3, 0, 159, 1])
    assert values[0] > 0 and np.isnan(values[1])
    with pytest.raises(InputError, match="no column 'station'"):
        result.predict({"rider": ["new"]})
    for not_a_table in (cells | {"hour-of-week": 8}, cells | {"fare": ["child"]}, [cells]):
        with pytest.raises(InputError, match="equally long lists"):
            result.predict(not_a_table)


def test_conversions_put_rows_in_the_order_of_their_labels(result):
    expected = dense_model(WEIGHTS, matrices())[np.ix_(*map(np.argsort, LABELS.values()))]
    np.testing.assert_allclose(result.to_ktensor().full().data, expected)
    np.testing.assert_allclose(tensorly.cp_to_tensor(result.to_cp_tensor()), expected)


def test_damage_is_named(result):
    (result.path / "factors/rider/part-0.parquet").unlink()
    with pytest.raises(InputError, match="28 rows, not 30"):
        result.matrix("rider")
    (result.path / "factors/fare/part-0.parquet").write_bytes(b"PAR1")
    with pytest.raises(InputError, match="cannot be read"):
        result.factor("fare")
    (result.path / "result.json").write_text('{"format": 99}')
    with pytest.raises(InputError, match="format 99"):
        Result(result.path)


def test_an_open_result_never_mixes_with_its_replacement(result):
    shutil.rmtree(result.path)
    write_result(result.path, LABELS, matrices(), WEIGHTS, job="another")
    with pytest.raises(InputError, match="overwritten"):
        result.factor("fare")


def test_report_names_patterns_keeps_labels_as_text_and_hides_the_long_mode(result):
    page = Page(result.report())
    for expected in ("Weekday mornings", "Weekend middays", "Sat 13:00", "75.0%", MARKUP, "child"):
        assert expected in page.text
    assert "script" not in page.tags
    assert all(link.startswith("#") for link in page.links)
    assert "secret" not in (result.path / "report.html").read_text()
    shown = Page(result.report(show=["rider"], hide="station")).text
    assert "secret" in shown and "Stop 4" not in shown


def test_report_compares_with_the_warm_start_by_label(tmp_path):
    origin = Origin("gone", "earlier", 1, [200.0, 200.0])
    events = [Event(0, "failure", "node-3 was lost")]
    result = write_result(tmp_path, LABELS, matrices(), WEIGHTS, warm_start=origin, events=events)
    earlier = {**LABELS, "station": ["Closed", *LABELS["station"][1:]]}
    reversed_labels = {mode: labels[::-1] for mode, labels in earlier.items()}
    old = write_result(tmp_path / "old", reversed_labels, [m[::-1] for m in matrices()], origin.weights)
    (tmp_path / "previous").mkdir()
    for mode in ("station", "fare"):
        pq.write_table(old.factor(mode), tmp_path / f"previous/{mode}.parquet")
    text = Page(result.report()).text
    for expected in (
        "+25.0 pt",
        "Closed (gone) -100.0 pt",
        "Similarity 0.00",
        "Similarity 1.00",
        "node-3 was",
    ):
        assert expected in text


def test_report_works_for_signed_factors_without_any_hours(tmp_path):
    labels = {"a": list(range(900)), "b": list(range(800)), "c": ["x"]}
    signed = random_matrices(labels, 2)
    signed[1][799, 0] = -0.9
    assert "799-0.900" in Page(write_result(tmp_path, labels, signed, WEIGHTS, loss="gaussian").report()).text


def test_predict_reads_only_the_row_groups_that_it_needs(result):
    def predict(rider):
        return result.predict({"rider": [rider], "station": [MARKUP], "hour-of-week": [8], "fare": ["child"]})

    expected = dense_model(WEIGHTS, matrices())[:, 0, 159, 1]
    assert predict("secret-1") == pytest.approx(expected[1])
    later_part = result.files("rider")[1]
    kept = later_part.rename(later_part.with_suffix(".aside"))
    assert predict("secret-0") == pytest.approx(expected[0])
    with pytest.raises(InputError, match="cannot be read"):
        predict("secret-2")
    kept.rename(later_part)
    assert predict("secret-2") == pytest.approx(expected[2])


def test_many_row_groups_give_the_same_rows_and_the_same_largest_labels(tmp_path):
    labels = {"a": list(range(5000)), "b": list(range(3))}
    factors = random_matrices(labels, 40)
    result = write_result(tmp_path, labels, factors, [1.0] * 40)
    for path in result.files("a"):
        pq.write_table(pq.read_table(path), path, row_group_size=3500)
    np.testing.assert_array_equal(result.matrix("a"), factors[0])
    assert result.labels("a").to_pylist() == labels["a"]
    largest = np.argsort(-factors[0], axis=0)[:TOP_LABELS].T.astype(str).tolist()
    assert [profile.labels for profile in profiles(result, "a")] == largest


def test_a_summary_that_is_not_text_is_named_as_damaged(result):
    path = result.path / "result.json"
    path.write_bytes(path.read_bytes().replace(b"handmade", b"\xff"))
    with pytest.raises(InputError, match="is damaged"):
        Result(result.path)
