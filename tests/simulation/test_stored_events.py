"""Feeds of plain taps keep every promise under random faults, on the ways that only large ones take."""

import pytest

from elastic_cp.tensor.stored import file_sums, file_writer
from tests.simulation import dataset_seeds, feeds, seeds
from tests.simulation.dataset_users import Taps
from tests.simulation.scenarios import play


class Events(feeds.Feed):
    """Each row counts 1."""

    @property
    def options(self):
        given = feeds.Feed(*self).options
        return {name: own for name, own in given.items() if name != "value"} | {"count_rows": True}


def events(number):
    feed = feeds.feeds()[number]
    files = {path: [row._replace(count=1) for row in rows] for path, rows in feed.files.items()}
    return Events(files, *feed[1:])


@pytest.mark.parametrize("seed", [*range(4), *dataset_seeds.REFRESHING[:4]])
def test_random_faults_break_no_promise(seed):
    world = seeds.make_world(seed, None)
    world.taps = Taps(world, events(seed % feeds.FEEDS))
    world.limits += [
        (file_writer, "TILE_ROWS", 1),
        (file_sums, "LEAST_ROWS_A_CELL", 0),
        (file_sums, "MOST_SHARE", 1000),
    ]
    play(dataset_seeds.story, world)
