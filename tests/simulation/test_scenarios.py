"""Each case that the cluster's design warns of. The checkers judge every promise throughout."""

import asyncio

import pytest

from elastic_cp.errors import InputError
from elastic_cp.protocol.access import export_files
from tests.simulation import users
from tests.simulation.checkers import rest
from tests.simulation.network import Weather
from tests.simulation.scenarios import (
    finished,
    followers,
    holders,
    lose_a_holder_before_the_commit,
    reply,
    request,
    role,
    scenario,
    stalled,
    training,
    written,
)

STALL_SHOWN_WITHIN_S = 5.0


def restart(place, files=None):
    place.kill()
    if files is not None:
        place.platter.become(files)
    place.start()


# Loading


@scenario()
async def test_a_resent_piece_is_not_summed_twice(world):
    world.wires.weather = Weather(lost=0.05, repeated=1.0)
    await finished(world, await users.submit(world, exchanges=2), within_s=180)
    world.wires.weather = Weather()


@scenario()
async def test_a_reader_dies_in_the_middle_of_the_shuffle(world):
    dying = world.when(reply("Deliver"), lambda seen: restart(seen.detail.caller.place))
    assert (await finished(world, await users.submit(world))).layout.epoch > 1
    assert dying.done()


@scenario()
async def test_listing_waits_for_a_machine_that_may_hold_files(world):
    absent = followers(world)[0]
    world.input_holders = [[place.machine] for place in world.places]
    absent.lose_power()
    job = await users.submit(world)
    await stalled(world, job, f"waiting for {absent.machine}")
    absent.start()


@scenario()
async def test_a_piece_that_no_live_node_can_read_stalls_the_job_by_name(world):
    absent = followers(world)[0]
    world.input_holders = [[place.machine] for place in world.places]
    world.when(request("Shuffle", at=absent), lambda _: absent.lose_power())
    job = await users.submit(world)
    record = await stalled(world, job, f"day-{world.places.index(absent)}.parquet")
    assert record.layout is None
    absent.start()


@scenario()
async def test_a_file_that_changes_after_listing_fails_the_job(world):
    world.input_holders = [["m0", "m1"]] * 4
    world.when(request("Prepare"), lambda _: world.input_holders[0].reverse())
    job = await users.submit(world)
    await users.until(world, lambda: world.records[job].state == "failed")
    assert world.records[job].bad_input
    await world.control.delete(job)


@scenario(one_host=True)
async def test_a_block_without_a_copy_is_rebuilt_from_the_input(world):
    job = await training(world)
    (await role(world, "worker")).kill()
    await world.when(request("Shuffle"))
    assert (await finished(world, job)).one_host


@scenario()
async def test_empty_blocks_and_more_owners_than_rows(world):
    record = await finished(world, await users.submit(world, exchanges=3, grid=(1, 1, 7), owners=12))
    assert 0 in record.layout.layer_sizes[2]


# Exchanges


@scenario()
async def test_an_owner_is_killed_between_the_parts_of_an_exchange(world):
    job, owner = await training(world), await role(world, "owner")
    world.wires.delays.append(lambda flight: flight.kind == "Stage" and flight.callee is owner and 0.05)
    await world.when(request("Stage", at=owner), lambda _: owner.kill())
    assert (await finished(world, job)).epoch > 1


@scenario()
async def test_an_owner_is_killed_when_others_have_applied_a_step(world):
    job, owner = await training(world, method="sync"), await role(world, "owner")
    world.wires.delays.append(lambda flight: flight.kind == "Apply" and flight.callee is owner and 0.05)
    await world.when(request("Apply", at=owner), lambda _: restart(owner))
    assert (await finished(world, job)).epoch > 1


@scenario()
async def test_a_worker_dies_with_its_parts_staged_and_unannounced(world):
    job = await training(world, grid=(2, 2, 1))
    await world.when(reply("Stage"), lambda seen: restart(seen.detail.caller.place))
    await finished(world, job)


@scenario()
async def test_repeated_and_late_exchanges_count_once(world):
    job = await training(world, grid=(2, 2, 1))
    world.wires.weather = Weather(repeated=0.5, late=0.02)
    await finished(world, job, within_s=180)
    world.wires.weather = Weather()


@scenario()
async def test_steps_do_not_wait_for_a_straggler(world):
    followers(world)[0].slowness = 5
    record = await finished(world, await users.submit(world, exchanges=4, grid=(4, 1, 1)))
    assert max(record.latest.sequences) > 2 * min(record.latest.sequences)


# Failures


@scenario()
async def test_an_owner_paused_for_30_s_is_named_replaced_and_harmless_when_it_wakes(world):
    job, owner = await training(world, exchanges=120), await role(world, "owner")
    resume, paused_at = owner.pause(), world.now
    shown = world.when(written(lambda new: new.state == "stalled" and f"{owner.id} (shard" in new.reason))
    record = (await asyncio.wait_for(shown, STALL_SHOWN_WITHIN_S)).detail
    await asyncio.sleep(paused_at + 30 - world.now)
    assert world.records[job].state == "running"
    assert world.records[job].version > record.version
    resume()


@scenario()
async def test_a_coordinator_that_wakes_from_a_pause_can_do_no_harm(world):
    job, old = await training(world, exchanges=30), world.leader
    resumes = []
    await world.when(reply("Confirm"), lambda _: resumes.append(old.pause()))
    await world.when(written(lambda record: record.coordinator != old.id and record.state == "running"))
    resumes[0]()
    await finished(world, job)


@scenario()
async def test_any_node_can_become_coordinator_from_the_ledger_alone(world):
    job = await training(world, exchanges=30)
    for _ in range(2):
        old, version = world.leader, world.records[job].version
        old.lose_power()
        await users.until(world, lambda old=old: world.records[job].coordinator != old.id)
        await users.until(world, lambda version=version: world.records[job].version > version + 1)
    await finished(world, job)


@scenario(machines=5)
async def test_a_worker_that_cannot_reach_an_owner_stalls_the_job_until_one_end_is_replaced(world):
    job, owner = await training(world), await role(world, "owner")
    mend = world.wires.cut([place for place in followers(world) if place is not owner], [owner])
    reason = (await stalled(world, job, "cannot reach", STALL_SHOWN_WITHIN_S)).reason
    assert owner.id in reason and "(shard" in reason
    await finished(world, job)
    mend()


@scenario(machines=6)
async def test_failures_that_come_together_cost_one_epoch(world):
    job = await training(world)
    for place in followers(world)[:2]:
        place.kill()
    assert (await finished(world, job)).epoch == 2


@scenario()
async def test_a_node_that_keeps_failing_is_set_aside(world):
    job, flaky = await training(world, exchanges=40), followers(world)[0]
    for _ in range(30):
        restart(flaky)
        await asyncio.sleep(0.7)
    assert (await finished(world, job)).epoch <= 6


@scenario()
async def test_the_whole_cluster_loses_power_just_after_a_commit(world):
    job = await users.submit(world)

    def black_out(_):
        for place in world.places:
            place.lose_power()

    await world.when(written(lambda record: record.version == 2), black_out)
    await asyncio.sleep(10)
    for place in world.places:
        place.start()
    assert (await finished(world, job)).run == 0


@scenario()
async def test_a_node_returns_with_an_old_disk_and_another_with_an_empty_one(world):
    job = await training(world, exchanges=30)
    first, second = followers(world)[:2]
    old_files = dict(first.platter.files)
    await world.when(written(lambda record: record.version == 4))
    await asyncio.sleep(0.2)
    restart(first, old_files)
    restart(second, {})
    assert (await finished(world, job)).run == 0


@scenario()
async def test_damaged_copies_count_as_missing(world):
    job = await training(world)
    await asyncio.sleep(0.2)
    for name in world.records[job].files():
        for place in holders(world, name)[:-1]:
            place.platter.files[name].damaged = True
    restart(followers(world)[0])
    assert (await finished(world, job)).run == 0


@scenario(machines=6)
async def test_losing_every_holder_of_a_shard_stalls_and_never_falls_back(world):
    job = await training(world, exchanges=30)
    await world.when(written(lambda record: record.version == 2))
    await asyncio.sleep(0.2)
    name = world.records[job].latest.shards.name(0)
    for place in world.places:  # The workers hold its rows too.
        restart(place, {other: file for other, file in place.platter.files.items() if other != name})
    await stalled(world, job, "version 2 of shard 0")
    with pytest.raises(export_files.ExportStalled):
        await users.export(world, job)
    await asyncio.sleep(60)
    assert (world.records[job].state, world.records[job].version) == ("stalled", 2)
    await finished(world, await users.submit(world, exchanges=2))
    await world.control.restart(job)
    await finished(world, job)


@scenario(machines=6)
async def test_a_stall_ends_when_one_holder_returns(world):
    job = await training(world)
    await asyncio.sleep(0.2)
    gone = holders(world, world.records[job].latest.shards.name(0))
    for place in gone:
        place.lose_power()
    await stalled(world, job, "no live node has a copy")
    gone[-1].start()
    await finished(world, job)


@scenario(machines=40)
async def test_a_large_cluster_loses_its_leader_and_all_its_successors(world):
    job = await training(world)
    await asyncio.sleep(1)
    for place in [place for place in world.places if place.node._following.pulse.successor] + [world.leader]:
        place.pause()
    await users.until(world, lambda: not world.leader.process.paused, within_s=30)
    for place in world.places:
        place.process.resume()
    await finished(world, job)


# Versions


@scenario(machines=3)
async def test_a_holders_restart_voids_its_uncommitted_acknowledgements(world):
    await lose_a_holder_before_the_commit(world)


@scenario(machines=2)
async def test_one_of_two_holders_restarts_empty_during_a_save(world):
    job, holder = await training(world), followers(world)[0]
    world.leader.platter.latency_s = 0.3
    await world.when(lambda seen: seen.what == "write" and "-version/" in seen.name and seen.place is holder)
    await asyncio.sleep(0.1)
    restart(holder, {})
    await finished(world, job)


@scenario()
async def test_saving_does_not_wait_for_a_slow_holder(world):
    job, slow = await training(world), followers(world)[0]
    slow.platter.latency_s = 1000
    await finished(world, job, within_s=10)
    slow.platter.latency_s = 0.005
    restart(slow)


@scenario()
async def test_when_full_disks_stop_saves_the_job_stalls_and_then_goes_on(world):
    job = await training(world)
    for place in followers(world):
        place.platter.full = True
    record = await stalled(world, job, "No space left")
    await asyncio.sleep(20)
    assert (world.records[job].state, world.records[job].version) == ("stalled", record.version)
    followers(world)[0].platter.full = False
    await finished(world, job)
    for place in world.places:
        place.platter.full = False


@scenario(machines=6)
async def test_lost_copies_are_replaced_and_their_holders_recorded(world):
    job = (await finished(world, await users.submit(world, exchanges=2))).id
    for _ in range(3):
        lost = world.records[job].latest.shards.files[0].holders[0]
        world.place(lost).lose_power()
        await asyncio.sleep(15)
        assert lost not in world.records[job].latest.shards.files[0].holders
        assert rest.wanting_copies(world) is None


@scenario()
async def test_an_export_holds_its_version_while_newer_ones_are_saved(world):
    job = await training(world, exchanges=40)
    world.wires.delays.append(lambda flight: flight.kind == "Render" and 8.0)
    exported = await users.export(world, job)
    assert world.records[job].version > exported.manifest.version + 2
    assert not exported.converged
    world.wires.delays.clear()


@scenario()
async def test_an_export_outlives_the_death_and_the_pause_of_holders(world):
    job = (await finished(world, await users.submit(world, exchanges=2))).id
    await asyncio.sleep(5)
    dying, pausing = followers(world)[:2]
    world.when(request("Render", at=dying), lambda _: dying.kill())
    world.when(request("Render", at=pausing), lambda _: pausing.pause())
    assert (await users.export(world, job)).converged
    pausing.process.resume()


@scenario()
async def test_a_divergence_returns_to_the_latest_version(world):
    assert (await finished(world, await users.submit(world, divergences=2))).setbacks == 2


@scenario()
async def test_a_fit_that_keeps_diverging_fails_after_eight_setbacks(world):
    """With no version to show, since it diverges in its first step."""
    job = await users.submit(world, divergences=9, exchanges=1)
    await users.until(world, lambda: world.records[job].ended, 120)
    record = world.records[job]
    assert (record.state, record.setbacks) == ("failed", 8) and "keeps diverging" in record.reason
    await world.control.delete(job)


# The ledger


@scenario()
async def test_every_swap_times_out_and_lands_all_the_same(world):
    world.ledger.landings.append(lambda key, _: key.startswith("jobs/") and 0.005)
    await finished(world, await users.submit(world, exchanges=4))


@scenario()
async def test_a_late_commit_cannot_move_the_latest_version_backwards(world):
    job, delays = await training(world, exchanges=30), iter([6.0])
    await world.when(reply("Confirm"))
    world.ledger.landings.append(lambda key, _: key.startswith("jobs/") and next(delays, None))
    await finished(world, job)


@scenario()
async def test_a_job_outlasts_an_outage_of_the_ledger(world):
    job = await training(world)
    world.ledger.timeout_chance = 1.0
    await asyncio.sleep(30)
    world.ledger.timeout_chance = 0.0
    await finished(world, job)


@scenario()
async def test_no_promise_depends_on_clocks(world):
    for index, place in enumerate(world.places):
        place.clock_rate, place.wall_skew_s = 0.5 + index / 2, (-1) ** index * 86_400
        restart(place)
    job = await training(world)
    world.leader.lose_power()
    await finished(world, job)


# A standing cluster


@scenario()
async def test_jobs_take_turns_and_a_cancelled_one_gives_way(world):
    first, second, third = [await users.submit(world, exchanges=count) for count in (1000, 3, 3)]
    await asyncio.sleep(5)
    assert [world.records[job].state for job in (first, second, third)] == ["running", "queued", "queued"]
    await world.control.cancel(first)
    await world.when(written(lambda record: record.id == third and record.state == "loading"))
    assert world.records[second].state == "converged"
    assert not (await users.export(world, first)).converged


@scenario()
async def test_a_deleted_job_leaves_a_node_that_returns_later(world):
    job, absent = await training(world, upload=True), followers(world)[0]
    absent.lose_power()
    await world.control.delete(job)
    await asyncio.sleep(30)
    assert absent.platter.files
    absent.start()
    await users.until(world, lambda: not absent.platter.files, within_s=5)
    with pytest.raises(InputError, match="was deleted"):
        await world.control.restart(job)


@scenario()
async def test_a_submission_waits_for_all_nodes_of_a_cluster_that_is_starting(world):
    await finished(world, await users.submit(world, exchanges=2))
    for order, place in enumerate(world.places):
        place.lose_power()
        world.scheduler.after(10 + order / 2, place.start)
    await world.control.until_assembled()
    assert len(await world.control.alive()) == len(world.places)


@scenario(machines=3)
async def test_a_node_that_joins_is_given_work(world):
    job = await training(world, exchanges=30, grid=(4, 1, 1))
    newcomer = world.add_place("new")
    newcomer.start()
    await world.when(request("Work", at=newcomer))
    await finished(world, job)


@scenario()
async def test_a_drained_node_is_released_and_can_then_be_destroyed(world):
    job, leaving = await training(world, exchanges=60, upload=True), followers(world)[0]
    await world.control.drain(leaving.machine)
    while not any(node.released for node in await world.control.nodes()):
        await asyncio.sleep(0.5)
    epoch = world.records[job].epoch
    leaving.lose_power()
    assert (await finished(world, job)).epoch == epoch
