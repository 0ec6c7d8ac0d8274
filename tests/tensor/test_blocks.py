"""The whole path from batches to blocks, against a plain dict."""

import itertools
import math
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.blocks import builder as building
from elastic_cp.tensor.labelling.dictionary import merge_offers
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.layout.grid import Grid, Sharding, choose_grid, plan_shards
from elastic_cp.tensor.layout.survey import merge_surveys, survey
from elastic_cp.tensor.scatter import chunks as scattering
from elastic_cp.tensor.scatter.placed import Placed
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.source import Batch
from tests.model.inprocess import narrowest
from tests.tensor.samples import batch_of, colliding_texts, schema_of


def form_of(schema, grid):
    """With several buckets a block."""
    return RowFormat.for_rows(schema, grid, pieces=1, rows=grid.blocks << 19)


def builder_of(schema, grid, block, binary):
    return building.BlockBuilder(form_of(schema, grid), block, binary)


def split(batches, schema, grid, wanted=None, squeeze=False):
    return scattering.split(map(Placed, batches), form_of(schema, grid), wanted, squeeze=squeeze)


def builders_for(calls, schema, grid, binary=False):
    builders = [builder_of(schema, grid, block, binary) for block in range(grid.blocks)]
    for turn, batches in enumerate(calls):
        for block, chunk in split(batches, schema, grid, squeeze=turn % 2 == 0).items():
            builders[block].add(chunk)
    return builders


def load(calls, schema, grid, sharding=None, binary=False):
    sharding = sharding or plan_shards(grid, [1] * len(grid.counts), rank=8, owners=3)
    return finished(builders_for(calls, schema, grid, binary), schema, grid, sharding)


def finished(builders, schema, grid, sharding):
    offers = [builder.offers(sharding) for builder in builders]
    dictionaries = {
        shard: merge_offers(
            schema, grid, sharding, shard, [offers[b][shard] for b in sharding.blocks_of(shard)]
        )
        for shard in range(sharding.count)
    }
    return [builder.finish(dictionaries, sharding) for builder in builders], dictionaries, sharding


def cells_of(built, dictionaries, sharding):
    """Reads the blocks back by label, checking what Block promises on the way."""
    cells = {}
    for number, each in enumerate(built):
        block = each.block
        layers = []
        for mode in range(len(block.sizes)):
            shards = [s for s in sharding.shards_of(number) if mode in sharding.modes_of(s)]
            layer = Labels.concatenate([dictionaries[s].labels[mode] for s in shards])
            assert (layer.hashes()[1:] >= layer.hashes()[:-1]).all()
            layers.append(layer.to_list())
        assert block.sizes == tuple(map(len, layers))
        longest = max(size for mode, size in enumerate(block.sizes) if mode != block.slice_mode)
        assert block.indices.dtype == (np.uint16 if longest <= 65536 else np.uint32)
        assert block.values.dtype == narrowest(block.values.astype(np.float64)).dtype
        slices = np.repeat(np.arange(block.sizes[block.slice_mode]), np.diff(block.starts))
        keys = np.column_stack([slices, block.indices]).tolist()
        assert all(a < b for a, b in itertools.pairwise(keys))
        for key, value in zip(keys, block.values.tolist(), strict=True):
            key.insert(block.slice_mode, key.pop(0))
            cell = tuple(layer[index] for layer, index in zip(layers, key, strict=True))
            assert cell not in cells
            cells[cell] = value
    return cells


def check(calls, schema, grid, sharding=None, binary=False):
    addends, margins = defaultdict(list), [{} for _ in schema.modes]
    for mode, described in enumerate(schema.modes):
        first, count = described.declared or (0, 0)
        as_label = str if described.kind == "text" else int
        margins[mode] = {as_label(label): 0.0 for label in range(first, first + count)}
    for batch in itertools.chain(*calls):
        for *cell, value in zip(*(c.to_pylist() for c in batch.labels), batch.values.tolist(), strict=True):
            for of_mode, label in zip(margins, cell, strict=True):
                of_mode[label] = 0.0
            if value:
                addends[tuple(cell)].append(value)
    sums = {cell: math.fsum(values) for cell, values in addends.items()}
    expected = {cell: 1.0 if binary else total for cell, total in sums.items() if total}
    for cell, value in expected.items():
        for of_mode, label in zip(margins, cell, strict=True):
            of_mode[label] += abs(value)

    built, dictionaries, sharding = load(calls, schema, grid, sharding, binary)
    assert_close(cells_of(built, dictionaries, sharding), expected)
    for mode, of_mode in enumerate(margins):
        holders = [each for each in dictionaries.values() if mode in each.labels]
        pairs = [p for d in holders for p in zip(d.labels[mode].to_list(), d.margins[mode], strict=True)]
        assert len(pairs) == len(of_mode)
        assert_close(dict(pairs), of_mode)
    assert sum(each.tally.repeats for each in built) == sum(len(values) - 1 for values in addends.values())
    values = np.array(list(expected.values()))
    totals = np.array([msgspec.structs.astuple(each.totals) for each in built])
    np.testing.assert_allclose(
        [*totals[:, :4].sum(axis=0), totals[:, 4].max()],
        [len(values), values.sum(), abs(values).sum(), (values**2).sum(), abs(values).max(initial=0)],
        rtol=1e-9,
    )
    return built, dictionaries, sharding


def assert_close(actual, expected):
    assert actual.keys() == expected.keys()
    np.testing.assert_allclose([actual[key] for key in expected], list(expected.values()), rtol=1e-9)


def random_labels(rng, kind, count):
    if kind == "text":
        lengths = rng.choice([0, 1, 3, 7, 8, 9, 16, 17, 254, 255, 300], count)
        return pa.array([f"{i}é".rjust(length, "0") if i else "" for i, length in enumerate(lengths)])
    least, greatest = [(0, 300), (-50, 50), (60_000, 70_000), (0, 2**40), (-(2**63), 2**63 - 1)][
        rng.integers(5)
    ]
    return pa.array(rng.integers(least, greatest, count, endpoint=True))


def random_values(rng, rows, forms):
    return [
        lambda: np.ones(rows, np.uint8),
        lambda: rng.integers(0, 4, rows).astype(np.int32),
        lambda: rng.integers(0, 300, rows).astype(np.float64),
        lambda: rng.integers(-2, 3, rows).astype(np.int8),
        lambda: rng.integers(0, 2 ** rng.choice([16, 20, 40]), rows),
        lambda: rng.normal(size=rows).astype(np.float32),
        lambda: rng.normal(size=rows) * rng.integers(0, 2, rows),
    ][rng.choice(forms)]()


def random_case(seed):
    rng = np.random.default_rng(seed)
    kinds = rng.choice(["integer", "text"], rng.integers(2, 9)).tolist()
    schema = schema_of(*kinds)
    pools = [random_labels(rng, kind, rng.choice([1, 2, 9, 200, 3000])) for kind in kinds]
    forms = rng.integers(7, size=2)

    def batch():
        rows = rng.choice([0, 1, 30, 700])
        columns = []
        for kind, pool in zip(kinds, pools, strict=True):
            picks = pa.array((len(pool) * rng.random(rows + 2) ** 3).astype(np.int32))
            coded = kind == "text" and rng.random() < 0.5
            columns.append((pa.DictionaryArray.from_arrays(picks, pool) if coded else pool.take(picks))[2:])
        return Batch(columns, random_values(rng, rows, forms))

    calls = [[batch() for _ in range(rng.integers(1, 4))] for _ in range(rng.integers(1, 4))]
    calls.append(calls[0][:1])
    wanted = [1] * len(kinds)
    for mode in rng.integers(len(kinds), size=rng.integers(4)):
        wanted[mode] *= int(rng.integers(2, 4))
    surveyed = merge_surveys([survey(batches[0], schema) for batches in calls])
    grid = choose_grid(surveyed, 5000, schema, 1, tuple(wanted), rng.choice(["hash", "ranges"]))
    grid = msgspec.structs.replace(grid, slice_mode=int(rng.integers(len(kinds))))
    sharding = plan_shards(grid, rng.choice([1, 10**5], len(kinds)).tolist(), 32, int(rng.integers(1, 6)))
    return calls, schema, grid, sharding, bool(rng.random() < 0.2)


def assert_identical(one, other):
    assert (one.totals, one.tally.repeats, one.block.sizes) == (
        other.totals,
        other.tally.repeats,
        other.block.sizes,
    )
    for name in ("starts", "indices", "values"):
        np.testing.assert_array_equal(getattr(one.block, name), getattr(other.block, name), strict=True)


@pytest.mark.parametrize("seed", range(120))
def test_random_tensors_match_the_reference_and_are_rebuilt_the_same_in_any_order(seed, monkeypatch):
    calls, schema, grid, sharding, binary = random_case(seed)
    built, dictionaries, _ = check(calls, schema, grid, sharding, binary)
    monkeypatch.setattr(building, "LANE_BYTES", 1)  # Each batch makes tiles of its own.
    backwards = [[batch] for batch in itertools.chain(*calls)][::-1]
    for first, builder in zip(built, builders_for(backwards, schema, grid, binary), strict=True):
        assert_identical(first, builder.finish(dictionaries, sharding))


@pytest.mark.parametrize("kind", ["integer", "text"])
def test_many_runs_a_heavy_label_and_values_that_widen(kind):
    rng = np.random.default_rng(1)
    calls = []
    for largest in (3, 1000, 10**6):
        riders = np.where(rng.random(100_000) < 0.2, 7, rng.integers(0, 10**5, 100_000))
        riders = riders.astype(str) if kind == "text" else riders
        calls.append(
            [batch_of(rng.integers(0, 300, 100_000), riders, values=rng.integers(0, largest, 100_000))]
        )
    check(calls, schema_of("integer", kind), Grid((1, 1), 1))


@pytest.mark.parametrize("seed", range(8))
def test_slices_of_every_length_whose_rows_come_together(seed):
    """Groups of rows, cut by the grid and thinned by zeros, on both sides of each limit of the sort."""
    rng = np.random.default_rng(seed)
    lengths = rng.permutation([*range(1, 40), 255, 256, 257, 383, 384, 385, 1500])
    riders = np.repeat(rng.integers(-(2**31), 2**31, len(lengths)), lengths)
    others = [rng.integers(0, size, len(riders)) for size in (2**31, 40, 2**31, 2**31)[: 1 + seed % 4]]
    calls = [
        [
            Batch(
                [pa.array(each, kind) for each in (riders, *others)],
                random_values(rng, len(riders), [1, 4, 6]),
            )
        ]
        for kind in (pa.int32(), pa.int64())
    ]
    counts = (2, 1 + seed // 4, *[1] * (len(others) - 1))
    check([*calls, calls[0] + calls[1]], schema_of(*["integer"] * len(counts)), Grid(counts, 0))


def test_only_the_wanted_blocks_get_chunks():
    batches = [batch_of(np.arange(900) // 3, np.arange(900).astype(str), values=np.arange(900))]
    schema, grid = schema_of("integer", "text"), Grid((4, 1), 0)
    every, some = split(batches, schema, grid), split(batches, schema, grid, [1, 3])
    assert list(some) == [1, 3]
    for block, chunk in some.items():
        extents = []
        for each in (chunk, every[block]):
            (builder := builder_of(schema, grid, block, False)).add(each)
            extents.append(builder.sort())
        assert extents[0] == extents[1] and extents[0].entries > 100


def test_eight_large_modes_with_ties_deep_in_the_key():
    rng = np.random.default_rng(2)
    spread = rng.integers(0, 2**62, (8, 70_000))
    alike = np.repeat(spread[:, :1], 3000, axis=1)
    alike[7] = spread[7, rng.integers(0, 50, 3000)]
    calls = [[batch_of(*rows, values=rng.normal(size=rows.shape[1]))] for rows in (spread, alike)]
    (built,), _, _ = check(calls, schema_of(*["integer"] * 8), Grid((1,) * 8, 3))
    assert math.prod(built.block.sizes) > 2**128


@pytest.mark.parametrize("kind", ["integer", "text"])
def test_declared_labels_are_kept_and_widen_the_indices(kind):
    schema = schema_of(kind, "integer", declared={0: (1, 40), 1: (0, 140_000)})
    calls = [[batch_of(["3", "40"] if kind == "text" else [3, 40], [0, 139_999], values=[1, 2])]]
    built, _, _ = check(calls, schema, Grid((2, 2), 0), Sharding((2, 2), (2, 3)))
    assert built[0].block.indices.dtype == np.uint32


def test_labels_that_share_a_hash_stay_apart_in_a_fixed_order():
    texts = colliding_texts()
    schema, grid = schema_of("text", "text"), Grid((1, 1), 0)
    calls = [[batch_of([a], [b], values=[i + 1])] for i, (a, b) in enumerate(itertools.product(texts, texts))]
    assert_identical(check(calls, schema, grid)[0][0], check(calls[::-1], schema, grid)[0][0])


def test_more_blocks_than_rows():
    calls = [[batch_of([1, 2, 2], ["a", "b", "b"], values=[1, 5, -5])]]
    built, _, _ = check(calls, schema_of("integer", "text"), Grid((25, 4), 0))
    assert Counter(each.totals.nnz for each in built) == {0: 99, 1: 1}


def test_sums_outgrow_the_type_of_their_rows():
    calls = [[batch_of([1] * 70_000, [2] * 70_000, values=np.ones(70_000, np.uint8))]]
    (built,), _, _ = check(calls, schema_of("integer", "integer"), Grid((1, 1), 0))
    assert built.block.values.tolist() == [70_000]


def test_a_sum_beyond_float64_is_refused():
    with pytest.raises(InputError, match="too large"):
        load(
            [[batch_of([1, 1], [1, 1], values=[1e308, 1e308])]],
            schema_of("integer", "integer"),
            Grid((1, 1), 0),
        )


def test_a_rebuild_from_changed_input_names_the_new_label():
    schema, grid = schema_of("integer", "text"), Grid((1, 1), 0)
    _, dictionaries, sharding = load([[batch_of([1], ["7"], values=[1])]], schema, grid)
    (builder,) = builders_for([[batch_of([1], ["007"], values=[1])]], schema, grid)
    with pytest.raises(InputError, match="mode1 has the new label '007'"):
        builder.finish(dictionaries, sharding)


def test_chunks_may_come_from_many_threads_unaligned_and_read_only():
    rng = np.random.default_rng(3)
    schema, grid = schema_of("integer", "text"), Grid((1, 1), 0)
    rows = 8000
    calls = [
        [
            batch_of(
                rng.integers(0, 10**5, rows), rng.integers(0, 9, rows).astype(str), values=rng.random(rows)
            )
        ]
        for _ in range(40)
    ]
    (expected,), dictionaries, sharding = load(calls, schema, grid)

    def received(batches):
        return np.frombuffer(b"x" + split(batches, schema, grid)[0].tobytes(), np.uint8, offset=1)

    builder = builder_of(schema, grid, 0, False)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda i: builder.add(*map(received, calls[i : i + 2])), range(0, 40, 2)))
    assert builder.sort().layers == expected.block.sizes
    assert_identical(builder.finish(dictionaries, sharding), expected)
    with pytest.raises(RuntimeError, match="already sorted"):
        builder.add(received(calls[0]))


def test_a_cut_off_chunk_is_refused():
    schema, grid = schema_of("integer", "text"), Grid((1, 1), 0)
    chunk = split([batch_of([1, 2], ["a", "b" * 300], values=[1, 1])], schema, grid)[0]
    for length in range(len(chunk)):
        with pytest.raises(ValueError, match="chunk"):
            builder_of(schema, grid, 0, False).add(chunk[:length])


@pytest.mark.parametrize(("together", "most_bytes"), [(1, 8.01), (50, 4.1)])
def test_the_weekly_tensor_travels_in_few_bytes_a_row_to_even_blocks(together, most_bytes):
    rng = np.random.default_rng(4)
    rows = 400_000 * (1 if together == 1 else 10)
    riders = rng.integers(0, 40_000_000, rows // together).repeat(together)
    columns = [rng.integers(0, size, rows) for size in (12_000, 168, 9)]
    batch = batch_of(riders, *columns, values=rng.integers(1, 9, rows))
    chunks = split([batch], schema_of(*["integer"] * 4), Grid((32, 1, 1, 1), 0)).values()
    assert sum(chunk.nbytes for chunk in chunks) < most_bytes * rows
    assert max(map(len, chunks)) < 1.05 * sum(map(len, chunks)) / 32


def test_a_diagonal_spreads_over_the_whole_grid():
    batch = batch_of(range(5000), range(5000), values=np.ones(5000))
    assert len(split([batch], schema_of("integer", "integer"), Grid((8, 8), 0))) == 64


@pytest.mark.parametrize("squeeze", [False, True])
def test_ids_come_back_as_they_were_written_in_any_alphabet_and_length(squeeze):
    rng = np.random.default_rng(5)
    alphabets = ["0", "09", "0123456789ABCDEF", "0123456789abcdef", "0aA", "/:@G`g0", "0\0", "é\x7f0"]
    ids = [
        "".join(rng.choice(np.array([*letters], object), length))
        for letters in alphabets
        for length in range(90)
    ]
    calls = [[batch_of(ids, np.arange(len(ids)), values=np.ones(len(ids)))]]
    check([[]] * (not squeeze) + calls, schema_of("text", "integer"), Grid((3, 1), 0))
