"""A fine grid over few labels leaves some blocks without any slice."""

import numpy as np

from elastic_cp.model.block import Block
from elastic_cp.model.problem import Problem, Settings, Totals
from elastic_cp.model.search import samples


def test_a_block_without_slices_gives_the_search_an_empty_excerpt():
    nnz = 10**9
    problem = Problem(
        settings=Settings(rank=4),
        shape=(300, 10_000, 10_000),
        grid=(128, 1, 1),
        slice_mode=0,
        totals=Totals(nnz=nnz, total=nnz, absolute=nnz, squares=nnz, largest=1),
    )
    block = Block(
        sizes=(0, 10_000, 10_000),
        slice_mode=0,
        starts=np.zeros(1, np.int64),
        indices=np.zeros((0, 2), np.uint16),
        values=np.zeros(0, np.float32),
    )
    margins = [np.full(size, nnz / 10_000) for size in block.sizes]
    cut = samples.training_cuts(problem, False, 0)[0]
    assert len(samples.excerpt(problem, block, margins, cut).block.values) == 0
