"""Schemas, batches and labels made by hand."""

import numpy as np
import pyarrow as pa

from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import Batch, Mode, Schema


def schema_of(*kinds, declared=None):
    modes = (
        Mode(name=f"mode{m}", kind=kind, label_type="auto", declared=(declared or {}).get(m))
        for m, kind in enumerate(kinds)
    )
    return Schema(modes=tuple(modes), value="value")


def batch_of(*columns, values):
    return Batch([pa.array(column) for column in columns], np.asarray(values))


def colliding_texts():
    """Labels of 16 bytes with one hash: the second word cancels the state that the first word leaves."""
    start = np.uint64(16 * 0xD6E8FEB86659FD93 % 2**64)
    firsts = np.frombuffer(b"".join(b"%08d" % number for number in range(4000)), np.uint64)
    states = Labels((firsts ^ start).view(np.int64)).hashes()
    words = np.column_stack([firsts, states]).view(np.uint8)
    return [row.tobytes().decode() for row in words if row.max() < 128][:4]
