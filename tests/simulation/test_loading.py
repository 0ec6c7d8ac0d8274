"""What a failure costs while a job loads, and what the job survives once it says that it is loaded."""

import asyncio
import itertools
from collections import Counter

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.load import shuffle_steps, shuffler
from elastic_cp.protocol.load.drafts import Drafts
from elastic_cp.protocol.nodes import membership
from elastic_cp.protocol.storage import inventory
from elastic_cp.protocol.storage.store import Store
from elastic_cp.tensor.blocks.draft import Draft
from elastic_cp.tensor.layout import needs
from elastic_cp.tensor.scatter.receipts import Receipts
from tests.simulation import inputs, users
from tests.simulation.scenarios import finished, followers, play, reply, request, training, written
from tests.simulation.test_checkers import assert_caught, assert_caught_by_both
from tests.simulation.world import World

BLOCKS = 6
GRID = (3, 2, 1)
READ_S, GAP_S = 1.2, 3.0


@pytest.fixture(autouse=True)
def a_chunk_for_each_batch(monkeypatch):
    monkeypatch.setattr(shuffler, "SPLIT_ROWS", 1)
    monkeypatch.setattr(shuffler, "ABSORB_BYTES", 400)


def requests(world, *kinds):
    """The list that collects such requests as they arrive."""
    flights = []
    world.watchers.append(
        lambda seen: seen.what == "request" and seen.name in kinds and flights.append(seen.detail)
    )
    return flights


def restart(place):
    place.kill()
    place.start()


def nth(condition, number):
    count = itertools.count(1)
    return lambda seen: condition(seen) and next(count) == number


def stretches_in(flight):
    parcels = flight.request.parcels if flight.kind == "Deliver" else ()
    return [stretch for parcel in parcels if parcel.chunk is not None for stretch in parcel.stretches]


async def restart_in_the_shuffle(world):
    """A survivor has the first rows of a piece, and the rest is still on its way when the epoch ends."""

    def is_the_rest(flight):
        return any(each.start for each in stretches_in(flight)) and flight.request.epoch.number == 1

    def begins_a_piece(seen):
        at_a_survivor = reply("Deliver")(seen) and seen.place is not victim
        return at_a_survivor and any(each.unsent is None for each in stretches_in(seen.detail))

    victim = followers(world)[0]
    world.wires.delays.append(lambda flight: is_the_rest(flight) and 10.0)
    world.when(begins_a_piece, lambda _: restart(victim))
    assert (await finished(world, await users.submit(world, exchanges=2, grid=GRID))).layout.epoch > 1


@pytest.mark.parametrize("seed", range(4))
def test_a_begun_piece_is_completed_in_the_next_epoch(seed):
    play(restart_in_the_shuffle, World(seed, BLOCKS))


@pytest.mark.parametrize("leader", [False, True])
@pytest.mark.parametrize(
    ("kind", "number"),
    [("Deliver", 9), ("Deliver", 30), ("CountLabels", 1), ("Offers", 3), ("MeasureBaseline", 1)],
)
def test_a_survivor_is_never_sent_a_row_again(kind, number, leader, plant):
    sent_again = []

    @plant(Draft, "accept")
    def watched(accept, draft, stretches, chunk):
        before = draft.receipts.copy()
        accept(draft, stretches, chunk)
        drafts.add(draft)
        if draft.receipts == before:
            sent_again.append(stretches)

    async def story(world):
        surveys = requests(world, "SurveyPiece")
        victim = world.leader if leader else followers(world)[0]
        world.when(nth(request(kind), number), lambda _: restart(victim))
        record = await finished(world, await users.submit(world, exchanges=2, grid=GRID))
        assert record.layout.epoch > 1 and {flight.request.epoch.number for flight in surveys} == {1}

    drafts = set()
    play(story, World(0, BLOCKS))
    assert not sent_again and len(drafts) <= BLOCKS + 1


@pytest.mark.parametrize("seed", range(4))
def test_a_load_ends_although_no_epoch_lasts_for_half_of_it(seed):
    async def story(world):
        clean, draw = requests(world, "Deliver"), world.random("kills")
        await finished(world, await users.submit(world, exchanges=2, grid=GRID))
        enough, delivered = 0.45 * len(clean), Counter()

        def kill_halfway(seen):
            if request("Deliver")(seen):
                delivered[epoch := seen.detail.request.epoch] += 1
                if delivered[epoch] == int(enough):
                    restart(draw.choice(world.places))

        world.watchers.append(kill_halfway)
        record = await finished(world, await users.submit(world, exchanges=2, grid=GRID))
        assert 1 < record.layout.epoch < 10

    play(story, World(seed, BLOCKS))


@pytest.fixture
def _slow_reading(monkeypatch):
    monkeypatch.setattr(membership, "FLAKY_LOSSES", 1000)
    monkeypatch.setattr(shuffle_steps, "BUNDLES_IN_FLIGHT", 1)


async def lose_a_block_in_every_reading(world):
    """Reading takes as long for one block as for all. As on a large cluster, no node is set aside."""
    reader, *victims = followers(world)
    world.input_holders = [[reader.machine]] * inputs.FILE_COUNT
    job, draw = await users.submit(world, exchanges=2, grid=GRID), world.random("kills")
    world.when(request("Prepare"), lambda _: world.mounts.delay_s.update({reader.machine: READ_S}))
    await world.when(request("Shuffle"))
    for _ in range(30):
        await asyncio.sleep(GAP_S)
        if world.records[job].layout:
            return
        restart(draw.choice(victims))
    raise AssertionError("the load never ends")


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.usefixtures("_slow_reading")
def test_a_load_ends_although_every_reading_meets_a_failure(seed):
    play(lose_a_block_in_every_reading, World(seed, BLOCKS))


def test_loading_keeps_to_the_rows_and_columns():
    async def story(world):
        flights = requests(world, "Deliver", "Offers", "GetDictionaries")
        plans = requests(world, "Prepare")
        await finished(world, await users.submit(world, exchanges=2, grid=(8, 1, 1), owners=5))
        mesh = plans[0].request.mesh
        assert mesh.height == 3 and len({flight.kind for flight in flights}) == 3
        assert all(flight.address in mesh.peers(flight.caller.place.member.address) for flight in flights)

    play(story, World(0, 9, width=3))


async def loaded_from_own_disks(world):
    """The third copies are slow, and the fit does not wait for them."""
    world.input_holders = [[place.machine] for place in world.places[: inputs.FILE_COUNT]]
    world.wires.delays.append(lambda flight: flight.kind == "Put" and flight.callee is slow and 2.0)
    slow = followers(world)[-1]
    job = await users.submit(world, exchanges=40, grid=GRID)
    await world.when(request("Work"))
    assert not world.records[job].layout.loaded
    await world.when(written(lambda record: record.layout.loaded))
    world.wires.delays.clear()
    return job


@pytest.mark.parametrize("pair", list(itertools.combinations(range(4), 2)))
def test_once_loaded_a_job_outlives_any_two_machines_and_their_input(pair):
    async def story(world):
        job, reads = await loaded_from_own_disks(world), requests(world, "Shuffle")
        assert world.records[job].events[-1].text == "loaded: every block is on 3 machines"
        lost = [world.places[index] for index in pair]
        for place in lost:
            place.lose_power()
        await finished(world, job, within_s=90)
        assert not reads
        for place in lost:
            place.start()

    play(story, World(0, BLOCKS))


@pytest.mark.parametrize("slow", range(BLOCKS))
def test_a_loaded_job_outlives_the_two_machines_on_which_a_version_was_just_saved(slow):
    async def story(world):
        job = await loaded_from_own_disks(world)
        await asyncio.sleep(2)
        world.wires.delays.append(
            lambda each: each.kind == "Put" and each.callee is world.places[slow] and 0.4
        )
        before = world.records[job].version
        record = (await world.when(written(lambda record: record.version != before))).detail
        assert not record.ended
        shards = record.latest.shards
        first = min(range(len(shards.files)), key=lambda index: len(world.written[shards.name(index)]))
        lost = [world.place(holder) for holder in shards.files[first].holders[:2]]
        for place in lost:
            place.lose_power()
        await finished(world, job, within_s=90)
        for place in lost:
            place.start()

    play(story, World(0, BLOCKS))


def copied(record):
    return len(record.layout.blocks.saved()) if record.layout and record.layout.blocks else 0


def test_copies_that_were_made_outlive_an_epoch_that_ends_before_the_last():
    async def story(world):
        slow, lost = followers(world)[:2]
        world.wires.delays.append(
            lambda flight: flight.kind == "SaveBlock" and flight.callee is slow and 60.0
        )
        job = await users.submit(world, exchanges=60, grid=GRID)
        await world.when(written(lambda record: copied(record) == BLOCKS - 1))
        world.wires.delays.clear()
        later = requests(world, "Shuffle", "SaveBlock")
        restart(lost)
        await world.when(written(lambda record: record.layout.loaded))
        assert all((flight.kind, flight.callee) == ("SaveBlock", slow) for flight in later)
        await finished(world, job)

    play(story, World(0, BLOCKS))


def test_on_one_host_only_the_first_failure_reads_the_input_again():
    async def story(world):
        job = await users.submit(world, exchanges=60, grid=GRID)
        await world.when(written(lambda record: record.version))
        assert world.records[job].layout.blocks is None
        restart(followers(world)[0])
        await world.when(written(lambda record: copied(record) == BLOCKS))
        reads = requests(world, "Shuffle")
        restart(followers(world)[1])
        assert (await finished(world, job)).epoch > 2 and not reads

    play(story, World(0, BLOCKS, one_host=True))


@pytest.mark.parametrize(("known_from", "last_request"), [("rows", "SurveyPiece"), ("labels", "Build")])
def test_a_job_is_refused_as_soon_as_it_is_known_to_be_too_large(known_from, last_request, plant):
    @plant(needs, "block_memory")
    def huge(block_memory, extent, *rest):
        is_known = known_from == "rows" or extent.entries < extent.rows
        return replace(block_memory(extent, *rest), fitting=10**13 * is_known)

    async def story(world):
        seen = requests(world, "SurveyPiece", "Shuffle", "Build", "Serve", "Work")
        job = await users.submit(world)
        await users.until(world, lambda: world.records[job].state == "failed")
        assert "GB of memory on m" in world.records[job].reason and seen[-1].kind == last_request
        await world.control.delete(job)

    play(story, World(0))


# Planted bugs.


def test_receipts_that_are_forgotten_while_their_rows_are_kept(plant):
    @plant(Drafts, "report")
    def forgetful(report, drafts):
        for draft in drafts.by_block.values():
            draft.receipts = Receipts.none(draft.receipts.pieces)
        return report(drafts)

    assert_caught_by_both(plant, lambda: play(restart_in_the_shuffle, World(0, BLOCKS)))


def test_rows_that_an_epochs_end_drops_after_their_receipt(plant):
    @plant(Drafts, "prepare")
    def tidy(prepare, drafts, *arguments):
        for draft in drafts.by_block.values():
            draft.waiting.clear()
        prepare(drafts, *arguments)

    @plant(Draft, "absorb")
    def late(*_):
        pass

    assert_caught_by_both(plant, lambda: play(restart_in_the_shuffle, World(0, BLOCKS)))


def test_a_begun_piece_that_is_sent_again_from_its_start(plant):
    @plant(shuffle_steps, "owed")
    def from_the_start(owed, *arguments):
        return (each._replace(start=0) for each in owed(*arguments))

    assert_caught("overlaps an earlier one", restart_in_the_shuffle, BLOCKS)


@pytest.mark.usefixtures("_slow_reading")
def test_a_load_whose_readers_keep_nothing(monkeypatch):
    monkeypatch.setattr(shuffle_steps, "FAILURES_EXPECTED_AFTER", 1000)
    with pytest.raises(AssertionError, match="never ends"):
        play(lose_a_block_in_every_reading, World(0, BLOCKS))


@pytest.mark.usefixtures("_slow_reading")
def test_a_reader_that_keeps_the_receipts_without_the_rows(plant):
    @plant(Drafts, "keep")
    def empty(keep, drafts, split):
        keep(drafts, split._replace(chunks={}))

    assert_caught_by_both(plant, lambda: play(lose_a_block_in_every_reading, World(0, BLOCKS)))


def test_a_begun_piece_that_is_taken_for_whole(plant):
    @plant(shuffle_steps, "owed")
    def only_the_unread(owed, *arguments):
        return (each for each in owed(*arguments) if not each.start)

    assert_caught("a block lacks some of the input", restart_in_the_shuffle, BLOCKS)


def test_a_job_that_says_loaded_before_its_third_copies(plant):
    @plant(Store, "await_copies")
    async def hasty(*_):
        return []

    @plant(inventory, "repair")
    async def trusting(_, caller, files, *rest):
        return dict(files), True

    assert_caught("loading: the job is loaded, and", loaded_from_own_disks, BLOCKS)


@pytest.mark.parametrize("flaw", ["damaged", "unreadable"])
def test_a_block_whose_copies_are_all_spoilt_is_rebuilt_from_the_input(flaw):
    async def story(world):
        job = await training(world, exchanges=40, grid=(4, 1, 1))
        await users.until(world, lambda: world.records[job].layout.loaded)
        for place in world.places:
            for name, file in place.platter.files.items():
                if "-blocks/" in name:
                    setattr(file, flaw, True)
        followers(world)[0].kill()
        await finished(world, job)

    play(story, World(0))


def test_senders_wait_only_for_a_block_that_is_far_behind_whose_node_then_reads_no_more(plant, monkeypatch):
    monkeypatch.setattr(shuffler, "ABSORB_BYTES", least := 100)
    monkeypatch.setattr(shuffler, "MOST_WAITING_ABSORBS", 4)
    monkeypatch.setattr(shuffle_steps, "BUNDLE_ROWS", 1)
    after_chunks, after_bundles = [], []

    def backlogs(node):
        drafts = node._drafts.by_block.values()
        return [draft.waiting_bytes for draft in drafts if not draft.receipts.are_complete()]

    @plant(shuffler.Shuffler, "_absorb")
    async def slowly(absorb, *arguments):
        await asyncio.sleep(0.3)
        await absorb(*arguments)

    @plant(shuffler.Shuffler, "deliver")
    async def deliver(original, node, request):
        await original(node, request)
        after_chunks.extend(backlogs(node))

    @plant(shuffler.Shuffler, "shuffle")
    async def shuffle(original, node, request):
        rows = await original(node, request)
        after_bundles.extend(backlogs(node))
        return rows

    async def story(world):
        world.input_holders = [[followers(world)[0].machine]] * 4
        await finished(world, await users.submit(world, exchanges=2, grid=GRID))

    play(story, World(0, BLOCKS))
    assert max(after_bundles) < least <= max(after_chunks) < 4 * least
