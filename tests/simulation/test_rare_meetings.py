"""Meetings of faults that random seeds reach once in many thousands. Each is played twice: as the code is,
and with its bug put back, so a story that no longer reaches its bug fails.
"""

import asyncio
import contextlib
import math

import pytest

from elastic_cp.protocol.core import registry
from elastic_cp.protocol.core.peers import Peers, TryPath
from elastic_cp.protocol.core.ports import Entry, Unreachable
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.epochs.view import JobWriter, View
from elastic_cp.protocol.jobs import election, epoch_monitor
from elastic_cp.protocol.jobs.leader import Leader
from elastic_cp.protocol.load import copies
from elastic_cp.protocol.nodes.membership import Membership
from elastic_cp.protocol.storage.messages import Sweep
from tests.simulation import counting, users
from tests.simulation.checkers import Violation
from tests.simulation.disk import Threads
from tests.simulation.faults import Faults
from tests.simulation.scenarios import (
    SEEDS,
    finished,
    followers,
    holders,
    play,
    reply,
    request,
    scenario,
    stalled,
    training,
    written,
)
from tests.simulation.world import World, narrow_tree


def guards(owner, name, bug, *, shows_as, machines=4, nodes_a_machine=1, limits=()):
    """Makes a test of a story, which must fail with the words `shows_as` when `owner.name` is `bug`."""

    def world_of(seed):
        world = World(seed, machines, nodes_a_machine)
        world.limits += limits
        return world

    def make_test(story):
        @pytest.mark.parametrize("seed", range(SEEDS))
        def test(seed, monkeypatch):
            play(story, world_of(seed))
            monkeypatch.setattr(owner, name, bug, raising=name != "_undecided")
            with pytest.raises((AssertionError, Violation), match=shows_as):
                play(story, world_of(seed))

        test.__doc__ = story.__doc__
        return test

    return make_test


async def within(world, seconds, condition, complaint):
    deadline = world.now + seconds
    while not condition():
        assert world.now < deadline, complaint
        await asyncio.sleep(0.05)


def restart(*places):
    for place in places:
        place.kill()
        place.start()


@guards(
    JobWriter,
    "_undecided",
    property(lambda _: False, lambda *_: None),
    shows_as="hides the stall",
    machines=2,
)
async def test_a_stall_is_written_after_a_cancelled_write_that_lands(world):
    """The write that ends a stall is cancelled by the same stall, and lands all the same."""

    def lands_late(key, value):
        is_loading = (
            key.startswith("jobs/") and registry.decode(Entry(value, 0), JobRecord).state == "loading"
        )
        return is_loading and 1.0

    full = followers(world)[0].platter
    full.full = True
    job = await users.submit(world)
    await stalled(world, job, "No space left")
    world.ledger.landings.append(lands_late)
    await world.when(request("Prepare"))
    await asyncio.sleep(4)
    assert world.records[job].state == "stalled", "the record hides the stall"
    world.ledger.landings.clear()
    full.full = False


@guards(Membership, "is_aside_for_cut", lambda *_: False, shows_as="keeps the lease")
async def test_a_leader_that_cannot_reach_the_only_holder_gives_way_to_it(world):
    """The holder's heartbeats are answered, so it has no complaint of its own."""
    leader, holder = world.leader, followers(world)[0]
    world.input_holders = [[holder.machine]] * 4
    job = await users.submit(world)
    await world.when(request("Prepare"))
    mend = world.wires.cut([leader], [holder], replies_pass=True)
    await within(world, 30, lambda: world.leader is holder, "the leader keeps the lease")
    await finished(world, job)
    mend()


@guards(election, "DEPOSED_S", -math.inf, shows_as="took the lease back")
async def test_two_nodes_that_are_cut_off_do_not_keep_the_lease_between_them(world):
    """The sound nodes are kept from the ledger for long enough that the deposed one is the first to look."""
    deposed, (successor, *sound) = world.leader, followers(world)
    world.ledger.stranded += sound
    mends = [Faults(world, None).isolate(place) for place in (deposed, successor)]
    await users.until(world, lambda: world.leader is successor)
    await asyncio.sleep(1)
    world.ledger.stranded.clear()
    await users.until(world, lambda: world.leader is not successor)
    assert world.leader in sound, "it took the lease back"
    for mend in mends:
        mend()


@scenario(machines=9)
async def test_a_node_that_reaches_only_the_leader_does_not_hold_the_job_up(world):
    job = await training(world, exchanges=30, grid=(3, 2, 1), owners=1)
    nodes = await world.control.nodes()
    faulty = next(world.place(node.member.id) for node in nodes if set(node.roles) == {"worker"})
    mend = world.wires.cut(
        [faulty], [each for each in followers(world) if each is not faulty], replies_pass=True
    )
    await within(world, 45, lambda: world.records[job].state == "converged", "the job is held up")
    mend()


@guards(Membership, "is_aside_for_cut", Membership.is_aside, shows_as="was offered", machines=3)
async def test_a_machine_that_keeps_crashing_is_not_offered_the_lease(world):
    leader, crashing = world.leader, followers(world)[0]
    for _ in range(3):
        restart(crashing)
        await asyncio.sleep(1)
    world.input_holders = [[crashing.machine]] * 4
    world.unmounted.append(crashing.machine)
    await stalled(world, await users.submit(world), "is not mounted")
    await asyncio.sleep(15)
    assert world.leader is leader and world.lease.term == 1, "the lease was offered"
    world.unmounted.clear()


def without_its_own_patience(self, deference_s=election.Election._deference_s):
    lease = self._following.lease
    crashed_leading = lease is not None and lease.leader.id == self._me.id
    return deference_s(self) - crashed_leading * self._following.pulse.patience_s


@guards(election.Election, "_deference_s", without_its_own_patience, shows_as="won the lease back")
async def test_a_leader_that_crashes_does_not_win_the_lease_back_on_a_slow_ledger(world):
    """The others wait for the ledger, whose slowness the restarted node is spared."""
    crashing = world.leader
    world.ledger.stranded += followers(world)
    restart(crashing)
    await asyncio.sleep(2)
    world.ledger.stranded.clear()
    await users.until(world, lambda: world.lease.term > 1)
    assert world.leader is not crashing, "it won the lease back"


async def only_for_versions(self, holders=None, confirm=View.confirm):
    if holders is None:
        await confirm(self)


@guards(View, "confirm", only_for_versions, shows_as="durab", machines=3)
async def test_a_holder_of_a_searchs_model_is_wiped_before_the_second_copy_is_durable(world):
    def is_model(flight):
        return flight.kind == "Put" and "-found-" in flight.request.name

    job = await users.submit(world, grid=(1, 1, 1))
    await world.when(written(lambda record: record.state == "running"))
    searcher = next(
        world.place(node.member.id) for node in await world.control.nodes() if "worker" in node.roles
    )
    holder = next(place for place in followers(world) if place is not searcher)
    world.wires.delays.append(lambda flight: is_model(flight) and flight.callee is not holder and 1.0)
    searcher.platter.full = True
    await world.when(reply("Put", at=holder))
    await asyncio.sleep(0.5)
    holder.lose_power()
    holder.platter.become({})
    await asyncio.sleep(2)
    searcher.platter.full = False
    world.wires.delays.clear()
    holder.start()
    await finished(world, job)


async def with_unreadable_blocks(world):
    """A job with uploaded input, and the copies of its blocks."""
    job = await training(world, exchanges=60, grid=(4, 1, 1), upload=True)
    await users.until(world, lambda: world.records[job].layout.loaded)
    spoilt = [file for name, files in world.written.items() if "-blocks/" in name for file in files]
    for file in spoilt:
        file.unreadable = True
    return job, spoilt


@guards(copies, "is_at_hand", lambda _, source: not source.upload, shows_as="not rebuilt")
async def test_a_block_that_no_disk_can_read_is_rebuilt_from_uploaded_input(world):
    job, _ = await with_unreadable_blocks(world)
    followers(world)[0].kill()
    await within(world, 60, lambda: world.records[job].state == "converged", "the block was not rebuilt")


@guards(copies, "is_at_hand", lambda *_: True, shows_as="never tried again", machines=6)
async def test_an_unreadable_block_is_tried_again_while_the_uploads_are_outside_the_view(world):
    job, spoilt = await with_unreadable_blocks(world)
    upload = world.records[job].uploads[0]
    drained = next(place for place in holders(world, upload.name) if place is not world.leader)
    world.wires.delays.append(
        lambda flight: flight.kind == "Get" and flight.request.name == upload.name and 100.0
    )
    for place in holders(world, upload.name):
        if place is not drained:
            del place.platter.files[upload.name]
    await world.control.drain(drained.id)
    restart(*followers(world))
    await asyncio.sleep(10)
    assert world.records[job].state == "stalled"
    for file in spoilt:
        file.unreadable = False
    await within(world, 60, lambda: world.records[job].state == "converged", "it was never tried again")
    world.wires.delays.clear()


@guards(epoch_monitor, "_gains", lambda *_: False, shows_as="slow disk", machines=3)
async def test_a_search_takes_in_a_machine_that_returns_to_get_round_a_slow_disk(world):
    away, slow = followers(world)
    away.kill()
    await asyncio.sleep(5)
    job = await users.submit(world, period_ms=500)
    await world.when(request("RunTrial"))
    slow.platter.latency_s = 3.0
    away.start()

    def has_searched():
        return (found := world.records[job].searches.get(counting.RANK)) and found.standings.done

    await within(world, 8, has_searched, "the search waited for the slow disk")
    slow.platter.latency_s = 0.005


def below(world, inner):
    return [place for place in followers(world) if place.node._following.parent == inner.member.address]


@guards(
    Peers,
    "call_or_avoid",
    Peers.call,
    shows_as="every call waits",
    limits=narrow_tree(2),
)
async def test_a_link_that_only_the_tree_uses_is_not_waited_for_again_and_again(world):
    """The child's heartbeats still get through, and so do the leader's direct calls."""
    await asyncio.sleep(2)
    inner = next(place for place in followers(world) if below(world, place))
    inner.works = False  # So it has nothing of its own to send.
    restart(inner)
    await asyncio.sleep(10)
    job = await training(world, exchanges=30, method="sync", grid=(3, 1, 1), owners=3)
    mend = world.wires.cut([inner], below(world, inner)[:1], replies_pass=True)
    await within(world, 30, lambda: world.records[job].ended, "every call waits for the link")
    mend()


async def _answer_any_sweep(leader, request, handle=Leader.handle):
    if isinstance(request, Sweep):
        known = leader._catalog._retentions
        return {job: known[job] for job in request.jobs if job in known}
    return await handle(leader, request)


@guards(Leader, "handle", _answer_any_sweep, shows_as="cleanup: .* still has", limits=narrow_tree(2))
async def test_a_deposed_leader_does_not_tell_the_nodes_below_it_what_to_keep(world):
    """Without the ledger it does not learn that it is deposed, and its records grow old."""
    await asyncio.sleep(2)
    while not below(world, world.leader):
        restart(world.leader)
        await asyncio.sleep(10)
    job, deposed = await training(world, exchanges=30), world.leader
    world.ledger.stranded += [deposed, *below(world, deposed)]  # So another node takes over.
    await finished(world, job)
    await asyncio.sleep(5)
    world.ledger.stranded.clear()


async def _greet_once(peers, key, address, *_, urgent):
    with contextlib.suppress(Unreachable):
        await peers.call(address, TryPath())
        peers._failing.pop(key, None)


@guards(Peers, "_greet", _greet_once, shows_as="sound path", machines=3)
async def test_two_lost_messages_do_not_hide_which_machine_is_cut_off(world):
    """The repeated shuffle waits for the victim. While it is reported too, all three look equally cut off."""
    sound, victim = followers(world)
    to_lose, mends = ["Shuffle", "TryPath"], []

    def lose(flight):
        if to_lose and (flight.kind, flight.caller.place, flight.callee) == (to_lose[0], world.leader, sound):
            if not mends:
                mends.append(world.wires.cut([victim], [world.leader, sound], urgent_pass=True))
            if flight.kind == "Shuffle" and flight.request.reads_ahead:  # That one would not wait.
                return None
            to_lose.pop(0)
            world.scheduler.after(flight.caller.silence_s, world.wires._fail, flight, "lost")
            return 1000.0
        return None

    world.wires.delays.append(lose)
    job = await users.submit(world)
    await within(world, 60, lambda: world.records[job].state == "converged", "a sound path stays reported")
    assert not to_lose
    mends[0]()


@guards(Threads, "recover", lambda _: None, shows_as="outlasts the faults", machines=2)
async def test_a_trial_that_began_on_a_slow_machine_speeds_up_when_the_faults_end(world):
    """The bug is the simulator's. A search on two machines waits for both."""
    faults = Faults(world, None)
    cure = faults.straggle(world.leader)
    job = await users.submit(world, exchanges=2, period_ms=5000, grid=(2, 1, 1))
    await world.when(request("RunTrial"))
    await asyncio.sleep(20)  # A fifth of the slow trial, so four seconds of work are left.
    cure()
    await faults.stop()
    await asyncio.sleep(3)
    assert not world.records[job].searches, "the rest of the trial was skipped"
    await within(world, 3, lambda: world.records[job].searches, "the slowdown outlasts the faults")
