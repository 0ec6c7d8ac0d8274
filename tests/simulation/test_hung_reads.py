"""Reads of the input that hang, as on a dead network mount, and reads that are only slow."""

import asyncio

import pytest

from elastic_cp.protocol.access import export_files, input_discovery, shard_renderer
from elastic_cp.protocol.core.watchdog import Overdue, Watchdog
from elastic_cp.protocol.listing import reads
from elastic_cp.protocol.listing.messages import ListInputs
from tests.simulation import inputs, users
from tests.simulation.scenarios import finished, followers, play, request, role, scenario, stalled, training
from tests.simulation.world import World, narrow_tree

NOTICED_S = reads.FIRST_PATIENCE_S + 5


def machines(places):
    return [place.machine for place in places]


def hang_at(world, kind, places, *indices):
    """Returns the function that mends it."""
    mends = []
    world.when(request(kind), lambda _: mends.append(world.mounts.hang(machines(places), *indices)))
    return lambda **how: mends[0](**how)


def failures(record):
    return "\n".join(event.text for event in record.events if event.kind == "failure")


@pytest.mark.parametrize("kind", ["ListInputs", "Describe", "SurveyPiece", "Prepare"])
def test_other_machines_read_what_hangs_on_one(kind):
    async def story(world):
        hung = world.places[1]
        mend = hang_at(world, kind, [hung])
        record = await finished(world, await users.submit(world), within_s=NOTICED_S + 10)
        assert inputs.folder() in failures(record) and f"hangs on {hung.machine}" in failures(record)
        mend()

    play(story, World(0, 4, 1))


@pytest.mark.parametrize("one_host", [False, True])
@pytest.mark.parametrize("kind", ["ListInputs", "Describe", "SurveyPiece", "Prepare"])
def test_input_that_hangs_everywhere_stalls_its_job_by_name_and_no_other(kind, one_host):
    async def story(world):
        mend = hang_at(world, "ListShare" if one_host and kind == "ListInputs" else kind, world.places)
        job = await users.submit(world)
        record = await stalled(world, job, "m0, m1, m2, m3", within_s=2 * NOTICED_S)
        assert f"{inputs.folder()}/day-" in record.reason and " hang" in record.reason
        await finished(world, await users.submit(world, upload=True), within_s=NOTICED_S + 10)
        await stalled(world, job, "m0, m1, m2, m3", within_s=NOTICED_S)
        mend()
        await finished(world, job, within_s=75)

    play(story, World(0, 4, 2, one_host=one_host))


def test_a_shared_listing_that_hangs_below_a_relay_is_waited_for_once():
    """A request that is refused on the tree is sent again directly."""

    async def story(world):
        hung = next(place for place in world.places if place.machine != world.leader.machine)
        mend = world.mounts.hang([hung.machine])
        await finished(world, await users.submit(world), within_s=NOTICED_S + 15)
        mend()

    world = World(0, 3, 2, one_host=True)
    world.limits += narrow_tree(2)
    play(story, world)


@scenario(machines=12)
async def test_one_file_that_hangs_everywhere_is_not_tried_a_machine_at_a_time(world):
    mend = hang_at(world, "Prepare", world.places, [2])
    job = await users.submit(world)
    record = await stalled(world, job, "no usable node can read", within_s=2 * NOTICED_S)
    assert "day-2.parquet: reads hang on m0, m1, m10, m11 and 8 more" in record.reason
    mend()


@scenario()
async def test_a_machine_on_which_one_file_hangs_still_reads_those_that_it_alone_has(world):
    hung, other = machines(followers(world)[:2])
    world.input_holders = [[hung], [hung], [hung, other], [hung]]
    mend = hang_at(world, "SurveyPiece", world.on(hung), [2])
    record = await finished(world, await users.submit(world), within_s=NOTICED_S + 15)
    assert f"day-2.parquet hangs on {hung}" in failures(record)
    mend()


@scenario(machines=2)
async def test_the_files_of_one_machine_do_not_pass_for_all_while_the_others_listing_hangs(world):
    world.input_holders = [["m0"], ["m0"], ["m1"], ["m1"]]
    mend = world.mounts.hang(["m1"])
    job = await users.submit(world)
    record = await stalled(world, job, "waiting for m1", within_s=NOTICED_S)
    assert "day-2.parquet hangs on m1" in record.reason
    mend()
    await finished(world, job)


@scenario()
async def test_a_client_does_not_take_a_listing_that_hangs_for_an_empty_one(world):
    world.input_holders = [["m1"]] * inputs.FILE_COUNT
    mend = world.mounts.hang(["m1"])
    nodes, listing = await world.control.nodes(), ListInputs((inputs.folder(),))
    assert (await input_discovery.find(world.control, nodes, listing)).unknown == ["m1"]
    mend()
    await asyncio.sleep(1)
    assert len((await input_discovery.find(world.control, nodes, listing)).whole()) == inputs.FILE_COUNT


@scenario(one_host=True)
async def test_a_rebuild_gets_round_a_read_that_hangs(world):
    job = await training(world)
    lost = await role(world, "worker")
    mend = world.mounts.hang(machines([place for place in followers(world) if place is not lost][:1]))
    lost.kill()
    assert "hangs on" in failures(await finished(world, job, within_s=NOTICED_S + 15))
    mend()


@scenario(machines=2)
async def test_a_read_that_never_ends_is_tried_again_ever_more_rarely(world):
    world.input_holders = [["m1"]] * inputs.FILE_COUNT
    mend = hang_at(world, "Prepare", world.on("m1"), [0])
    job = await users.submit(world)
    await asyncio.sleep(1200)
    assert 2 <= world.mounts.hung_reads.total() <= 5
    mend(stuck=True)
    await finished(world, job, within_s=1200)
    mend()


@scenario(machines=3)
async def test_a_file_is_not_taken_for_deleted_while_the_machines_that_may_have_it_hang(world):
    blind, *hung = world.places
    mend = hang_at(world, "Prepare", hung)
    job = await users.submit(world)
    await world.when(request("Prepare"))
    world.scheduler.after(reads.FIRST_PATIENCE_S / 2, world.unmounted.append, blind.machine)
    await stalled(world, job, "no usable node can read", within_s=3 * NOTICED_S)
    mend()
    await finished(world, job, within_s=75)
    world.unmounted.clear()


@pytest.mark.parametrize("hung", ["m0", "m1"])
def test_a_job_that_has_met_a_hung_mount_does_not_read_there_through_another_node(hung):
    """It lists its input on one node of each machine, and then gets a share with others."""

    async def story(world):
        mend = world.mounts.hang([hung])
        jobs = [await users.submit(world) for _ in range(3)]
        await users.until(world, lambda: all(world.records[job].ended for job in jobs), NOTICED_S + 15)
        mend()

    world = World(0, 5, 2)
    world.rows_a_node = 10**6
    play(story, world)


@scenario(machines=2)
async def test_work_that_keeps_moving_is_never_overdue_and_a_raised_patience_lapses(world):
    watchdog = Watchdog(10.0)

    def steps(*seconds):
        async def work(on_step):
            for number, each in enumerate(seconds):
                on_step(f"step {number}")
                await asyncio.sleep(each)
            return "done"

        return watchdog.watch(work)

    assert await steps(*[9] * 20) == "done" and watchdog.patience_s == 10
    with pytest.raises(Overdue, match="step 1"):
        await steps(9, 15)
    await asyncio.sleep(6)
    for _ in range(2):
        assert await steps(15) == "done"
        await asyncio.sleep(900)
    assert watchdog.patience_s == 20
    await asyncio.sleep(1200)
    assert watchdog.patience_s == 10


@pytest.mark.parametrize("count", [2, 12])
def test_reads_that_are_taken_for_hung_and_are_only_slow_get_more_time(count):
    async def story(world):
        slow = dict.fromkeys(machines(world.places), 100.0)
        world.when(request("Prepare"), lambda _: world.mounts.delay_s.update(slow))
        record = await finished(world, await users.submit(world), within_s=1500)
        assert "hangs on" in failures(record)
        await asyncio.sleep(100)

    play(story, World(0, count, 1))


@scenario(machines=2, one_host=True)
async def test_input_is_not_called_missing_while_a_listing_hangs(world):
    world.unmounted.append("m0")
    mend = world.mounts.hang(["m1"])
    job = await users.submit(world)
    await stalled(world, job, "hangs on m1", within_s=NOTICED_S)
    mend()
    await finished(world, job)


def test_an_export_gets_round_a_node_whose_view_of_the_result_folder_hangs(monkeypatch):
    world, files, waiting, hung = World(0, 4, 1), {}, [], {"m1"}

    def write_staged(staging, path, data, _):
        if (place := world.place(asyncio.get_running_loop().name)).machine in hung:
            place.threads.hold(waiting)
        else:
            files[path] = bytes(data)

    async def write(path, data):
        files[path] = bytes(data)

    async def story(world):
        job = (await finished(world, await users.submit(world))).id
        for allowed_s in (NOTICED_S, 1):
            began, destination = world.now, export_files.Destination(write, staging=f"{inputs.top()}/result")
            files.clear()
            world.checker.exported(
                job, await export_files.export(world.control, job, None, destination), files
            )
            assert waiting and world.now - began < allowed_s
        hung.clear()
        for end in waiting:
            end()

    monkeypatch.setattr(shard_renderer, "write_staged", write_staged)
    play(story, world)


@pytest.mark.parametrize("kind", ["Describe", "SurveyPiece"])
def test_any_read_that_hangs_below_a_relay_is_waited_for_once(kind):
    async def story(world):
        struck = world.when(
            lambda seen: request(kind)(seen) and seen.detail.caller.place is not world.leader,
            lambda seen: mends.append(world.mounts.hang([seen.place.machine])),
        )
        await finished(world, await users.submit(world), within_s=NOTICED_S + 15)
        assert struck.done()
        mends[0]()

    world, mends = World(0, 4, 1), []
    world.limits += narrow_tree(2)
    play(story, world)


@pytest.mark.parametrize("seed", range(6))
def test_a_listing_that_is_sent_again_just_before_it_is_overdue_is_waited_for_once(seed):
    async def story(world):
        mend = world.mounts.hang(machines(world.places))
        await stalled(world, await users.submit(world), "hangs on", within_s=NOTICED_S)
        mend()

    play(story, World(seed, 4, 1, width=2))


@pytest.mark.parametrize("hung_s", [100, 115, 135])
def test_a_listing_that_no_longer_hangs_ends_the_stall_at_once(hung_s):
    async def story(world):
        world.input_holders = [["m0"], ["m0"], ["m1"], ["m1"]]
        mend = world.mounts.hang(["m1"])
        job = await users.submit(world)
        await asyncio.sleep(hung_s)
        mend()
        await users.until(world, lambda: world.records[job].layout is not None, 8)
        await finished(world, job)

    play(story, World(0, 2, 1))


@scenario(machines=2)
async def test_watching_a_listing_that_never_ends_costs_few_threads(world):
    world.input_holders = [["m0"], ["m0"], ["m1"], ["m1"]]
    mend = world.mounts.hang(["m1"])
    job = await users.submit(world)
    await asyncio.sleep(1200)
    assert 2 <= world.mounts.hung_reads.total() <= 10
    mend()
    await finished(world, job, within_s=75)


def test_a_hung_share_that_is_mounted_anew_ends_the_stall_within_a_minute():
    async def story(world):
        world.input_holders = [["m0"], ["m0"], ["m1"], ["m1"]]
        mend = world.mounts.hang(["m1"])
        job = await users.submit(world)
        await asyncio.sleep(45)
        mend(stuck=True)
        world.mounts.remounts["m1"] += 1
        await asyncio.sleep(60)
        went_on = world.records[job].layout is not None
        await finished(world, job, within_s=300)
        mend()
        assert went_on

    play(story, World(0, 2, 1))
