"""A margin of input that lies on the machines' own disks has every file once, or is refused."""

from collections import Counter

import numpy as np
import pytest

from elastic_cp.errors import ElasticError
from elastic_cp.protocol.access.summing import sum_on_nodes
from elastic_cp.tensor.source import InputOptions
from tests.simulation import inputs, users
from tests.simulation.scenarios import followers, request, scenario


async def check_margin(world):
    wanted = Counter()
    for _, station, fare, count in inputs.ROWS:
        wanted[station, fare] += count
    options = InputOptions(modes=inputs.MODES)
    margin = await sum_on_nodes(world.control, [inputs.folder()], options, inputs.MODES, ["station", "fare"])
    stations, fares = (labels.to_list() for labels in margin.labels)
    assert {(stations[s], fares[f]): margin.sums[s, f] for s, f in np.argwhere(margin.sums)} == wanted


@scenario()
async def test_a_file_on_two_machines_counts_once(world):
    await users.assembled(world)
    world.input_holders = [["m0", "m1"], ["m1"], ["m2", "m3"], ["m3"]]
    await check_margin(world)


@scenario()
async def test_a_machine_that_dies_with_its_files_is_not_taken_for_an_outage(world):
    await users.assembled(world)
    lost = followers(world)[0]
    world.input_holders = [[place.machine] for place in world.places]
    world.when(request("SumBy", at=lost), lambda _: lost.lose_power())
    with pytest.raises(ElasticError, match=f"{lost.machine} is down"):
        await check_margin(world)
    lost.start()
    await check_margin(world)
