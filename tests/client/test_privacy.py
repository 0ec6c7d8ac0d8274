"""What may stand for people is in no report and no stripped result, and a few of them are pointed out."""

import datetime

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp.client.results.summary import Origin
from tests.client.handmade import random_matrices, write_result
from tests.client.test_report import Page, numbered

WEIGHTS = [3000.0, 1000.0]
STOPS = {"station": ["a", "b", "c"]}


def result_with(folder, labels, **changes):
    return write_result(folder / "whole", labels, random_matrices(labels, 2), WEIGHTS, **changes)


def shared(result, folder):
    """All text of the report, of the stripped result, and of its report."""
    stripped = result.strip(folder / "stripped")
    tables = [str(pq.read_table(path).to_pydict()) for path in stripped.path.rglob("*.parquet")]
    files = [result.report(), stripped.report(), stripped.path / "result.json"]
    return "\n".join([*tables, *(path.read_text() for path in files)])


@pytest.mark.parametrize(
    ("mode", "count"),
    [
        *(
            (name, 30)
            for name in ("card_day_id", "card_product_id", "riderZone", "userid_line", "smartcard_week")
        ),
        ("date_of_birth", 30),
        ("fare_id", 3000),
        ("card_type", 3000),
    ],
)
def test_ids_under_a_name_that_ends_harmlessly(tmp_path, mode, count):
    assert "PERSON" not in shared(
        result_with(tmp_path, {mode: numbered("PERSON{}", count)} | STOPS), tmp_path
    )


@pytest.mark.parametrize("mode", ["card_type", "rider_category", "ticketClass", "boarding_stop", "fare_id"])
def test_kinds_of_people_are_still_shown(tmp_path, mode):
    assert result_with(tmp_path, {mode: numbered("K{}", 9)} | STOPS).hidden_modes() == {}


@pytest.mark.parametrize(
    "label",
    [
        *(
            "07700 900005",
            "07700900005",
            "(415) 555-0105",
            "415-555-0105",
            "415.555.0105",
            "tel:+447700900005",
        ),
        *("2001:db8::1:5", "2001:0DB8:0:0:0:0:0:1", "[::1]:80", "10.1.2.3:443", "00:1A:2B:3C:4D:5E"),
    ],
)
def test_a_contact_hides_its_mode(tmp_path, label):
    assert label not in shared(result_with(tmp_path, {"origin": ["x", "y", label]} | STOPS), tmp_path)


@pytest.mark.parametrize(
    "label",
    [
        "2025-03-03",
        "2025-03-03 08:15:00",
        "03.03.2025",
        "08:15:00",
        "490000001",
        "de:08111:6115:1:1",
        "S 1-2",
    ],
)
def test_a_stop_or_a_time_is_no_contact(tmp_path, label):
    assert result_with(tmp_path, {"origin": ["x", "y", label]} | STOPS).hidden_modes() == {}


def test_last_weeks_labels_hide_a_mode_too(tmp_path):
    result = result_with(
        tmp_path, {"origin": ["x", "y", "z"]} | STOPS, warm_start=Origin("", "a", 1, WEIGHTS)
    )
    (result.path / "previous").mkdir()
    earlier = pa.table({"label": ["x", "ann@example.org"], "c0": [0.5, 0.5], "c1": [0.5, 0.5]})
    pq.write_table(earlier, result.path / "previous/origin.parquet")
    assert "ann@example.org" not in shared(result, tmp_path)


def test_the_dates_of_a_hidden_mode_are_not_given_as_the_period(tmp_path):
    born = [datetime.date(1961, 1, 1) + datetime.timedelta(3 * n) for n in range(40)]
    origin = Origin("", "a", 1, WEIGHTS, [born[0], born[-1]])
    assert "1961-" not in shared(
        result_with(tmp_path, {"dob": born} | STOPS, dates=born, warm_start=origin), tmp_path
    )


@pytest.mark.parametrize(("cards", "validators"), [(303, 400), (60, 5)])
def test_a_few_cards_are_pointed_out_whatever_the_sizes(tmp_path, cards, validators):
    labels = {"card": numbered("P{}", cards), "validator": numbered("V{}", validators)} | STOPS
    own = np.zeros((cards, 2), np.float32)
    own[:3, 1], own[3:, 0] = 1 / 3, 1 / (cards - 3)
    result = write_result(tmp_path / "whole", labels, [own, *random_matrices(labels, 2)[1:]], WEIGHTS)
    for each in (result, result.strip(tmp_path / "stripped")):
        assert "100% of it is 3 of the cards" in Page(each.report()).text


def test_ids_under_a_harmless_name(tmp_path):
    assert "PERSON" not in shared(result_with(tmp_path, {"fare": numbered("PERSON{}", 50)} | STOPS), tmp_path)
