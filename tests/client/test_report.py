from html.parser import HTMLParser

import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError
from elastic_cp.client.results.summary import Event, Origin
from tests.client.commuters import LABELS, MARKUP, WEIGHTS, matrices
from tests.client.handmade import random_matrices, write_result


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
    result = write_result(tmp_path, labels, signed, WEIGHTS, loss="gaussian")
    assert "799-0.900" in Page(result.report(show=["b"])).text


def test_a_report_replaces_only_a_report(result, tmp_path):
    before = {path: path.read_bytes() for path in result.path.rglob("*") if path.is_file()}
    for path in (*before, result.path / "factors/rider/part-9.parquet"):
        with pytest.raises(InputError, match=r"not an earlier report|among a result's factors"):
            result.report(path)
    assert before == {path: path.read_bytes() for path in result.path.rglob("*") if path.is_file()}
    assert result.report(tmp_path / "page") == result.report(tmp_path / "page")


def numbered(pattern, count):
    return [pattern.format(number) for number in range(count)]


@pytest.mark.parametrize(
    ("people", "others"),
    [
        ({"card": numbered("P{}", 45)}, {"stop": numbered("S{}", 120)}),
        ({}, {"station": numbered("S{}", 60), "fare": ["adult", "child"]}),
        ({"card": numbered("P{}", 99), "driver": numbered("D{}", 4)}, {"cardType": ["adult", "child"]}),
        ({"from": numbered("P{}", 5), "destination": numbered("p{}@example.org", 9)}, {}),
        (
            {"Fahrgast": numbered("P{}", 9), "station_agent": numbered("A{}", 9)},
            {"END STATION ID": ["S1", "S2"]},
        ),
        ({"hourly_worker": list(range(90, 99)), "origin": numbered("+44 20 7946 000{}", 9)}, {}),
    ],
)
def test_no_persons_label_is_shown_whatever_the_sizes(tmp_path, people, others):
    labels = {**people, **others, "hour-of-week": list(range(168))}
    result = write_result(tmp_path, labels, random_matrices(labels, 2), WEIGHTS)
    assert list(result.hidden_modes()) == list(people)
    text = Page(result.report()).text
    for mode, names in people.items():
        assert f"no labels of {mode}" in text and not any(
            name in text for name in names if isinstance(name, str)
        )
    for names in others.values():
        assert any(name in text for name in names)
