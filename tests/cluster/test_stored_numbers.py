"""A NumPy number passes for a float with the type checker, and keeps its type within one process."""

import msgspec
import numpy as np
import pytest

from elastic_cp.model.control.controller import Controller, Memory
from elastic_cp.model.exchange import Score
from elastic_cp.model.problem import Settings
from elastic_cp.protocol.core import codec, registry
from tests.model.inprocess import Job, Partitioned


@pytest.mark.parametrize("encode", [registry.encode, codec.dumps])
@pytest.mark.parametrize("kind", [np.float64, np.float32])
def test_it_is_stored_as_the_plain_number(encode, kind):
    assert encode(Score(kind(1.5), kind(0.25))) == encode(Score(1.5, 0.25))


def test_so_it_is_in_what_outlives_an_epoch():
    tensor = Partitioned(np.indices((2, 2, 2)).reshape(3, -1).T, np.arange(1.0, 9), (2, 2, 2), (1, 1, 1))
    controller = Controller(Job(tensor, Settings(rank=1)).problem, None, 0)
    controller._memory.passes = np.float64(2.5)
    assert msgspec.msgpack.decode(controller.memory(), type=Memory).passes == 2.5
