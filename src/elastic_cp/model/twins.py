"""Estimates what splitting each component would gain, by trying every split at once on one block.

Each component is cut at random into twins, and this model of twice the rank is trained briefly. Twins that
found two patterns would cost much to merge again, and twins that stayed alike next to nothing.
"""

from collections.abc import Callable, Sequence

import numpy as np

from elastic_cp.model import reseed
from elastic_cp.model.block import Array, Block
from elastic_cp.model.kernel import Inner, Kernel, column_sums

MOST_RANK = 128
"""Half of the kernel's."""
PASSES = 2
BATCHES_A_PASS = 50
BATCH_ENTRIES_PER_ROW = 2
ENTRIES_PER_PARAMETER = 4
"""For each entry of the shared rows. More tell little more, and every other block waits meanwhile."""
LEAST_ENTRIES = 100_000
INNER = Inner(8, 0.05, floor=1000)


def split_gains(
    block: Block, shared: Sequence[Array], mass: Array, unit: float, stopped: Callable[[], bool]
) -> Array:
    """Falls in the loss for each count. `mass` is each component's count in the block."""
    rank, rows = len(mass), sum(map(len, shared))
    wanted = min(max(LEAST_ENTRIES, ENTRIES_PER_PARAMETER * rows * rank), len(block.values))
    slices = int(np.searchsorted(block.starts, wanted))
    entries = int(block.starts[slices])

    random = np.random.default_rng(0)
    twins, scales = [], []
    for factor in shared:
        cut = np.asarray(random.uniform(*reseed.CUT, size=factor.shape), np.float32)
        twins.append(np.hstack([factor * cut, factor * (1 - cut)]))
        scales.append(np.tile(mass * (entries / len(block.values)) / (column_sums(factor) + 1e-30), 2))
    own = np.ones((slices, 2 * rank), np.float32)
    kernel = Kernel(block, 2 * rank, unit)
    kernel.set_slices(own, np.full(2 * rank, unit), own)
    kernel.set_inner(INNER)
    kernel.start(twins, scales)
    batch = min(entries, max(entries // BATCHES_A_PASS, BATCH_ENTRIES_PER_ROW * rows))
    kernel.set_steps(batch=batch, memory=0.1, span=0.5, pull=0.0, anchor=1.0)
    done = 0
    while done < PASSES * entries and not (done and stopped()):
        done += kernel.advance(batch)

    counts = [own, *kernel.finish()[0]]
    first = np.arange(rank)
    columns = [reseed.columns_of(factor) for factor in counts]
    return reseed.merge_costs(columns, reseed.columns_of(column_sums(own)), first, first + rank)
