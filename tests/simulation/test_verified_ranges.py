"""The query of `verify` counts every cell once, whichever of its steps a fault strikes."""

from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp.model.problem import EPSILON
from elastic_cp.protocol.core.ports import Unreachable
from elastic_cp.protocol.query import scheduler
from elastic_cp.protocol.query.scheduler import run_query
from elastic_cp.protocol.query.verification import Check, Reading
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.verify.ranges import Model, Rows, range_of
from tests.simulation.scenarios import request
from tests.simulation.stored_datasets import NAME
from tests.simulation.test_dataset_sums import FAULTS, OPTIONS, with_a_dataset


def ones(labels):
    own = sorted(set(labels))
    labels = Labels.from_strings(own) if isinstance(own[0], str) else Labels(np.array(own))
    return Rows(labels, np.ones((len(own), 1)))


class Ranges:
    def __init__(self, whole):
        self._labels, self.firsts = whole.labels, [0, *np.sort(whole.labels.hashes())[2::3].tolist()]

    def groups(self, _):
        return None

    async def rows(self, number):
        own = np.flatnonzero(range_of(self._labels, np.array(self.firsts, np.uint64)) == number)
        return Rows(self._labels.take(own), np.ones((len(own), 1)))


async def check_every_cell(world, taps, long_mode, on_done):
    cells = Counter()
    for *_, row in taps.checker.versions[-1].rows:
        cells[row.rider, row.station, row.fare] += row.count
    factors = list(map(ones, zip(*cells, strict=True)))

    async def check(query):
        schema, others = query.window.inputs.schema, factors[:long_mode] + factors[long_mode + 1 :]
        sizes = [[len(own.labels)] for own in factors]
        model = Model(
            schema.modes, long_mode, others, [1.0], "poisson", EPSILON, False, None, sizes, len(cells)
        )
        reading = Reading(schema, query.options, "poisson", query.sources[0].holding)
        return await Check(query, reading, model, Ranges(factors[long_mode])).run(on_done)

    sums = [own.sums for own in await run_query(world.control, [f"dataset:{NAME}"], OPTIONS, check)]
    assert (sum(own.nnz for own in sums), sum(own.total for own in sums)) == (len(cells), cells.total())


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize(
    ("long_mode", "step"), [(0, "CheckRange"), (1, "ScatterRows"), (1, "GetRows"), (1, "CheckRange")]
)
def test_a_check_outlives_a_fault(long_mode, step, fault):
    """The riders' ranges are read where they lie, and the stations' go through the exchange."""

    async def story(world, taps):
        struck = world.when(request(step), FAULTS[fault])
        await check_every_cell(world, taps, long_mode, lambda _: None)
        assert struck.done()

    with_a_dataset(story, 3)


@pytest.mark.parametrize("long_mode", [0, 1])
@pytest.mark.parametrize("is_changed", [False, True])
def test_a_new_try_keeps_the_finished_ranges_of_the_same_version(long_mode, is_changed, monkeypatch):
    async def story(world, taps):
        shares, find_window = [], scheduler.find_window

        def on_done(share):
            shares.append(share)
            if len(shares) == 1:
                raise Unreachable("a node was lost")

        async def found(*arguments):
            window = await find_window(*arguments)
            version = window.record.version + (is_changed and bool(shares))
            return window._replace(record=replace(window.record, version=version))

        monkeypatch.setattr(scheduler, "find_window", found)
        await check_every_cell(world, taps, long_mode, on_done)
        assert shares[0] < 1 and (shares != sorted(set(shares))) == is_changed

    with_a_dataset(story, 3)
