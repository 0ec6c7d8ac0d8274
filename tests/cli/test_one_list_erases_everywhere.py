"""`erase` reads a list as `dataset erase` does."""

import hashlib
import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError, Result, erase, fit
from tests.cli.running import run

UIDS = [b"\xff" + hashlib.md5(bytes([number])).digest()[:6] for number in range(20)]


@pytest.fixture
def fitted(cluster, tmp_path):
    def fitted(cards):
        rows = [{"card": card, "station": station} for card in cards for station in "ABC"]
        pq.write_table(pa.Table.from_pylist(rows), path := tmp_path / "taps.parquet")
        fit(path, 1, cluster=cluster, modes=["card", "station"], out=tmp_path / "result")
        return tmp_path / "result"

    return fitted


def cards_in(result):
    return set(Result(result).stored("card").labels().to_pylist())


@pytest.mark.parametrize(
    ("cards", "listed", "gone"),
    [
        (range(700_000, 700_020), "00700007", 700_007),
        (UIDS, UIDS[7].hex("-"), UIDS[7].hex()),
        (UIDS, UIDS[7].hex(" ").upper(), UIDS[7].hex()),
    ],
)
def test_a_list_is_read_by_the_type_of_its_column(fitted, cards, listed, gone):
    before = cards_in(result := fitted(cards))
    erase(result, {"card": [listed]})
    assert before - cards_in(result) == {gone}


def test_a_result_that_records_no_types_asks_about_spaced_bytes(fitted):
    summary = json.loads((path := fitted(UIDS) / "result.json").read_text())
    path.write_text(json.dumps(summary | {"typed_modes": None}))
    with pytest.raises(
        InputError, match=f"listed '{UIDS[7].hex('-')}'; if it is, list it as {UIDS[7].hex()}"
    ):
        erase(path.parent, {"card": ["nobody", UIDS[7].hex("-")]})


def test_a_result_that_records_no_types_takes_padded_integers(fitted):
    before = cards_in(result := fitted(range(700_000, 700_020)))
    summary = json.loads((path := result / "result.json").read_text())
    path.write_text(json.dumps(summary | {"typed_modes": None}))
    erase(result, {"card": ["00700008"]}, exact_labels=True)
    erase(result, {"card": ["00700007"]})
    assert before - cards_in(result) == {700_007}


def test_ids_that_differ_in_case_are_erased_apart_on_the_users_word(fitted, tmp_path):
    before = cards_in(result := fitted(["aB3xQz", "Ab3XqZ", *(f"kK{number}mN" for number in range(400))]))
    (listed := tmp_path / "cards.txt").write_text("aB3xQz\n")
    assert "--exact-labels" in run("erase", result, "--labels", f"card={listed}", status=2).stderr
    run("erase", result, "--labels", f"card={listed}", "--exact-labels")
    assert before - cards_in(result) == {"aB3xQz"}
