"""The collector may run a finalizer in any thread, under any lock that the thread holds."""

import contextvars
import gc

import pytest

from elastic_cp import libraries
from elastic_cp.model.paging.pool import Pool
from elastic_cp.tensor.blocks.tile_opener import KeyOpener
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.tiles.lanes import Lanes
from tests.tensor.samples import schema_of
from tests.tensor.test_blocks import form_of


@pytest.mark.parametrize(
    ("make", "freeing"), [(Lanes, "lanes_close"), (lambda form: KeyOpener(form, Pool()), "open_end")]
)
def test_collected_native_memory_is_freed_without_giving_way(monkeypatch, make, freeing):
    library, events = libraries.load("tensor", "blocks"), []
    free = getattr(library, freeing)
    gc.collect()
    monkeypatch.setattr(library, freeing, lambda pointer: events.append("freed") or free(pointer))

    def collect():
        cycle = [make(form_of(schema_of("integer", "text"), Grid((1, 1), 0)))]
        cycle.append(cycle)
        libraries.before_each_call.set(lambda: events.append("gave way"))
        del cycle
        gc.collect()

    contextvars.copy_context().run(collect)
    assert events == ["freed"]
