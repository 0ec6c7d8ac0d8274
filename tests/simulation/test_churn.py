"""A load among machines that go and come: a lost one costs its own work, and a new one takes its share."""

import asyncio
import itertools
import random
from collections import Counter, defaultdict
from unittest import mock

import pytest

from elastic_cp.protocol.jobs import evacuation
from elastic_cp.protocol.load import grid_choice, retransmission, shuffler
from elastic_cp.tensor.scatter.receipts import Receipts, Stretch, Unsent, owed
from tests.simulation import inputs, users
from tests.simulation.by_slice import reassigning
from tests.simulation.checkers import Violation
from tests.simulation.faults import Faults
from tests.simulation.scenarios import finished, followers, play, request, training
from tests.simulation.test_loading import nth, requests
from tests.simulation.world import World


def fine_world(seed):
    world = reassigning(World(seed, 5))
    world.limits += [(grid_choice, "FINE_BLOCK_ROWS", 12), (shuffler, "SPLIT_ROWS", 1)]
    return world


def in_epoch(kind, number):
    return lambda seen: request(kind)(seen) and seen.detail.request.epoch.number == number


async def at_its_first_order(world):
    return (await world.when(request("Shuffle"), lambda seen: seen.place.lose_power())).place


async def amid_the_deliveries(world):
    one = followers(world)[0]
    await world.when(nth(request("Deliver"), 3), lambda _: one.lose_power())
    return one


async def lose_two_in_turn(world, lose_one=at_its_first_order, shares=([1, 1],)):
    plans, read = requests(world, "Prepare"), defaultdict(dict)

    async def noting(node, request, shuffle=shuffler.Shuffler.shuffle):
        reader = world.place(node._session.host.me.id)
        read[request.epoch.number] |= {order.number: reader for order in request.orders}
        return await shuffle(node, request)

    with mock.patch.object(shuffler.Shuffler, "shuffle", noting):
        job = await users.submit(world, exchanges=3)
        one = await lose_one(world)
        await world.when(in_epoch("CountLabels", 2))
        (other := next(each for each in read[2].values() if each is not world.leader)).lose_power()
        assert (await finished(world, job)).layout.epoch == 3
    assert read[3].keys() == {piece for piece, reader in read[2].items() if reader is other}
    before, after = ({p.request.epoch.number: p.request.destinations for p in plans}[n] for n in (2, 3))
    heirs = Counter(after[block] for block in before if before[block] != after[block])
    lost = Counter(before.values())[other.member.address]
    assert sorted(heirs.values()) in shares and heirs.total() == lost
    one.start()
    other.start()


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("lose_one", [at_its_first_order, amid_the_deliveries])
def test_only_a_lost_nodes_pieces_are_read_again_and_its_blocks_are_built_on_several(seed, lose_one):
    play(lambda world: lose_two_in_turn(world, lose_one), fine_world(seed))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("lose_one", [at_its_first_order, amid_the_deliveries])
def test_heirs_share_as_evenly_as_can_be_where_the_blocks_outnumber_them(seed, lose_one):
    (world := fine_world(seed)).limits.append((grid_choice, "FINE_BLOCKS_A_NODE", 4))
    play(lambda world: lose_two_in_turn(world, lose_one, ([1, 1, 1], [1, 1, 2])), world)


def test_chunks_of_one_piece_that_are_sent_again_in_any_order(plant):
    @plant(retransmission.Resending, "_resend")
    async def unordered(resend, self, split, blocks, earlier, arrival):
        await asyncio.sleep(0.1 * (not earlier))
        await resend(self, split, blocks, [], arrival)

    with pytest.raises(Violation, match="leaves a gap"):
        play(lose_two_in_turn, fine_world(0))


@pytest.mark.parametrize("seed", range(8))
def test_a_finely_cut_load_amid_random_faults(seed):
    async def story(world):
        faults, job = Faults(world, "m4", subtle=seed % 3 == 0), await users.submit(world, exchanges=3)
        await world.when(request("Prepare"))
        world.mounts.delay_s.update({place.machine: 1.5 for place in world.places})
        followers(world)[0].kill()
        faults.plan(8, 12.0)
        await asyncio.sleep(14)
        await faults.stop()
        for place in world.places:
            place.start()
        await finished(world, job, 180)

    play(story, fine_world(seed))


@pytest.mark.parametrize("seed", range(40))
def test_what_is_sent_again_and_what_is_read_again_complete_every_block_once(seed):
    draw, pieces, rows = random.Random(seed), 4, 6

    def splits():
        """One reader's, which cuts the pieces in its own way."""
        stretches = []
        for piece in draw.sample(range(pieces), draw.randint(1, pieces)):
            cuts = [0, *sorted(draw.sample(range(2, rows, 2), draw.randrange(3)))]
            for start, stop in itertools.pairwise(cuts):
                yield (*stretches, Stretch(piece, start, stop))
                stretches = []
            stretches.append(Stretch(piece, cuts[-1], rows, Unsent()))
        yield tuple(stretches)

    receipts = {block: Receipts.none(pieces) for block in range(3)}
    for own in receipts.values():
        for split in list(splits())[: draw.randrange(4)]:
            own.enter(split)
    kept = [split for _ in range(3) for split in splits() if draw.random() < 0.8]
    draw.shuffle(kept)
    resent, unread = retransmission.plan_resending(owed(pieces, receipts), dict(enumerate(kept)))
    assert all(receipts[block].enter(kept[at]) for at, blocks in resent for block in blocks)
    assert unread == sorted(owed(pieces, receipts))
    assert not retransmission.plan_resending(unread, dict(enumerate(kept)))[0]


@pytest.mark.parametrize(("read_s", "blocks"), [(0.0, 2), (5.0, 4)])
def test_a_load_that_is_long_enough_is_cut_anew_for_machines_that_join(read_s, blocks):
    async def story(world):
        job = await users.submit(world, exchanges=2)
        await world.when(request("Prepare"), lambda _: world.mounts.delay_s.update(m0=read_s, m1=read_s))
        for number in range(2, inputs.FILE_COUNT):
            world.add_place(f"m{number}").start()
        assert (await finished(world, job)).layout.grid.blocks == blocks

    play(story, World(0, 2))


@pytest.mark.parametrize(("exchanges", "moves"), [(14, 0), (80, 1)])
def test_a_large_fit_leaves_a_stopping_machine_only_if_it_does_not_end_soon(exchanges, moves):
    async def story(world):
        job = await training(world, exchanges=exchanges)
        epoch = world.records[job].epoch
        assert not await users.give_notice(world, followers(world)[0].machine)
        record = await finished(world, job)
        assert record.epoch == epoch + moves and not any(event.kind == "failure" for event in record.events)

    play(story, reassigning(World(0, 5)))


def test_while_failures_keep_coming_the_blocks_are_stored_before_the_search():
    async def story(world):
        job, lost = await users.submit(world, exchanges=3), []
        for epoch in (1, 2):
            await world.when(in_epoch("CountLabels", epoch))
            lost.append(followers(world)[epoch])
            lost[-1].lose_power()
        await world.when(request("RunTrial"))
        assert evacuation.are_stored(world.records[job].layout)
        await finished(world, job)
        for place in lost:
            place.start()

    play(story, fine_world(0))
