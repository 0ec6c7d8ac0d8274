"""A node leaves room for the copies that a list of outages by card takes."""

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp.model.block import Block
from elastic_cp.model.null_model import with_null_model
from elastic_cp.model.problem import Problem, Settings, Totals
from elastic_cp.model.solvers.exposure import observed_shares
from elastic_cp.protocol.epochs import memory_budget
from elastic_cp.tensor.layout.grid import Grid
from tests.tensor.test_long_keys import peak_bytes

SHAPE, RANK = (100_000, 20, 3), 32


@pytest.mark.parametrize(("cards", "stations"), [(100, 1), (50_000, 1), (10_000, 20), (100_000, 2)])
def test_the_estimate_covers_the_observed_shares(cards, stations):
    cells = np.indices((cards, stations), np.uint32).reshape(2, -1).T.copy()
    mask = with_null_model((0, 1), cells, np.full(len(cells), 0.5, np.float32), list(map(np.ones, SHAPE[:2])))
    block = Block(SHAPE, 0, np.arange(SHAPE[0] + 1), np.zeros((SHAPE[0], 2), np.uint16), np.ones(SHAPE[0]))
    totals, grid = Totals(SHAPE[0], 1.0, 1.0, 1.0, 1.0), Grid((1, 1, 1), 0)
    problem = Problem(
        settings=Settings(rank=RANK), shape=SHAPE, grid=grid.counts, slice_mode=0, totals=totals
    )
    plain, masked = (
        memory_budget._memory(own, {}, grid, problem) for own in (block, replace(block, mask=mask))
    )
    factors = [np.ones((size, RANK), np.float32) for size in SHAPE]
    assert peak_bytes(lambda: observed_shares(mask, factors, [0, 1, 2])) < masked.fitting - plain.fitting
