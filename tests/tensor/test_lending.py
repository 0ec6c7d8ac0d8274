"""Chunks that go through shared memory arrive as they were made, or else through the sockets."""

import asyncio
import os
import subprocess
import sys

import numpy as np
import pytest
from msgspec.structs import astuple, replace

from elastic_cp.cluster.processes.own_memory import resident_bytes
from elastic_cp.protocol.load import shared_chunks
from elastic_cp.protocol.load.messages import Parcel
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.scatter.arenas import Arena
from elastic_cp.tensor.scatter.chunks import split
from elastic_cp.tensor.scatter.placed import Placed
from elastic_cp.tensor.scatter.row_format import RowFormat
from tests.tensor.samples import batch_of, schema_of

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="only Linux has files in memory")
ROWS = shared_chunks.FEWEST_LENT_ROWS


class Blocks:
    """A Post whose receivers see the lender's process, or another under its number."""

    def __init__(self, pid):
        self.pid, self.chunks = pid, []

    async def send(self, parcels):
        for parcel in parcels:
            await asyncio.sleep(0)
            self.chunks.append(
                shared_chunks.chunk_of(
                    replace(parcel, loan=parcel.loan and replace(parcel.loan, pid=self.pid))
                )
            )


def parcel_in(arena, byte):
    (chunk := arena.take(100) if arena else np.empty(100, np.uint8))[:] = byte
    return Parcel(0, (), chunk)


@pytest.mark.parametrize("expected_rows", [0, 9000, 10**9])
@pytest.mark.parametrize("size", [1, 40_000, 10**8])
def test_chunks_are_the_same_wherever_they_grow(expected_rows, size):
    rng, arena = np.random.default_rng(0), Arena(size, 5)
    batches = [
        Placed(batch_of(*rng.integers(0, 10**6, (2, n)), values=np.ones(n))) for n in (1, 5000, 30, 4000)
    ]
    form = RowFormat.for_rows(schema_of("integer", "integer"), Grid((5, 1), 0), 1, 9031)
    apart = [split([batch], form) for batch in batches]
    chunks = split(batches, form, expected_rows=expected_rows, arena=arena)
    assert len(chunks) == 5
    for block, chunk in chunks.items():
        sent = loan.copy() if (loan := arena.lend(chunk)) else chunk
        assert bytes(sent) == b"".join(own[block].data for own in apart if block in own)


def test_another_process_copies_a_chunk():
    loan = (arena := Arena(4096, 1)).lend(parcel_in(arena, 7).chunk)
    code = f"from elastic_cp.tensor.scatter.arenas import Loan; print(Loan{astuple(loan)}.copy().sum())"
    assert subprocess.check_output([sys.executable, "-c", code]) == b"700\n"


def test_a_later_arena_with_the_same_descriptor_is_not_read():
    loan = (arena := Arena(4096, 1)).lend(parcel_in(arena, 7).chunk)
    later = (arena := Arena(4096, 1)).lend(parcel_in(arena, 8).chunk)
    with pytest.raises(FileNotFoundError):
        replace(loan, descriptor=later.descriptor).copy()


@pytest.mark.parametrize("is_seen", [True, False])
def test_an_arena_serves_again_only_if_its_chunks_were_copied(is_seen):
    async def send_three():
        for byte in range(3):
            arenas.append(arena := lender.arena(ROWS, 4096, 1))
            await lender.send(blocks, [parcel_in(arena, byte)], arena)

    lender, blocks, arenas = shared_chunks.Lender(), Blocks(os.getpid() if is_seen else 0), []
    asyncio.run(send_three())
    assert [set(chunk) for chunk in blocks.chunks] == [{0}, {1}, {2}]
    assert arenas[1:] == [arenas[0] if is_seen else None] * 2


def test_an_arena_whose_sending_was_cancelled_is_not_written_again():
    async def cancel():
        arena = (lender := shared_chunks.Lender()).arena(ROWS, 4096, 1)
        sending = asyncio.create_task(lender.send(Blocks(os.getpid()), [parcel_in(arena, 1)], arena))
        await asyncio.sleep(0)
        sending.cancel()
        await asyncio.wait([sending])
        assert lender.arena(ROWS, 4096, 1) is not arena

    asyncio.run(cancel())


def test_an_arena_counts_as_the_nodes_memory():
    arena, before = Arena(2 * (size := 64 << 20), 1), resident_bytes()
    arena.take(size)[:] = 1
    assert resident_bytes() - before > size / 2
