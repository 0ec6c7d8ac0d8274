"""The tree: its shape, what it spares the leader, and inner nodes that fail."""

import asyncio
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from elastic_cp.client.api.statuses import look_at, status_of
from elastic_cp.protocol.access.greetings import Greeter
from elastic_cp.protocol.core import tree, tree_calls
from elastic_cp.protocol.nodes.branch import Branch
from tests.simulation import users
from tests.simulation.checkers import Violation
from tests.simulation.scenarios import finished, followers, play, request, role, scenario, training, written
from tests.simulation.test_placement import cluster
from tests.simulation.world import World

MACHINES = 40
BLOCKS = 8
A_ROUND_OF_GREETINGS_S = 20


def watch_connections(world):
    """The set that collects (caller, callee, urgent), for which real nodes keep a connection each."""
    seen = set()

    def note(happening):
        if happening.what == "request" and happening.detail.caller.place is not world.client:
            seen.add((happening.detail.caller.place, happening.place, happening.detail.request.urgent))

    world.watchers.append(note)
    return seen


def nodes_of(machines, each):
    return [replace(node, address=node.id) for node in cluster(machines, each)]


@pytest.mark.parametrize("seed", range(20))
def test_every_node_has_a_short_path_and_a_loss_moves_only_its_own_group(seed):
    draw = random.Random(seed)
    nodes = nodes_of(draw.choice((2, 30, 40, 512, 900)), draw.choice((1, 1, 3, 40)))
    whole, lost = tree.grow(nodes, nodes), draw.choice(nodes)
    assert whole == tree.grow(draw.sample(nodes, len(nodes)), nodes)
    assert max(Counter(whole.parents.values()).values()) <= tree.WIDEST + 2 * 24
    for source, destination in ((draw.choice(nodes).id, draw.choice(nodes).id) for _ in range(100)):
        path = whole.path(source, destination)
        assert len(path) <= 4 and path[-1] == destination and source not in path[:-1]
    after = tree.grow(nodes, [node for node in nodes if node != lost])
    assert {whole.parents[node] for node in after.parents if after.parents[node] != whole.parents[node]} <= {
        lost.id
    }


def received(world):
    """Counts each node's requests, made and answered."""
    counts = Counter()

    def note(seen):
        if seen.what == "request" and seen.name != "Greet":
            counts.update((seen.place, seen.detail.caller.place))

    world.watchers.append(note)
    return counts


def test_the_busiest_idle_node_has_no_more_to_do_in_a_cluster_ten_times_as_large():
    async def busiest(world):
        await users.assembled(world)
        await asyncio.sleep(4)
        counts = received(world)
        await asyncio.sleep(3)
        return max(counts.values())

    assert World(0, 80, 4).run(busiest) <= World(0, 32).run(busiest)


@scenario(machines=MACHINES)
async def test_in_a_whole_job_the_leader_talks_to_few_nodes(world):
    await asyncio.sleep(3)
    seen = watch_connections(world)
    await finished(world, await users.submit(world, exchanges=2, grid=(BLOCKS, 1, 1)))
    assert len({end for pair in seen if world.leader in pair for end in pair[:2]}) < MACHINES * 2 / 3


def inner_node(world):
    speakers = {place.node._following.neighbours.parent for place in world.places}
    return next(place for place in followers(world) if place.member.address in speakers)


@pytest.mark.parametrize("kind", ["Forward", "Announce", "Heartbeat", "Sweep"])
@pytest.mark.parametrize("fault", ["kill", "pause", "lose_power", "cut above", "cut below"])
def test_an_inner_node_that_fails_is_gone_around_and_takes_nobody_with_it(fault, kind):
    async def story(world):
        job, inner = await training(world, exchanges=30, grid=(BLOCKS, 1, 1)), inner_node(world)
        below = [place for place in followers(world) if place.node._following.parent == inner.member.address]
        await world.when(request(kind, at=inner))
        others = [world.leader] if fault == "cut above" else below
        mend = world.wires.cut([inner], others) if "cut" in fault else getattr(inner, fault)()
        record = await finished(world, job, within_s=90)
        losses = " ".join(event.text for event in record.events if event.text.startswith("stalled: lost"))
        assert record.state == "converged" and not any(f"{place.id} " in f"{losses} " for place in below)
        (mend or inner.start)()

    play(story, World(0, 9, width=3))


def fail_in_a_sum(fault, kind):
    """When the first term has reached an inner node, and another is late. The checkers add all up again."""

    async def story(world):
        job, inner = await training(world, exchanges=12, grid=(BLOCKS, 1, 1)), inner_node(world)
        late = next(
            place for place in followers(world) if place.node._following.parent == inner.member.address
        )
        world.wires.delays.append(lambda flight: flight.kind == kind and flight.callee is late and 0.3)
        await world.when(
            lambda seen: (seen.what, seen.name) == ("reply", kind) and seen.detail.caller.place is inner
        )
        if "cut" in fault:
            mend = world.wires.cut([inner], [world.leader if fault == "cut above" else late])
        else:
            mend = getattr(inner, fault)() or inner.start
        await asyncio.sleep(3.5)
        mend()
        assert (await finished(world, job, within_s=90)).state == "converged"

    play(story, World(0, 9, width=3))


@pytest.mark.parametrize("kind", ["ScoreBlock", "SaveShards"])
@pytest.mark.parametrize("fault", ["kill", "pause", "cut above", "cut below"])
def test_a_sum_holds_each_term_once_when_an_inner_node_fails_in_the_middle(fault, kind):
    fail_in_a_sum(fault, kind)


@pytest.mark.parametrize(
    "misname",
    [
        pytest.param(lambda replies: [reply or None for reply in replies], id="counted twice"),
        pytest.param(lambda replies: [reply or tree_calls.ADDED for reply in replies], id="left out"),
    ],
)
def test_a_sum_that_misnames_its_terms_is_caught(plant, misname):
    plant(tree_calls, "_added")(lambda added, request, replies: misname(added(request, replies)))
    with pytest.raises(Violation):
        fail_in_a_sum("cut below", "ScoreBlock")


@scenario(machines=9, width=3)
async def test_a_takeover_moves_no_owner(world):
    async def owners():
        return {node.member.id for node in await world.control.nodes() if "owner" in node.roles}

    job = await training(world, exchanges=40, grid=(BLOCKS, 1, 1), owners=3)
    before, lost, epoch = await owners(), world.leader, world.records[job].epoch
    lost.kill()
    await world.when(written(lambda record: record.latest.epoch > epoch))
    assert before - {lost.id} <= await owners()
    lost.start()


@scenario(machines=25, width=5)
async def test_a_lost_owners_rows_go_to_a_node_that_the_workers_are_connected_to(world):
    job = await training(world, exchanges=200, owners=3, grid=(BLOCKS, 1, 1))
    seen = watch_connections(world)
    await asyncio.sleep(A_ROUND_OF_GREETINGS_S)
    lost, epoch, earlier = await role(world, "owner"), world.records[job].epoch, set(seen)
    lost.kill()
    await world.when(written(lambda record: record.latest.epoch > epoch))
    await world.control.cancel(job)
    assert max(Counter(callee for _, callee, _ in seen - earlier).values(), default=0) < BLOCKS / 2
    lost.start()


@scenario(machines=MACHINES)
async def test_another_successor_takes_over_when_one_goes_with_the_leader(world):
    job = await training(world)
    lost = [world.leader, next(place for place in followers(world) if place.node._following.pulse.successor)]
    for place in lost:
        place.kill()
    await users.until(world, lambda: world.leader not in lost, within_s=4)
    await finished(world, job, within_s=30)
    for place in lost:
        place.start()


def test_a_node_that_vouches_for_the_dead_is_caught(plant):
    @plant(Branch, "lines")
    def everyone(_, branch):
        return [line for _, lines in branch._heard.by_sender.values() for line in lines]

    plant(Branch, "missed")(lambda *_: [])

    async def story(world):
        await training(world, exchanges=60, grid=(BLOCKS, 1, 1))
        next(
            place
            for place in followers(world)
            if place.node._following.above not in (None, world.leader.member.address)
        ).pause()
        await asyncio.sleep(20)

    with pytest.raises(Violation, match="P4"):
        play(story, World(0, 9, width=3))


@pytest.mark.parametrize("seed", range(3))
def test_replies_that_are_mixed_up_on_their_way_are_caught(plant, seed):
    async def story(world):
        world.input_holders = [[f"m{number}"] for number in (1, 3, 5, 8)]  # So that the listings differ.
        await finished(world, await users.submit(world, exchanges=2, grid=(BLOCKS, 1, 1)), 15)

    play(story, World(seed, 9, width=3))

    @plant(tree_calls, "unpack")
    def shifted(unpack, data, kind):
        return unpack(data, kind)[:: -1 if kind is tree_calls.Replies else 1]

    with pytest.raises((Violation, AssertionError)):
        play(story, World(seed, 9, width=3))


@scenario(machines=MACHINES, one_host=True)
async def test_nodes_on_one_host_keep_no_connections_for_later(world):
    await finished(world, await users.submit(world, exchanges=2))
    await asyncio.sleep(10)
    seen = watch_connections(world)
    await asyncio.sleep(A_ROUND_OF_GREETINGS_S)
    for *ends, urgent in seen:
        parents = {end.node._following.parent for end in ends}
        assert urgent and (world.leader in ends or parents & {end.member.address for end in ends})


@scenario()
async def test_status_shows_a_stall_that_the_coordinator_has_yet_to_write(world):
    job = await training(world, exchanges=60)
    paused = followers(world)[0]
    resume = paused.pause()
    await asyncio.sleep(2)
    world.ledger.landings.append(lambda *_: 5.0)
    await asyncio.sleep(1.4)
    assert world.records[job].state == "running"
    status = await status_of(world.control, world.records[job])
    assert (status.state, paused.id in status.reason) == ("stalled", True)
    world.ledger.landings.clear()
    resume()


@scenario(machines=MACHINES)
async def test_a_waiting_client_connects_to_every_node_and_hears_of_the_end_at_once(world):
    job, greeted = await training(world, exchanges=20, grid=(BLOCKS, 1, 1)), set()

    def note(happening):
        if happening.what == "request" and happening.detail.caller.place is world.client:
            greeted.add(happening.place)

    world.watchers.append(note)
    connecting = asyncio.create_task((greeter := Greeter(world.control)).run())
    ending = asyncio.ensure_future(world.when(written(lambda record: record.ended)))
    ending.add_done_callback(lambda _: ended_at.append(world.now))
    ended_at = []
    record = None
    while not (record := (await look_at(world.control, job, record))[0]).ended:
        greeter.heed(record)
    connecting.cancel()
    assert len(greeted) == MACHINES and world.now - ended_at[0] < 1
