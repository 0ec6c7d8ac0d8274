"""The leader's longest step in an add of many files."""

from datetime import datetime, timedelta
from pathlib import Path
from tempfile import TemporaryDirectory

import pyarrow as pa
import pyarrow.parquet as pq

from tests.simulation import inputs, users
from tests.simulation.dataset_users import Taps
from tests.simulation.feeds import Row
from tests.simulation.full_size import Meter
from tests.simulation.scenarios import finished
from tests.simulation.world import World

MOST_LINES_A_FILE = 100
"""As for a dataset's stored files."""


def longest_step(files):
    taps = Taps(world := World(0), feed=0)
    world.watchers.remove(taps.checker)

    async def story(world):
        await users.assembled(world)
        meter = Meter(world)
        await finished(world, await taps.add([folder]))
        return max(meter.steps.values())

    with TemporaryDirectory(dir=inputs.top()) as folder:
        for at in range(files):
            row = Row(at, "stop", 1, 1, datetime(2025, 3, 3) + timedelta(seconds=61 * at + 1), at)
            pq.write_table(pa.Table.from_pylist([row._asdict()]), Path(folder, f"{at}.parquet"))
        return world.run(story)


def test_it_grows_little_with_the_files():
    assert longest_step(300) - longest_step(100) < 200 * MOST_LINES_A_FILE
