"""The short way of opening events gives the very block, margins and counts of the general way."""

from collections import Counter
from datetime import date

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp.protocol.load import opener
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.blocks.builder import content_hash
from elastic_cp.tensor.labelling.labels import Labels, merged_labels
from elastic_cp.tensor.stored.file_format import Heads
from tests.tensor.samples import colliding_texts
from tests.tensor.stored_support import HeldDataset

QUESTIONS = [
    {"modes": ["card", "station", "time:hour-of-week", "fare"]},
    {"modes": ["card", "fare"]},
    {"modes": ["mode", "card"]},
    {"modes": ["station", "card", "gate"]},
    {"modes": ["mode", "station", "gate", "card"]},
    {"modes": ["card", "time:week", "station", "fare", "time:hour"]},
    {"modes": ["card", "station", "gate", "fare"]},
    {"modes": ["card", "time:date", "mode"], "since": date(2025, 3, 6), "until": date(2025, 3, 11)},
    {
        "modes": ["card", "time:hour"],
        "where": [{"name": "fare", "keeps": True, "labels": ["1"], "is_list": True}],
    },
    {
        "modes": ["card", "time:hour"],
        "where": [{"name": "card", "keeps": False, "labels": ["c0", "c9"], "is_list": True}],
    },
]


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    """Stations and gates take 16 bits each, and the busiest card has cells of hundreds of rows."""
    rng, count = np.random.default_rng(0), 90_000
    columns = {"card": [f"c{int(2000 * each**5)}" for each in rng.random(count)]}
    columns |= {name: rng.integers(45_000, size=count) for name in ("station", "gate")}
    columns["time"] = np.datetime64("2025-03-03", "s") + rng.integers(20 * 86400, size=count)
    columns |= {"fare": rng.integers(3, size=count), "mode": ["bus"] * count}
    pq.write_table(pa.table(columns), path := tmp_path_factory.mktemp("events") / "taps.parquet")
    held = HeldDataset(modes=list(columns))
    held.add([path], 3)
    return held


def described(opened, unsent):
    lists = [own.to_list() for own in opened.labels], [own.tolist() for own in opened.margins]
    counts = opened.totals, opened.rows, opened.tally.repeats, opened.tally.hours
    counts += tuple((own.axes, own.values.tobytes()) for own in opened.sums.tables)
    return content_hash(opened.block), lists, counts, msgspec.to_builtins(unsent, order="deterministic")


@pytest.mark.parametrize("question", QUESTIONS)
def test_both_ways_agree(dataset, monkeypatch, question):
    found = []
    # Without vectors every bucket goes the general way.
    for bits, rows in ((0, 9000), (256, 1000), (512, 1000), (512, 10**6)):
        call("wide_allow", bits)
        monkeypatch.setattr(opener, "BUCKET_ROWS", rows)
        found.append([described(*own) for own in dataset.opened_blocks(2, **question)])
    assert all(each == found[0] for each in found)


def test_cards_that_share_a_hash_or_span_several_parts_stay_apart(tmp_path):
    rng, count = np.random.default_rng(0), 200_000
    cards = np.array([*colliding_texts()[:2], *(f"{own:03x}" for own in range(900))])
    columns = {"card": cards[rng.integers(len(cards), size=count)], "station": rng.integers(9, size=count)}
    columns["time"] = np.datetime64("2025-03-03", "s") + rng.integers(20 * 86400, size=count)
    pq.write_table(pa.table(columns), path := tmp_path / "taps.parquet")
    (held := HeldDataset(modes=list(columns))).add([path], 1)
    expected = Counter(zip(columns["card"].tolist(), columns["station"].tolist(), strict=True))
    assert held.opened_cells(1, modes=["card", "station"]) == expected


@pytest.mark.parametrize("lists", [1, 5, 100])
@pytest.mark.parametrize("as_text", [False, True])
def test_lists_in_the_order_of_their_hashes_are_merged(lists, as_text):
    rng = np.random.default_rng(lists)
    parts = [Labels(rng.integers(300, size=rng.integers(200)) ** 5) for _ in range(lists)]
    parts = [(own.as_text() if as_text else own).in_hash_order()[0] for own in parts]
    (labels, rows), (expected, its_rows) = merged_labels(parts), Labels.concatenate(parts).in_hash_order()
    assert (labels.to_list(), rows.tolist()) == (expected.to_list(), its_rows.tolist())


def test_labels_that_share_a_hash_are_not_merged():
    twins = Labels.from_strings(texts := sorted(colliding_texts()[:2]))
    labels, rows = merged_labels([twins.slice(1, 2), twins])
    assert (labels.to_list(), rows.tolist()) == (texts, [1, 0, 1])


def test_labels_whose_hashes_lie_close_together_are_merged():
    labels = Labels(np.arange(1 << 21)).in_hash_order()[0].take(np.r_[:3000, (1 << 21) - 1])
    merged, rows = merged_labels([labels, labels])
    assert merged.equals(labels) and rows.tolist() == 2 * [*range(3001)]


@pytest.mark.parametrize("seed", range(40))
def test_heads_in_bits_come_back_as_they_were(seed):
    rng = np.random.default_rng(seed)
    count, letters = (
        int(rng.choice([1, 2, 9, 255, 700])),
        [*"0123456789ABCDE\0xé"[: rng.choice([1, 10, 16, 18])]],
    )
    if seed % 2:
        reach = 2 ** int(rng.choice([0, 5, 31, 57, 63]))
        labels = Labels(rng.integers(-reach, reach - 1, count, endpoint=True))
    else:
        sizes = rng.integers(0, 40, count) if seed % 4 else [seed // 2] * count
        labels = Labels.from_strings(["".join(rng.choice(np.array(letters, object), size)) for size in sizes])
    lengths = rng.integers(1, 2 ** int(rng.choice([1, 7, 31])), count).astype(np.uint32)
    if (packed := Heads(labels, lengths).pack_bits()) is None:
        assert len(set(labels.text.tolist())) > 16
        return
    found = Heads.unpack(np.append(np.uint8(0), packed)[1:], is_text=labels.text is not None)
    assert found.labels.equals(labels) and np.array_equal(found.lengths, lengths)
