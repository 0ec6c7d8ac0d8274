"""A restart keeps the history for its numbering, and clients report none of it."""

from elastic_cp.client.api.history import history_of
from elastic_cp.client.api.statuses import status_of
from tests.simulation.scenarios import finished, scenario, training


@scenario()
async def test_no_version_that_was_given_up_is_reported(world):
    job = await training(world)
    record = await world.control.restart(job)
    status, given_up = await status_of(world.control, record), record.version
    assert given_up and (status.version, status.fit, history_of(record)) == (None, None, [])
    await finished(world, job)
    assert history_of(await world.control.job(job))[0].version == given_up + 1
