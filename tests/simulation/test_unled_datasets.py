"""What is said of a dataset while no leader has counted its files."""

import asyncio

from elastic_cp.protocol.access.datasets import dataset_states
from elastic_cp.protocol.access.overview import unended_jobs
from tests.simulation.scenarios import followers, scenario
from tests.simulation.stored_datasets import add, erase, record_of, state_of


def lose_a_file(world):
    """Returns the function that brings it back."""
    name = record_of(world).tile_files[0].file.name
    copies = {place: place.platter.files.pop(name) for place in world.places if name in place.platter.files}
    return lambda: [place.platter.files.update({name: copy}) for place, copy in copies.items()]


def go_without_a_leader(world):
    """No other node takes the lease, or the client would ask that one. Returns the function that ends it."""
    world.ledger.stranded.extend(world.places)
    resume = world.leader.pause()
    return lambda: (world.ledger.stranded.clear(), resume())


@scenario()
async def test_without_a_leader_the_nodes_are_asked_for_their_copies(world):
    await add(world)
    mend = lose_a_file(world)
    resume = go_without_a_leader(world)
    one, (listed,), (_, notes) = await asyncio.gather(
        state_of(world), dataset_states(world.control), unended_jobs(world.control)
    )
    assert (one.copies.fewest, one.copies.out_of_reach, listed.copies.fewest) == (0, 1, 0)
    assert not one.confirmed and "no answer from the coordinator" in notes[0]
    mend()
    resume()


@scenario()
async def test_without_a_leader_no_erasure_is_called_complete(world):
    await add(world)
    await erase(world)
    await asyncio.sleep(30)
    assert (state := await state_of(world)).confirmed and not state.erasure
    resume = go_without_a_leader(world)
    assert (await state_of(world)).erasure
    resume()


@scenario(machines=5)
async def test_a_lost_file_is_not_called_sound_when_nodes_or_leaders_change(world):
    await add(world)
    mend = lose_a_file(world)
    await asyncio.sleep(300)
    for place in (followers(world)[0], world.leader):
        place.kill()
        for _ in range(100):
            state = await state_of(world)
            assert state.copies.fewest == 0 or not state.confirmed
            await asyncio.sleep(0.2)
        assert state.confirmed
        place.start()
    mend()
