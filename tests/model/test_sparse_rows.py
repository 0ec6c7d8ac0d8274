"""Rows without their zeros, as versions store them and exports read them."""

import numpy as np
import pytest

from elastic_cp.model.sparse_rows import without_zeros
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.train.owner import Shard, StoredShard
from elastic_cp.tensor import factor_files
from elastic_cp.tensor.labelling.labels import Labels

RANKS = [1, 3, 31, 32, 33, 100, 256]


def mostly_zeros(rank, count=300):
    random = np.random.default_rng(rank)
    return random.random((count, rank), np.float32) * (random.random((count, rank)) < 0.2)


@pytest.mark.parametrize("rank", RANKS)
def test_a_stored_shard_is_read_back_bit_for_bit(rank):
    rows = {0: mostly_zeros(rank), 1: np.ones((4, rank), np.float32), 2: np.ones((0, rank), np.float32)}
    rows[0][:4, -1] = -0.0, np.nan, np.inf, 1e-45
    stored = StoredShard.of(Shard(rows, {3: 7}))
    back = stored_format.unpack(stored_format.pack(stored), Shard)
    assert list(stored.sparse) == [0] and back.sequences == {3: 7}
    for mode, own in rows.items():
        assert (back.rows[mode].shape, back.rows[mode].tobytes()) == (own.shape, own.tobytes())


@pytest.mark.parametrize("rank", RANKS)
def test_the_norms_are_those_of_the_dense_rows(rank):
    rows = {0: mostly_zeros(rank)}
    assert StoredShard.of(Shard(rows, {})).norms()[0] == pytest.approx(
        StoredShard(rows, {}).norms()[0], 1e-12
    )


@pytest.mark.parametrize("rank", RANKS)
def test_known_keys_keep_their_shares_and_others_start_even(rank):
    random, rows = np.random.default_rng(rank), mostly_zeros(rank)
    keys = np.sort(random.integers(2**64, size=400, dtype=np.uint64))
    known, wanted = (np.sort(random.permutation(keys)[:count]) for count in (300, 250))
    totals, places = random.integers(0, 90, 250), random.permutation(rank)
    found = without_zeros(rows).continued(known, wanted, totals, places)
    by_key = dict(zip(known.tolist(), rows, strict=True))
    for key, total, row in zip(wanted.tolist(), totals, found, strict=True):
        earlier = by_key.get(key, np.zeros(rank))
        shares = 0.99 * earlier / earlier.sum() + 0.01 / rank if earlier.any() else np.full(rank, 1 / rank)
        assert row[places] == pytest.approx(total * shares, rel=1e-5)


@pytest.mark.parametrize("regroup", [False, True])
@pytest.mark.parametrize("rank", RANKS)
def test_the_exported_file_is_that_of_the_dense_rows(rank, regroup, monkeypatch):
    monkeypatch.setattr(factor_files, "GROUP_ROWS", 128)
    random, rows = np.random.default_rng(0), mostly_zeros(rank)
    labels, scales, order = (
        Labels(random.permutation(300)),
        random.random(rank),
        tuple(random.permutation(rank)),
    )
    dense, sparse = (
        factor_files.render(labels, "int64", each, scales, order, regroup)
        for each in (rows, without_zeros(rows))
    )
    assert sparse == dense


def test_rows_that_are_over_half_full_stay_dense():
    rows = np.zeros((10, 4), np.float32)
    rows[5:] = 1
    assert without_zeros(rows) is not None
    rows[0, 0] = 1
    assert without_zeros(rows) is None
