"""What a job that its user restarts leaves behind."""

from tests.simulation.scenarios import scenario, training


@scenario()
async def test_earlier_epochs_do_not_count_as_fruitless(world):
    job = await training(world)
    assert (await world.control.restart(job)).fruitless_epochs == 0
