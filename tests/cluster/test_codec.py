import contextlib
import random

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis.extra import numpy as arrays
from hypothesis.strategies import lists, sampled_from
from numpy.typing import NDArray

from elastic_cp.protocol.core import codec


class Parcel(msgspec.Struct):
    name: str
    rows: list[np.ndarray]
    extra: NDArray[np.float32] | None = None


ANY_ARRAY = arrays.arrays(
    sampled_from([np.dtype(code) for code in "?bBhHiIlLefd"]),
    arrays.array_shapes(min_dims=0, min_side=0),
)


@settings(derandomize=True, deadline=None, database=None)
@given(lists(ANY_ARRAY, max_size=4), sampled_from([0, 1, 3]))
def test_arrays_come_back_equal_aligned_and_read_only(rows, shift):
    rows = rows + [row.T for row in rows] + [row[::2] for row in rows if row.ndim]
    data = memoryview(bytes(shift) + codec.dumps(Parcel("é", rows)))[shift:]
    for sent, got in zip(rows, codec.loads(data, Parcel).rows, strict=True):
        np.testing.assert_array_equal(got, sent, strict=True)
        assert got.flags.aligned and got.flags.c_contiguous and not got.flags.writeable


def test_bulk_is_not_copied():
    rows = np.arange(1000, dtype=np.float32)
    assert np.shares_memory(np.asarray(codec.buffers(rows)[-1]), rows)
    data = codec.dumps(Parcel("", [], rows))
    assert np.shares_memory(codec.loads(data, Parcel).extra, np.frombuffer(data, np.uint8))


@pytest.mark.parametrize(
    ("array", "stored_bytes"),
    [
        (np.arange(5000) * 16, 24),
        (2**63 - 1 - np.arange(5000) * 2**62, 24),
        (np.r_[:4999, 7], 40_000),
        (np.arange(5000.0) % 256, 5000),
        (np.arange(5000.0) * 2**19, 20_000),
        *((np.r_[np.ones(4999), last], 40_000) for last in (0.5, -0.0, -1, 2.0**32, np.nan, np.inf)),
    ],
)
def test_stored_offsets_and_counts_are_compact_and_come_back_to_the_bit(array, stored_bytes):
    parts = codec.buffers(array, compact=True)
    found = codec.loads(data := b"".join(parts), np.ndarray, compact=True)
    assert (len(parts[-1]), found.dtype, found.tobytes()) == (stored_bytes, array.dtype, array.tobytes())
    if stored_bytes < array.nbytes:  # A peer could otherwise have a few bytes fill the memory.
        with pytest.raises(ValueError, match="impossible"):
            codec.loads(data, np.ndarray)


def test_numpy_scalars_become_numbers():
    assert codec.loads(codec.dumps([np.int64(3), np.float32(0.5), np.True_]), list) == [3, 0.5, True]


@pytest.mark.parametrize("value", [np.array(["a"]), np.array([None]), np.zeros(1, ">f4"), object()])
def test_only_numeric_arrays_are_encoded(value):
    with pytest.raises(TypeError):
        codec.dumps(value)


def test_a_wrong_type_is_a_value_error():
    with pytest.raises(ValueError):
        codec.loads(codec.dumps({"name": "", "rows": [[1, 2]]}), Parcel)


def test_garbage_raises_nothing_but_value_error():
    data = codec.dumps(Parcel("x", [np.ones((2, 3)), np.arange(3)]))
    for length in range(len(data)):
        with pytest.raises(ValueError):
            codec.loads(data[:length], Parcel)
    rng = random.Random(0)
    for _ in range(20_000):
        damaged = bytearray(data)
        for _ in range(rng.randint(1, 3)):
            damaged[rng.randrange(64)] = rng.randrange(256)
        with contextlib.suppress(ValueError):
            assert isinstance(codec.loads(bytes(damaged), Parcel), Parcel)
