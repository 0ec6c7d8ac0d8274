"""A margin of input that lies on the machines' own disks has every file once, or is refused."""

import pytest

from elastic_cp.errors import ElasticError
from tests.simulation import users
from tests.simulation.scenarios import followers, request, scenario


@scenario()
async def test_a_file_on_two_machines_counts_once(world):
    await users.assembled(world)
    world.input_holders = [["m0", "m1"], ["m1"], ["m2", "m3"], ["m3"]]
    await users.check_margin(world)


@scenario()
async def test_a_machine_that_dies_with_its_files_is_not_taken_for_an_outage(world):
    await users.assembled(world)
    lost = followers(world)[0]
    world.input_holders = [[place.machine] for place in world.places]
    world.when(request("SumBy", at=lost), lambda _: lost.lose_power())
    with pytest.raises(ElasticError, match=f"{lost.machine} is down"):
        await users.check_margin(world)
    lost.start()
    await users.check_margin(world)
