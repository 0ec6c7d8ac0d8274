"""A fit that counts a dataset's cells has the right tensor, whichever step a fault strikes."""

import functools
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp.protocol.load import cell_counts
from elastic_cp.protocol.windows import scans
from tests.simulation import inputs, users
from tests.simulation.dataset_users import Taps
from tests.simulation.feeds import Feed, feeds
from tests.simulation.scenarios import finished, request, spoil_files
from tests.simulation.world import World

FAULTS = {"power": lambda seen: seen.place.lose_power(), "damage": spoil_files("damaged")}


class FeedOfEvents(Feed):
    """Its long column is the transaction, which no fit has as a mode."""

    @property
    def options(self):
        return {"modes": ("transaction", *inputs.MODES, "time"), "count_rows": True}


@functools.cache
def events():
    (folder := Path(inputs.top(), "events")).mkdir()
    files = {
        str(folder / Path(path).name): [row._replace(count=1) for row in rows]
        for path, rows in feeds()[0].files.items()
    }
    for path, rows in files.items():
        pq.write_table(pa.Table.from_pylist([row._asdict() for row in rows]), path)
    return FeedOfEvents(files, False, "")


def fitted(strike, seed=0, limits=()):
    """The job's record. The checkers hold its blocks and its sums against the rows."""
    taps, records = Taps(world := World(seed, 4, 1), events()), []
    world.limits += [(cell_counts, "BRANCHES", 2), *limits]

    async def whole(world):
        await users.assembled(world)
        await finished(world, await taps.add(list(taps.feed.files)))
        struck = strike(world)
        records.append(await finished(world, await taps.fit(), 300))
        assert struck.done()
        for place in (place for place in world.places if not place.process):
            place.start()
        await taps.see_through()

    world.run(whole)
    return records[0]


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("step", ["CountCells", "SumCells", "OpenCells", "Build", "Work"])
def test_a_fault_in_any_step_changes_no_count(step, fault):
    assert fitted(lambda world: world.when(request(step), FAULTS[fault])).layout.grid.is_counted


def test_rows_with_too_many_cells_are_shuffled():
    limits = [(scans, "FEW_CELLS", 1), (scans, "CELLS_A_ROW", 1)]
    assert not fitted(lambda world: world.when(request("Shuffle")), 1, limits).layout.grid.is_counted
