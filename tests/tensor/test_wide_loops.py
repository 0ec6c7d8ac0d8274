"""Blocks are right with the loops for each width of vector, on both sides of each loop's limits."""

import random
import uuid

import numpy as np
import pyarrow as pa
import pytest

from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.days.hours import in_quarters
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.scatter.ids import text_ids
from elastic_cp.tensor.scatter.row_format import RowFormat
from tests.tensor.samples import batch_of, schema_of
from tests.tensor.test_blocks import check, random_case


@pytest.fixture(params=[0, 256, 512])
def any_width(request):
    call("wide_allow", request.param)
    yield
    call("wide_allow", 512)


@pytest.mark.parametrize("seed", range(200, 215))
def test_random_tensors_match_the_reference(any_width, seed):
    check(*random_case(seed))


@pytest.mark.parametrize("sizes", [(3, 40), (2000, 2000, 9), (3000, 3000, 3000, 3000, 3000)])
def test_single_events_are_counted_in_slices_of_any_length(any_width, sizes):
    """The last sizes leave a row's word only a few bits for its slice."""
    rng = np.random.default_rng(0)
    lengths = [
        *range(1, 35),
        *(edge + more for edge in (48, 64, 96, 128, 192, 256, 384, 512, 768, 1024) for more in (0, 1)),
    ]
    riders = rng.permutation(np.repeat(np.arange(len(lengths)), lengths))
    cells = rng.integers(0, sizes, (len(riders), len(sizes)))
    cells[::3, :-1] = cells[0, :-1]
    batch = batch_of(riders, *cells.T, values=np.ones(len(riders), np.uint8))
    check([[batch]], schema_of(*["integer"] * (1 + len(sizes))), Grid((1,) * (1 + len(sizes)), 0))


@pytest.mark.parametrize("length", [7, 8, 9, 15, 16, 17, 32, 36, 40, 41, 64, 80, 81])
@pytest.mark.parametrize("usual", ["0123456789ABCDEF", "0123456789abcdef"])
def test_ids_of_one_length_meet_their_equals_among_those_of_many(any_width, length, usual):
    rng = np.random.default_rng(length)
    alphabets = [usual, usual, "09"] * 100 + ["09", "0123456789abcdef", "0aA", "/:@G`g0", "0\0"] * 4
    ids = ["".join(rng.choice(np.array([*letters], object), length)) for letters in alphabets]
    for grid in (Grid((2**31, 1), 0), Grid((2**31, 1), 0, in_hash_order=True)):
        parts = text_ids(
            pa.array(ids)[1:], None, RowFormat.for_rows(schema_of("text", "integer"), grid, 1, 1)
        ).parts
        assert np.array_equal(parts, grid.parts(0, Labels.from_strings(ids[1:])))
    batches = [batch_of(own, [0] * len(own), values=np.ones(len(own))) for own in (ids, [*ids, "x"])]
    check([batches], schema_of("text", "integer"), Grid((3, 1), 0))


def test_uuids_travel_as_their_digits_and_stay_apart_from_all_that_is_like_them(any_width):
    rng = random.Random(0)
    uuids = [str(uuid.UUID(int=rng.getrandbits(128))) for _ in range(600)]
    form = RowFormat.for_rows(schema := schema_of("text", "integer"), Grid((3, 1), 0), 1, 1)
    assert not any(np.any(own.numbers) for own in text_ids(pa.array(uuids), None, form).fields[4:])
    near = [
        own[:at] + letter + own[at + 1 :] for own in uuids[:2] for at in range(36) for letter in "-0aFg\0"
    ]
    alike = [*uuids, *near, *map(str.upper, uuids), str(uuid.UUID(int=0))]
    others = [*alike[::-1], *(form for own in uuids for form in (own + "\0", own[:-1], own.replace("-", "")))]
    batches = [batch_of(own, [0] * len(own), values=np.ones(len(own))) for own in (alike, others)]
    check([batches], schema, form.grid)


@pytest.mark.parametrize("reach", [10**5, 2**31, 6 * 10**10])
def test_times_are_split_into_quarters_however_far_apart(reach):
    seconds = np.random.default_rng(0).integers(-reach, reach, 5000)
    assert np.array_equal(in_quarters(seconds), np.divmod(seconds, 900))


@pytest.mark.parametrize("largest", [1, 3, 200, 60_000])
def test_counts_are_summed_across_strips_as_they_outgrow_a_byte(any_width, largest):
    rng = np.random.default_rng(largest)
    riders, hours = (rng.zipf(1.7, 5000) % size for size in (300, 168))
    batch = batch_of(riders, hours, riders % 3, values=rng.integers(1, largest + 1, 5000))
    check([[batch]], schema_of(*["integer"] * 3), Grid((2, 1, 1), 0))


@pytest.mark.parametrize("distinct", [3, 2000, 90_000])
def test_texts_that_differ_in_one_byte_or_in_length_get_their_own_codes(distinct):
    rng = random.Random(distinct)
    words = [
        rng.choice("a\0") * rng.randrange(34) + rng.choice(["", "\0", str(n), str(n)])
        for n in range(2 * distinct)
    ]
    texts = words + rng.choices(words, k=20_000)
    labels, codes = Labels.from_strings(texts).encode()
    assert labels.to_list() == list(dict.fromkeys(texts))
    assert labels.take(codes).to_list() == texts


@pytest.mark.parametrize("usual", ["0A1B2C3D4E5", "0a1b2c3d4e5"])
def test_one_other_letter_among_hexadecimal_ids_is_kept(usual):
    odd = [usual[: at % 11] + chr(at) + usual[at % 11 + 1 :] for at in range(128)] + [usual[:9] + "é"]
    others = [f"{usual[:8]}{number:03}" for number in range(255)]
    batches = [batch_of([*others, own], [0] * 256, values=np.ones(256)) for own in odd]
    check([batches], schema_of("text", "integer"), Grid((1, 1), 0))


@pytest.mark.parametrize("count", [0, 1, 5, 3000, 100_000])
@pytest.mark.parametrize("as_text", [False, True])
def test_labels_are_put_in_hash_order_as_numpy_puts_them(count, as_text):
    labels = Labels(np.random.default_rng(count).integers(-count // 2, count // 2 + 1, count))
    labels = labels.as_text() if as_text else labels
    distinct, (ordered, rows) = labels.encode()[0], labels.in_hash_order()
    assert ordered.equals(distinct.take(distinct.hash_order()))
    assert ordered.take(rows).equals(labels)


@pytest.mark.parametrize("slab_bytes", [1, 5000])
@pytest.mark.parametrize("seed", range(200, 206))
def test_tiles_fill_slabs_of_any_size(monkeypatch, slab_bytes, seed):
    monkeypatch.setattr("elastic_cp.tensor.tiles.lanes.SLAB_BYTES", slab_bytes)
    monkeypatch.setattr("elastic_cp.tensor.blocks.builder.LANE_BYTES", 1)
    check(*random_case(seed))
