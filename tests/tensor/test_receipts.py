"""Receipts, against sets of rows, over seeded histories of interrupted and repeated deliveries."""

import random
from collections import Counter

import pytest

from elastic_cp.tensor.scatter.receipts import Receipts, Stretch, Unsent, owed


def stretches_from(draw, piece, start, length):
    """The rest of a piece, cut at random."""
    while (stop := draw.randint(start, length)) < length:
        if stop > start:
            yield Stretch(piece, start, stop)
        start = stop
    yield Stretch(piece, start, length, Unsent(dropped=piece))


@pytest.mark.parametrize("seed", range(40))
def test_every_block_gets_every_row_once_however_often_the_load_is_cut_short(seed):
    draw = random.Random(seed)
    lengths = [draw.choice((0, 1, 5, 20)) for _ in range(draw.randint(1, 19))]
    receipts = {block: Receipts.none(len(lengths)) for block in draw.sample(range(9), draw.randint(1, 5))}
    got = {block: Counter() for block in receipts}
    for epoch in range(6):
        for piece, start, blocks in list(owed(len(lengths), receipts)):
            for stretch in stretches_from(draw, piece, start, lengths[piece]):
                blocks = [block for block in blocks if epoch == 5 or draw.random() < 0.7]
                for block in blocks * draw.randint(1, 2):
                    if receipts[block].enter([stretch]):
                        got[block].update((piece, row) for row in range(stretch.start, stretch.stop))
        if epoch < 4:
            lost = draw.choice(list(receipts))
            receipts[lost], got[lost] = Receipts.none(len(lengths)), Counter()
    rows = Counter((piece, row) for piece, length in enumerate(lengths) for row in range(length))
    assert not list(owed(len(lengths), receipts))
    for block, each in receipts.items():
        assert got[block] == rows and each.are_complete()
        assert (each.rows, each.unsent.dropped) == (len(rows), sum(range(len(lengths))))


@pytest.mark.parametrize(
    "chunk",
    [
        [Stretch(0, 6, 9)],
        [Stretch(0, 3, 9)],
        [Stretch(0, 5, 4, Unsent())],
        [Stretch(1, 0, 2), Stretch(0, 0, 5)],
    ],
    ids=["gap", "overlap", "shorter", "half-known"],
)
def test_a_chunk_that_does_not_follow_the_last_is_refused_whole(chunk):
    receipts = Receipts.none(2)
    receipts.enter([Stretch(0, 0, 5)])
    before = receipts.copy()
    with pytest.raises(ValueError, match="overlaps"):
        receipts.enter(chunk)
    assert receipts == before
