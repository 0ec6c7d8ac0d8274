"""The query of `verify` counts every cell once, whichever of its steps a fault strikes."""

from collections import Counter

import numpy as np
import pytest

from elastic_cp.model.problem import EPSILON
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


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize(
    ("long_mode", "step"), [(0, "CheckRange"), (1, "ScatterRows"), (1, "GetRows"), (1, "CheckRange")]
)
def test_a_check_outlives_a_fault(long_mode, step, fault):
    """The riders' ranges are read where they lie, and the stations' go through the exchange."""

    async def story(world, taps):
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
            return await Check(query, reading, model, Ranges(factors[long_mode])).run(lambda _: None)

        struck = world.when(request(step), FAULTS[fault])
        sums = [own.sums for own in await run_query(world.control, [f"dataset:{NAME}"], OPTIONS, check)]
        assert (sum(own.nnz for own in sums), sum(own.total for own in sums)) == (len(cells), cells.total())
        assert struck.done()

    with_a_dataset(story, 3)
