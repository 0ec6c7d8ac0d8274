"""The native Poisson kernel against plain NumPy, with every instruction set that this processor has."""

import numpy as np
import pytest

from elastic_cp.model.block import Block
from elastic_cp.model.kernel import Inner, Kernel, column_sums, entropies, has_long_runs, mixed, most_lanes

every_isa = pytest.mark.parametrize("lanes", [lanes for lanes in (4, 8, 16) if lanes <= most_lanes()])


def random_case(sizes, lengths, rank, index_type=np.uint16, value_type=np.uint8):
    random = np.random.default_rng(rank)
    starts = np.cumsum([0, *lengths])
    indices = random.integers(0, sizes, (starts[-1], len(sizes))).astype(index_type)
    values = random.integers(1, 9, starts[-1]).astype(value_type)
    own, *shared = (
        random.uniform(0.1, 1, (size, rank)).astype(np.float32) for size in (len(lengths), *sizes)
    )
    return Block((len(lengths), *sizes), 0, starts, indices, values), own, shared


def slice_of_each_entry(block):
    return np.repeat(np.arange(block.sizes[0]), np.diff(block.starts))


def expected_counts(block, own, shared):
    """One step of EM, for every mode."""
    places = [slice_of_each_entry(block), *block.indices.T]
    factors = [own.astype(np.float64), *(rows / rows.sum(axis=0, dtype=np.float64) for rows in shared)]
    parts = np.prod([rows[place] for rows, place in zip(factors, places, strict=True)], axis=0)
    parts *= (block.values / parts.sum(axis=1))[:, None]
    counts = [np.zeros_like(rows) for rows in factors]
    for rows, place in zip(counts, places, strict=True):
        np.add.at(rows, place, parts)
    return counts


def started(block, own, shared, lanes, inner, batch, ridge=0.0, threads=1):
    rank = own.shape[1]
    kernel, counts = Kernel(block, rank, lanes=lanes, threads=threads), np.full_like(own, np.nan)
    kernel.set_slices(own, np.ones(rank), counts)
    kernel.set_inner(inner, ridge)
    kernel.start(shared, [100 / column_sums(rows) for rows in shared])
    kernel.set_steps(batch=batch, memory=0.5, anchor=2.0)
    return kernel, counts


@every_isa
@pytest.mark.parametrize(
    ("sizes", "rank", "index_type", "value_type"),
    [
        ((30,), 1, np.uint16, np.uint8),
        ((30, 7), 5, np.uint32, np.uint16),
        ((30, 7, 3), 16, np.uint16, np.float32),
        ((30, 7, 3), 32, np.uint16, np.uint8),
        ((30, 7, 3), 41, np.uint32, np.float64),
        ((70_000, 2), 3, np.uint32, np.uint8),
        ((5, 4, 3, 2), 64, np.uint16, np.uint8),
        ((3,) * 7, 128, np.uint16, np.uint8),
        ((30, 7), 48, np.uint16, np.uint8),
        ((30, 7), 320, np.uint16, np.uint8),
    ],
)
def test_a_whole_pass_is_one_step_of_em(lanes, sizes, rank, index_type, value_type):
    # The longest slice does not fit the kernel's buffer at the higher ranks.
    lengths = [0, 1, 15, 16, 0, 17, 2500, 75, 0, 0]
    block, own, shared = random_case(sizes, lengths, rank, index_type, value_type)
    kernel, counts = started(block, own, shared, lanes, Inner(1), batch=sum(lengths))
    assert kernel.advance(sum(lengths)) == sum(lengths)
    for got, expected in zip([counts, *kernel.finish()[0]], expected_counts(block, own, shared), strict=True):
        np.testing.assert_allclose(got, expected, rtol=1e-4)


@every_isa
@pytest.mark.parametrize("rank", [5, 32, 100])
def test_a_pass_over_long_runs_is_the_same_step(lanes, rank):
    lengths = [0, 1, 15, 16, 0, 17, 2500, 75, 0]
    block, own, shared = random_case((30, 7, 3), lengths, rank)
    assert not has_long_runs(block)
    # Runs cross slices and the buffer's pieces, and end in either mode.
    places = np.arange(sum(lengths))
    block.indices[:, 0], block.indices[:, 2] = block.indices[places // 23, 0], block.indices[places // 37, 2]
    assert has_long_runs(block)
    kernel, counts = started(block, own, shared, lanes, Inner(1), batch=sum(lengths))
    kernel.advance(sum(lengths))
    for got, expected in zip([counts, *kernel.finish()[0]], expected_counts(block, own, shared), strict=True):
        np.testing.assert_allclose(got, expected, rtol=1e-4)


@every_isa
@pytest.mark.parametrize(
    ("sizes", "rank"),
    [((30, 7, 3), 32), ((7, 3, 30), 5), ((7, 30), 16), ((5, 30, 3, 2), 41), ((30, 7, 3), 100), ((9, 2), 320)],
)
def test_a_coarse_pass_is_that_step_but_for_its_rounding(lanes, sizes, rank):
    lengths = [0, 1, 15, 16, 0, 17, 2500, *[75] * 20, 3, 0]
    block, own, shared = random_case(sizes, lengths, rank)
    kernel, counts = started(block, own, shared, lanes, Inner(1), batch=sum(lengths))
    kernel.set_coarse(True)
    assert sum(map(kernel.advance, [2999, 75, 978])) == sum(lengths)  # The second is too short for tables.
    found, exact = [counts, *kernel.finish()[0]], expected_counts(block, own, shared)
    assert np.allclose(counts, exact[0], rtol=1e-4, atol=0) == (rank <= lanes)
    for got, expected in zip(found, exact, strict=True):
        np.testing.assert_allclose(got, expected, rtol=0.012)
        np.testing.assert_allclose(got.sum(axis=1), expected.sum(axis=1), rtol=1e-5)


def test_a_coarse_pass_loses_no_count_of_a_very_long_slice():
    block, own, shared = random_case((30, 7, 3), [600_000, 40], 16)
    kernel, _ = started(block, own, shared, most_lanes(), Inner(1), batch=1)
    kernel.set_coarse(True)
    for got, places in zip(kernel.count(lambda: kernel.advance(600_040)), block.indices.T, strict=True):
        np.testing.assert_allclose(got.sum(axis=1), np.bincount(places, block.values), rtol=1e-4)


def distinct_case(rank, lengths):
    """Slice i has the first 1 + i % 10 of some components, with one count of the last of them."""
    random, sizes = np.random.default_rng(rank), (400, 24, 5)
    shared = [random.dirichlet([0.05] * size, rank).T.astype(np.float32) + 1e-7 for size in sizes]
    components = []
    for number, length in enumerate(lengths):
        *usual, rare = random.permutation(rank)[: 2 + number % 10]
        components += [*random.choice(usual, max(length - 1, 0)), rare][:length]
    draws = random.random((len(sizes), len(components), 1))
    indices = [
        (rows.cumsum(axis=0).T[components] < each).sum(axis=1)
        for rows, each in zip(shared, draws, strict=True)
    ]
    indices = np.minimum(np.transpose(indices), np.array(sizes) - 1).astype(np.uint16, order="C")
    block = Block(
        (len(lengths), *sizes), 0, np.cumsum([0, *lengths]), indices, np.ones(len(indices), np.uint8)
    )
    return block, [rows / rows.sum(axis=0) for rows in shared]


def fitted(block, shared, lanes, *, is_coarse=False):
    own = np.ones((block.sizes[0], rank := shared[0].shape[1]), np.float32)
    kernel = Kernel(block, rank, 1.3, lanes=lanes)
    kernel.set_slices(own, np.ones(rank), own)
    kernel.set_inner(Inner(200, 1e-5, floor=0.01))
    kernel.set_shared(shared)
    kernel.set_coarse(is_coarse)
    kernel.count(lambda: kernel.advance(len(block.values)))
    return kernel, own


@every_isa
@pytest.mark.parametrize("rank", [5, 32, 41])
def test_a_guessed_row_settles_where_an_even_one_does(lanes, rank):
    block, shared = distinct_case(rank, [0, 1, 2500, *range(60, 100)])
    (kernel, own), (_, guessed) = (fitted(block, shared, lanes, is_coarse=each) for each in (False, True))
    exact = kernel.log_likelihood(own, shared, 1e-10)
    assert kernel.log_likelihood(guessed, shared, 1e-10) == pytest.approx(exact, rel=1e-5)


@every_isa
@pytest.mark.parametrize("rank", [5, 16, 32, 41, 100])
def test_a_narrowed_refit_loses_no_count_and_scores_its_own_rows(lanes, rank):
    block, shared = distinct_case(rank, [0, 1, 15, 1500, 16, 2500, 17, *range(60, 100), 0])
    kernel, own = fitted(block, shared, lanes)
    best, lengths = own.copy(), np.diff(block.starts)
    own *= np.random.default_rng(0).uniform(0.7, 1.3, own.shape)
    kernel.seek(0)
    score = kernel.scored(lambda: kernel.refit(len(block.values), True), shared, 1e-10, narrows=True)
    np.testing.assert_allclose(own.sum(axis=1), lengths, rtol=1e-3)
    assert score == pytest.approx(kernel.log_likelihood(own, shared, 1e-10), rel=1e-6)
    assert score == pytest.approx(kernel.log_likelihood(best, shared, 1e-10), rel=5e-4)


@every_isa
def test_the_second_mini_batch_sees_the_replica_that_the_spring_gives(lanes):
    block, own, shared = random_case((20, 6), [40] * 10, rank=12)
    kernel, _ = started(block, own, shared, lanes, Inner(1), batch=200)
    kernel.advance(400)

    def half(first):
        entries = slice(40 * first, 40 * first + 200)
        return Block((5, 20, 6), 0, block.starts[:6], block.indices[entries], block.values[entries])

    taken, replica = 1 - np.exp(-0.5 / 0.5), []
    for rows, counts in zip(shared, expected_counts(half(0), own[:5], shared)[1:], strict=True):
        prior = 100 * rows / rows.sum(axis=0)
        seen = 2 * counts.sum(axis=0) / 100
        replica.append(prior + taken * (2 * counts - seen * prior) / np.maximum(seen, 1) / (1 + 2.0 / prior))
    halves = expected_counts(half(0), own[:5], shared)[1:], expected_counts(half(5), own[5:], replica)[1:]
    for got, first, second in zip(kernel.finish().counts, *halves, strict=True):
        np.testing.assert_allclose(got, first + second, rtol=1e-4)


@every_isa
def test_an_annealed_replica_is_the_smoothed_average_to_a_power(lanes):
    block, _, shared = random_case((50, 6), [40], rank=21)
    shared = [rows**8 for rows in shared]
    kernel = Kernel(block, 21, lanes=lanes)
    kernel.start_annealing(shared, [0.6, 1.0], [0.1, 0.0])
    for got, rows, power, even in zip(kernel.replica(), shared, [0.6, 1.0], [0.1 / 50, 0.0], strict=True):
        mean = rows.sum(axis=1, keepdims=True) / rows.sum() + even
        expected = mean * ((rows / rows.sum(axis=0) + even) / mean) ** power
        np.testing.assert_allclose(got / got.sum(axis=0), expected / expected.sum(axis=0), 1e-3, 2e-6)


@every_isa
@pytest.mark.parametrize("rank", [1, 7, 32, 100])
def test_the_gauge_gives_each_slices_loss(lanes, rank):
    block, own, shared = random_case((30, 7, 3), [0, 9, 3000, 40], rank)
    kernel, _ = started(block, own, shared, lanes, Inner(0), batch=1)
    model = own[slice_of_each_entry(block)].astype(np.float64)
    for rows, place in zip(shared, block.indices.T, strict=True):
        model *= (rows / rows.sum(axis=0))[place]
    logs = np.bincount(slice_of_each_entry(block), block.values * np.log(model.sum(axis=1)), 4)
    np.testing.assert_allclose(kernel.progress_estimate(4), own.sum(axis=1) - logs, rtol=1e-5)


def test_entropies_of_pairs():
    columns = np.random.default_rng(0).random((3, 48), np.float32) ** 9
    first, second = np.triu_indices(3, 1)
    sums = columns[first].astype(np.float64) + columns[second]
    np.testing.assert_allclose(entropies(columns, first, second), -(sums * np.log(sums)).sum(axis=1), 1e-5)


@every_isa
@pytest.mark.parametrize("ridge", [0.0, 0.05])
def test_inner_steps_reach_the_optimum_of_a_row(lanes, ridge):
    block, own, shared = random_case((20, 6), [60, 30_000, 5], rank=6)
    shared = [rows**6 for rows in shared]
    kernel, fitted = started(block, own, shared, lanes, Inner(2000, 1e-7), batch=1, ridge=ridge)
    kernel.refit(len(block.values), drop_negligible=False)
    counts = expected_counts(block, fitted, shared)[0]
    np.testing.assert_allclose(counts, fitted + 2 * ridge * fitted**2, rtol=1e-3, atol=1e-3)


def test_a_long_mini_batch_loses_no_small_counts():
    block, own, shared = random_case((2,), [3_000_000], rank=2)
    block.values[:] = 1
    kernel, _ = started(block, own, shared, most_lanes(), Inner(1), batch=len(block.values))
    kernel.advance(len(block.values))
    np.testing.assert_allclose(kernel.finish()[0][0], expected_counts(block, own, shared)[1], rtol=2e-3)


@every_isa
@pytest.mark.parametrize("rank", [1, 7, 32, 100])
def test_log_likelihood(lanes, rank):
    block, own, shared = random_case((30, 7, 3), [0, 9, 3000, 40], rank)
    model = own[slice_of_each_entry(block)].astype(np.float64)
    for rows, place in zip(shared, block.indices.T, strict=True):
        model *= rows[place]
    expected = block.values @ np.log(model.sum(axis=1) + 1e-10)
    assert Kernel(block, rank, lanes=lanes).log_likelihood(own, shared, 1e-10) == pytest.approx(
        expected, 1e-7
    )


@every_isa
@pytest.mark.parametrize("sizes", [(30_000, 3), (20_000, 40_000), (50, 9000, 2)])
def test_threads_lose_no_count_and_change_no_result(lanes, sizes):
    block, own, shared = random_case(sizes, [0, 40, 3000, 7] * 100, rank=24)
    block.indices[::3] = 1  # Every thread wants the same row.
    found = []
    for threads in (1, 5):
        kernel, counts = started(block, own, shared, lanes, Inner(3), batch=100_000, threads=threads)
        assert kernel.advance(len(block.values)) == len(block.values)
        ending, losses = kernel.finish(), kernel.progress_estimate(400)
        likelihood = kernel.log_likelihood(own, shared, 1e-10)
        found.append([counts, *ending.counts, *ending.averages, losses, likelihood])
    for alone, together in zip(*found, strict=True):
        np.testing.assert_allclose(together, alone, rtol=1e-3)


@pytest.mark.parametrize("threads", [1, 3])
def test_counting_is_one_step_of_em_whatever_came_before(threads):
    block, own, shared = random_case((9000, 5), [1000] * 500, rank=20)
    kernel, _ = started(block, own, shared, most_lanes(), Inner(1), batch=70_000, threads=threads)
    kernel.advance(len(block.values))
    for _ in range(2):
        kernel.set_shared(shared)
        counts = kernel.count(lambda: kernel.advance(len(block.values)))
        for got, expected in zip(counts, expected_counts(block, own, shared)[1:], strict=True):
            np.testing.assert_allclose(got, expected, rtol=1e-3)


@pytest.mark.parametrize("threads", [1, 3])
def test_mixing_and_summing_rows_of_any_layout(threads):
    random = np.random.default_rng(0)
    padded = random.normal(size=(50_000, 32)).astype(np.float32)[:, :21]
    wide, scales = random.normal(size=(21, 50_000)).T, random.normal(size=21)
    padded[3, 4] = np.nan
    got = mixed((padded, scales), (wide, 2.0), least=0, threads=threads)
    np.testing.assert_allclose(got, np.maximum(padded * scales + 2 * wide, 0), atol=1e-5)
    np.testing.assert_allclose(column_sums(padded, threads), padded.sum(axis=0, dtype=np.float64))


def test_slices_without_entries_are_no_work():
    block, own, shared = random_case((4,), [0, 0, 5], rank=2)
    kernel, counts = started(block, own, shared, 4, Inner(1), batch=1)
    for slices in (2, 0):
        kernel.set_slices(own[:slices], np.ones(2), counts)
        assert kernel.advance(1) == 0


def test_a_refit_leaves_an_open_mini_batch_alone():
    block, own, shared = random_case((4,), [5, 5], rank=2)
    kernel, _ = started(block, own, shared, 4, Inner(1), batch=100)
    kernel.advance(10)
    kernel.set_steps(batch=1, memory=0.5)
    assert kernel.refit(10, drop_negligible=False) == 10
    np.testing.assert_allclose(kernel.finish()[0][0], expected_counts(block, own, shared)[1], rtol=1e-4)


def test_a_small_modes_counts_are_not_rounded_away_beside_a_large_mode():
    random, sizes, entries = np.random.default_rng(0), (40_000, 400_000, 2), 4_000_000
    indices = np.column_stack([random.integers(sizes[1], size=entries), random.random(entries) < 0.05])
    block = Block(
        sizes, 0, np.arange(0, entries + 1, 100), indices.astype(np.uint32), np.ones(entries, np.uint8)
    )
    counting, own = Kernel(block, 2, 1.0), np.full((sizes[0], 2), [30, 70], np.float32)
    counting.set_slices(own, np.ones(2), own)
    counting.set_inner(Inner(1))
    counting.set_shared([np.ones((size, 2), np.float32) for size in sizes[1:]])
    counts = counting.count(lambda: counting.advance(entries))[1]
    np.testing.assert_allclose(counts.sum(axis=1), np.bincount(indices[:, 1]), rtol=0.004)
