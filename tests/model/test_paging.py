"""Paged arrays give what plain ones do, and so do the kernel and the replicas on them."""

import errno
import gc

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp.model.block import Block
from elastic_cp.model.exchange import Plan
from elastic_cp.model.kernel import Inner
from elastic_cp.model.losses import loss_of
from elastic_cp.model.paged_kernel import kernel_for
from elastic_cp.model.paging.paged import Appender, Paged, flushed, is_lost, is_paged, joined, paged, part
from elastic_cp.model.paging.pool import SpillError
from elastic_cp.model.problem import Problem, Settings, Totals
from elastic_cp.model.scoring.baseline import baseline
from elastic_cp.model.training.center import initial_rows
from elastic_cp.model.training.replica import make_replica
from elastic_cp.model.training.slice_rows import margins_of
from tests.simulation.spills import SpillDisk, small_pool


def random_block(random, slices=300):
    """With empty slices, also at both ends, and one that is longer than a page."""
    dense = random.poisson(random.gamma(0.5, 0.1, (slices, 1, 1)), (slices, 30, 20)).astype(np.uint8)
    dense[random.integers(slices)] = 1
    dense[: random.integers(3)] = dense[slices - random.integers(60) :] = 0
    own, *others = dense.nonzero()
    starts = np.searchsorted(own, np.arange(slices + 1))
    return Block(dense.shape, 0, starts, np.column_stack(others).astype(np.uint16), dense[dense > 0])


def in_pages(pool, block):
    return replace(block, indices=paged(pool, block.indices), values=paged(pool, block.values))


@pytest.mark.parametrize("seed", range(20))
def test_any_reads_and_writes_agree_with_numpy_and_leave_copies_alone(seed):
    random = np.random.default_rng(seed)
    plain = random.integers(0, 9, (random.choice([0, 1, 50, 400]), 3)).astype(np.float32)
    pool = small_pool(20_000, room=random.choice([0, 1000, 10**6]))
    array, earlier = paged(pool, plain), []
    for _ in range(30):
        first, end = sorted(random.integers(0, len(plain) + 1, 2))
        earlier.append((plain.copy(), array.copy()))
        plain[first:end] = array[first:end] = random.integers(0, 9, (end - first, 3))
        if random.random() < 0.3:
            plain += [1, 2, 3]
            array += [1, 2, 3]
        if random.random() < 0.3:
            array = joined([part(array, 0, first), plain[first:end], part(array, end, len(plain))])
        rows = random.integers(0, len(plain), 20) if len(plain) else np.zeros(0, int)
        assert np.array_equal(array[first // 2 : end, 1], plain[first // 2 : end, 1])
        assert np.array_equal(array[rows], plain[rows])
        assert np.array_equal(array.sum(axis=0), plain.sum(axis=0))
        assert array.max(initial=0) == plain.max(initial=0) and pool.held <= pool.room
    assert all(np.array_equal(*pair) for pair in earlier)


def test_narrow_pages_are_read_in_the_widest_type():
    narrow, wide = np.array([1, 255], np.uint8), np.array([0.5], np.float32)
    array = Appender(small_pool(), narrow).append(narrow).append(wide).finish()
    assert array[:2].dtype == np.float32 and array[:].tolist() == [1, 255, 0.5]


def test_pages_stay_in_memory_until_a_disk_takes_them_and_files_go_with_their_pages():
    disk = SpillDisk(refusal=lambda: errno.ENOSPC)
    array = paged(pool := small_pool(room=10**6, disk=disk), plain := np.arange(5000))
    pool.room = 1000
    with pytest.raises(SpillError, match="No space left"):
        pool.make_room()
    assert np.array_equal(array, plain)
    disk.refusal = lambda: 0
    pool.make_room()
    assert 0 < pool.held <= 1000 and disk.files and np.array_equal(array, plain)
    del array
    gc.collect()
    assert pool.held == 0 and not disk.files


def test_any_changed_byte_is_noticed():
    array = paged(small_pool(disk=(disk := SpillDisk())), np.arange(300))
    (file,) = disk.files
    for at in range(0, len(file.data), 37):
        file.data[at] ^= 4
        with pytest.raises(SpillError, match="other bytes"):
            np.asarray(array)
        file.data[at] ^= 4
    assert is_lost(array)


@pytest.mark.parametrize("seed", range(10))
def test_the_kernel_visits_the_same_slices_with_the_same_results(seed):
    random, pool, found = np.random.default_rng(seed), small_pool(), []
    block = random_block(random)
    own, *shared = (random.random((size, 5), np.float32) for size in block.sizes)
    steps = random.integers(1, len(block.values), 6).tolist()
    for each, rows in ((block, own.copy()), (in_pages(pool, block), paged(pool, own))):
        kernel = kernel_for(each, 5)
        kernel.set_slices(rows, np.ones(5), rows)
        kernel.set_inner(Inner(3))
        kernel.start(shared, [np.ones(5)] * 2)
        kernel.set_steps(batch=1000, memory=0.5)
        visited = [(kernel.advance(entries), kernel.cursor) for entries in steps]
        counts, losses = [counts.copy() for counts in kernel.finish().counts], kernel.progress_estimate(200)
        found.append([visited, *counts, losses, np.asarray(rows), kernel.log_likelihood(rows, shared, 1e-9)])
    for plain, other in zip(*found, strict=True):
        np.testing.assert_allclose(other, plain, rtol=1e-12)


@pytest.mark.parametrize(
    "loss", ["poisson", "assign", "gaussian", "huber", "poisson-log", "negative-binomial", "beta"]
)
def test_a_replica_proposes_and_scores_the_same_without_reading_any_array_whole(loss, monkeypatch):
    block, pool, found = random_block(np.random.default_rng(0)), small_pool(), []
    x, margins = block.values.astype(float), margins_of(block)
    problem = Problem(
        settings=Settings(rank=4, loss=loss.replace("assign", "poisson")),
        shape=block.sizes,
        grid=(1, 1, 1),
        slice_mode=0,
        totals=Totals(len(x), x.sum(), x.sum(), x @ x, x.max()),
        assigning=loss == "assign",
    )
    factors = [
        initial_rows(replace(problem, assigning=False), mode, own, np.arange(len(own), dtype=np.uint64), None)
        for mode, own in enumerate(margins)
    ]
    rows = paged(pool, factors[0])
    monkeypatch.setattr(Paged, "__array__", lambda *_, **__: pytest.fail("an array was read whole"))
    for each, own in ((block, factors[0]), (in_pages(pool, block), rows)):
        replica, numbers = make_replica(problem, 0, each, margins), [baseline(problem, 0, each, margins).null]
        for plan in (Plan(refit=True), Plan(anew=True), Plan(anew=True), Plan(refit=True, final=True)):
            proposals, _ = replica.train(plan, [own, *factors[1:]], lambda: False)
            assert is_paged(proposals[0].rows) == is_paged(own)
            own = flushed(proposals[0].rows)
            numbers += [proposal.rows[:] for proposal in proposals if proposal]
        if is_paged(own) and not loss_of(problem).closed_form:
            monkeypatch.undo()  # A sample of the absent cells is guided by all the rows.
        found.append([*numbers, replica.score([own, *factors[1:]]).loss])
    for plain, other in zip(*found, strict=True):
        np.testing.assert_allclose(other, plain, rtol=1e-4, atol=1e-6 * np.abs(plain).max())
