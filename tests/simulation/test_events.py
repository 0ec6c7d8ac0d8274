"""A job's events, which `logs` and result.json both give."""

import asyncio

from elastic_cp.client.api.history import events_of
from tests.simulation import users
from tests.simulation.scenarios import finished, role, scenario, training, written


async def recovered(world, job):
    epoch = world.records[job].epoch
    await world.when(written(lambda record: record.latest.epoch > epoch))


@scenario(machines=5)
async def test_each_failure_survived_is_an_event_and_a_calm_job_has_none(world):
    def failures():
        return [event.text for event in events_of(world.records[job]) if event.kind == "failure"]

    job = await training(world, exchanges=200)
    await asyncio.sleep(3)
    assert not failures()

    (worker := await role(world, "worker")).kill()
    await recovered(world, job)
    assert f"lost {worker.id}" in failures()[-1]
    worker.start()
    await asyncio.sleep(5)

    earlier, wake = len(failures()), (owner := await role(world, "owner")).pause()
    await recovered(world, job)
    wake()
    assert failures()[earlier:] and all(owner.id in text for text in failures()[earlier:])

    earlier = len(failures())
    (leader := world.leader).kill()
    await recovered(world, job)
    leader.start()
    assert "the coordinator was lost" in failures()[earlier]

    survived = failures()
    await finished(world, job, within_s=120)
    exported = await users.export(world, job)
    assert [event.text for event in events_of(exported.record) if event.kind == "failure"] == survived


@scenario()
async def test_a_job_keeps_its_latest_200_events(world):
    job = await users.submit(world)
    noted = dict.fromkeys(world.records[job].events)
    world.watchers.append(lambda _: noted.update(dict.fromkeys(world.records[job].events)))
    for _ in range(110):
        await world.control.cancel(job)
        await world.control.restart(job)
    record = await finished(world, job)
    assert len(noted) > 200 and list(record.events) == list(noted)[-200:]
