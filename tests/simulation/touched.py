"""Worlds in which a block holds only the rows that it touches.

The input has the usual labels, but most stations and one fare belong to a few riders. An exchange counts only
in the rows that its block's entries touch, and the checker expects it in exactly those.
"""

import functools
import tempfile

from elastic_cp.model.training import touched_rows
from tests.simulation import inputs
from tests.simulation.checkers import center
from tests.simulation.checkers.tensors import Tensor


def _row(rider, station, fare, count):
    number, stop = rider // 7, int(station.split()[1])
    stop = 2 + number // 2 if number < 12 and stop > 2 else stop % 2
    return rider, f"stop {stop}", fare if number % 8 == 0 else fare % 2, count


ROWS = [_row(*row) for row in inputs.ROWS]
TENSOR = Tensor(ROWS)
assert TENSOR.labels == center.LABELS


@functools.cache
def _folder():
    return inputs.written(tempfile.mkdtemp(dir=inputs.top()), ROWS)


def thinning(world):
    world.limits += [
        (inputs, "ROWS", ROWS),
        (inputs, "ENTRIES", dict(TENSOR.entries)),
        (inputs, "folder", _folder),
        (center, "OF_FILES", TENSOR),
        (touched_rows, "LEAST_FLOATS", 0),
        (touched_rows, "is_sparse", lambda *_: True),
    ]
    return world
