"""What a node keeps in memory when it joins ranges."""

import asyncio
import weakref
from unittest import mock

import numpy as np

from elastic_cp.model.block import Block
from elastic_cp.protocol.assignment import range_transfer
from elastic_cp.protocol.assignment.messages import HeldRange, Sources
from elastic_cp.protocol.epochs.session import HeldBlock
from elastic_cp.tensor.layout.ranges import Range


def whole(number):
    block = Block((10, 1), 0, np.arange(11), np.zeros((10, 1), np.uint16), np.full(10, number, np.uint8))
    return HeldBlock(block, [np.ones(10), np.ones(1)], [[], []], (Range(number, 0, 10),))


def test_only_its_largest_piece_keeps_a_whole_block():
    blocks, session = list(map(whole, range(3))), mock.Mock()
    session.holdings, session.threads.quick = lambda: blocks, asyncio.to_thread
    session.peers.press = lambda _, request: range_transfer.get_range(session, request)
    entries = [weakref.ref(each.block.indices) for each in blocks]
    ranges = Range(0, 9, 10), Range(1, 0, 8), Range(2, 3, 5)
    sources = Sources(tuple(HeldRange(each, session.host.me.address, False) for each in ranges), 0)
    joined = asyncio.run(range_transfer.gathered(session, sources, keeps=True))
    blocks.clear()
    assert joined.block.values.tolist() == [0, *[1] * 8, 2, 2]
    assert [each() is not None for each in entries] == [False, True, False]
