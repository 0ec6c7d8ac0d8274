import numpy as np
import pyarrow as pa
import pytest

from elastic_cp.tensor.labelling.labels import Labels
from tests.tensor.samples import colliding_texts


def test_hashes_never_change():
    # The first output of SplitMix64 from the seed 0.
    assert Labels(np.array([0])).hashes().tolist() == [0xE220A8397B1DCDAF]
    assert Labels.from_strings(["", "é", "007", "card-1", "Market at Sansome"]).hashes().tolist() == [
        16294208416658607535,
        15881546207235588186,
        18242288185244859254,
        12098045824225603929,
        18218577247993660647,
    ]


def test_labels_that_share_a_hash_stay_apart():
    texts = colliding_texts()
    labels = Labels.from_strings(texts)
    assert len(set(texts)) == 4 and len(set(labels.hashes())) == 1
    assert labels.positions_in(Labels.from_strings(texts[:0:-1])).tolist() == [-1, 2, 1, 0]
    backwards = Labels.from_strings(texts[::-1])
    assert backwards.take(backwards.hash_order()).to_list() == sorted(texts)


@pytest.mark.parametrize(
    "array",
    [
        pa.array([5, -(2**63), 2**63 - 1, 0]),
        pa.array([5, -1, 7], pa.int16()),
        pa.array(["x", "", "é駅", "a\0b"]),
        pa.array(["", "", ""]),
        pa.array(["x", "yy", "z"], pa.large_string()),
        pa.array(["x", "yy", "z"], pa.string_view()),
        pa.array(["x", "yy", "x"]).dictionary_encode(),
        pa.chunked_array([["x"], ["yy", "z"]]),
    ],
)
def test_arrow_round_trip(array):
    for part in (array, array[1:], array[1:2], array[:0]):
        labels = Labels.from_arrow(part)
        assert len(labels) == len(part)
        assert labels.to_arrow().to_pylist() == part.to_pylist()


@pytest.mark.parametrize("kind", [int, str])
def test_positions_match_a_dict(kind):
    rng = np.random.default_rng(0)
    known = [kind(label) for label in rng.permutation(200_000)[:100_000] - 50]
    asked = [kind(label) for label in rng.integers(-100, 200_000, 20_000)]
    position = {label: i for i, label in enumerate(known)}
    found = Labels.from_arrow(pa.array(asked)).positions_in(Labels.from_arrow(pa.array(known)))
    assert found.tolist() == [position.get(label, -1) for label in asked]


def test_an_integer_matches_only_its_plain_text():
    integers, texts = Labels(np.array([7, 8])), Labels.from_strings(["007", "x", "7"])
    assert texts.positions_in(integers).tolist() == [-1, -1, 0]
    assert integers.positions_in(texts).tolist() == [2, -1]


def test_plain_integers():
    assert Labels.from_strings(["0", "-7", str(2**63 - 1), str(-(2**63))]).all_plain_integers()
    for odd in ("007", "+7", "-0", " 7", "7.0", "0x7", "", "x", str(2**63)):
        assert not Labels.from_strings(["1", odd]).all_plain_integers()
