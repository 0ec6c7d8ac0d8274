"""Builds one block of more than 2^31 entries, and checks it and the kernels' sums over it.

    python benchmarks/large_block.py

The tests cannot afford this size: it takes about 12 GB and a few minutes. The block is a dense matrix whose
value at (i, j) is 1 + i % 3, so every figure has a closed form.
"""

import time

import numpy as np
import pyarrow as pa

from elastic_cp.model.kernel import Inner, Kernel
from elastic_cp.model.solvers.cells import Cells
from elastic_cp.tensor.blocks.builder import BlockBuilder
from elastic_cp.tensor.labelling.dictionary import merge_offers
from elastic_cp.tensor.layout.grid import Grid, Sharding
from elastic_cp.tensor.scatter.chunks import split
from elastic_cp.tensor.scatter.placed import Placed
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.source import Batch, Mode, Schema

SLICES, COLUMNS, SLICES_A_BATCH = 33_600, 65_536, 32
RANK = 4


def build():
    """The block, and each slice's value."""
    modes = tuple(Mode(name=name, kind="integer", label_type="int64") for name in "ij")
    schema, grid, sharding = Schema(modes=modes, value="x"), Grid((1, 1), 0), Sharding((1, 1), (1, 1))
    builder = BlockBuilder(form := RowFormat.for_rows(schema, grid, 1, SLICES * COLUMNS), 0)
    columns = pa.array(np.tile(np.arange(COLUMNS), SLICES_A_BATCH))
    for first in range(0, SLICES, SLICES_A_BATCH):
        slices = np.arange(first, first + SLICES_A_BATCH)
        values = (1 + slices % 3).astype(np.uint8).repeat(COLUMNS)
        builder.add(split([Placed(Batch([pa.array(slices.repeat(COLUMNS)), columns], values))], form)[0])
    dictionary = merge_offers(schema, grid, sharding, 0, [builder.offers(sharding)[0]])
    built, slice_values = builder.finish({0: dictionary}, sharding), 1 + dictionary.labels[0].values % 3
    assert (built.totals.nnz, built.tally.repeats) == (SLICES * COLUMNS, 0)
    assert built.totals.total == slice_values.sum() * COLUMNS
    assert np.array_equal(dictionary.margins[0], slice_values * COLUMNS)
    return built.block, slice_values


def check_entries(block, slice_values):
    assert np.array_equal(block.starts, np.arange(SLICES + 1) * COLUMNS)
    every_column = np.arange(COLUMNS, dtype=np.uint16)
    by_slice = block.indices.reshape(SLICES, COLUMNS), block.values.reshape(SLICES, COLUMNS), slice_values
    for indices, values, value in zip(*by_slice, strict=True):
        assert np.array_equal(indices, every_column) and (values == value).all()


def check_kernels(block, slice_values):
    shared = [np.full((COLUMNS, RANK), 1 / COLUMNS, np.float32)]
    exact = np.repeat(slice_values[:, None] * (COLUMNS / RANK), RANK, axis=1).astype(np.float32)
    kernel = Kernel(block, RANK)
    expected = COLUMNS * float(slice_values @ np.log(slice_values))
    np.testing.assert_allclose(kernel.log_likelihood(exact, shared, 0.0), expected, rtol=1e-6)

    counts = np.ones_like(exact)
    kernel.set_slices(counts, np.ones(RANK), counts)
    kernel.set_inner(Inner(1))
    kernel.start(shared, [exact.sum(axis=0)])
    kernel.set_steps(batch=len(block.values), memory=1e-3)
    assert kernel.advance(len(block.values)) == len(block.values)
    (proposal,) = kernel.finish().counts
    np.testing.assert_allclose(counts, exact, rtol=1e-3)
    np.testing.assert_allclose(proposal.sum(axis=1), slice_values.sum(), rtol=1e-3)

    last = Cells.of_slices(block, SLICES - 1, SLICES)
    np.testing.assert_allclose(last.predict(exact[-1:], shared), slice_values[-1])


if __name__ == "__main__":
    began = time.monotonic()
    block, slice_values = build()
    print(f"built {len(block.values):,} entries in {time.monotonic() - began:.0f} s", flush=True)
    check_entries(block, slice_values)
    check_kernels(block, slice_values)
    print(f"every entry and sum is right, after {time.monotonic() - began:.0f} s")
