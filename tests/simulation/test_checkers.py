"""The checkers can fail: each test plants a bug, and sees it caught."""

import asyncio
import copy

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.access.parts import Parts
from elastic_cp.protocol.core import row_counts
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.epochs.durability import NewFiles
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.load import checks
from elastic_cp.protocol.load.shuffler import Shuffler
from elastic_cp.protocol.nodes.membership import Membership
from elastic_cp.protocol.storage import store
from elastic_cp.protocol.storage.store import Store
from elastic_cp.protocol.train import live_center
from elastic_cp.protocol.train import messages as m
from elastic_cp.protocol.train.owner import Owner, by_mode
from elastic_cp.protocol.train.relay import Relay
from elastic_cp.protocol.train.shard_server import Serving
from elastic_cp.protocol.train.steps import Steps
from elastic_cp.protocol.train.worker import Working
from elastic_cp.tensor.blocks.draft import Draft
from tests.simulation import users
from tests.simulation.checkers import Violation
from tests.simulation.disk import Platter
from tests.simulation.scenarios import (
    finished,
    followers,
    lose_a_holder_before_the_commit,
    play,
    training,
    written,
)
from tests.simulation.world import World


async def one_job(world):
    await finished(world, await users.submit(world))


def assert_caught(message, story=one_job, machines=4, width=None):
    with pytest.raises(Violation, match=message):
        play(story, World(0, machines, width=width))


def assert_caught_by_both(plant, run):
    """A wrong tensor is caught by the load's own checks, and without them by the simulator's."""
    with pytest.raises(Violation, match="a check has failed"):
        run()
    plant(checks, "_checked")(lambda *_: {})
    with pytest.MonkeyPatch.context() as patch, pytest.raises(Violation, match="loading: found"):
        patch.setattr(row_counts, "require_stored", lambda _: None)
        run()


def test_nothing_is_caught_without_a_bug():
    play(one_job, World(0))


def test_a_doubled_exchange(plant):
    @plant(Owner, "parts")
    async def twice(parts, owner, exchanges):
        found = await parts(owner, exchanges)
        return [
            {mode: replace(each, rows=2 * each.rows) for mode, each in part.items()}
            if named == (1, 3)
            else part
            for part, named in zip(found, exchanges.items(), strict=True)
        ]

    assert_caught("P2: .* block 1 is not counted once")


def test_a_partial_exchange(plant):
    @plant(Serving, "stage")
    async def one_shard_left_out(stage, serving, request):
        left_out = (request.shard, request.block, request.sequence) == (0, 1, 3)
        await stage(serving, replace(request, part={}) if left_out else request)

    assert_caught("P2: .* block 1 is applied in part")


def test_an_exchange_that_a_step_names_and_no_shard_applies(plant):
    @plant(Serving, "stage")
    async def all_left_out(stage, serving, request):
        left_out = (request.block, request.sequence) == (1, 3)
        await stage(serving, replace(request, part={}) if left_out else request)

    assert_caught("P2: the center holds")


async def one_job_with_a_straggler(world):
    world.places[-1].slowness = 1.05
    await finished(world, await users.submit(world, exchanges=20, grid=(6, 1, 1)))


def test_nothing_is_caught_in_rows_without_a_bug():
    play(one_job_with_a_straggler, World(0, 6, width=3))


def test_a_sum_that_leaves_an_exchange_out(plant):
    @plant(Relay, "_add_up")
    async def all_but_one(add_up, relay, request, proposals):
        return await add_up(relay, request, {mode: each[:2] for mode, each in proposals.items()})

    assert_caught("P2", one_job_with_a_straggler, machines=6, width=3)


def test_a_sum_that_holds_an_exchange_which_the_step_does_not_name(plant):
    @plant(Relay, "_add_up")
    async def all_that_is_staged(add_up, relay, request, _):
        read = {block: reading.number for block, reading in relay._readings.items()}
        named = dict(request.exchanges)
        staged = relay._staged.items()
        parts = [part for b, (sequence, part) in staged if b in named or sequence > read.get(b, 0)]
        return await add_up(relay, request, by_mode(parts))

    async def story(world):
        slow = world.places[-1], world.places[0]
        world.wires.delays.append(
            lambda flight: flight.kind == "Announce" and flight.caller.place in slow and 0.1
        )
        await one_job_with_a_straggler(world)

    assert_caught("P2", story, machines=6, width=3)


def test_a_relay_that_hands_out_the_rows_of_an_earlier_step(plant):
    @plant(Relay, "read")
    async def hasty(read, relay, block, sequence):
        return await read(relay, block, sequence - 1 if sequence == 3 else sequence)

    assert_caught("P2", one_job_with_a_straggler, machines=6, width=3)


def test_a_version_saved_on_one_machine(plant):
    @plant(Store, "save_bytes")
    async def here_twice(save, own, name, value, replica_holders, *rest):
        return await save(
            own,
            name,
            value,
            [store.ReplicaHolder.of(own._host.me)] if "version" in name else replica_holders,
            *rest,
        )

    @plant(NewFiles, "_short")
    def unjudged(*_):
        return []

    assert_caught("P1: version 1 is committed, and was never durable on two machines")


def test_a_missing_fsync(plant):
    @plant(Platter, "sync")
    def skipped(sync, platter, file):
        if "version" not in file.name:
            sync(platter, file)

    assert_caught("P1: version 1 is committed, and was never durable")


def test_a_write_that_is_acknowledged_before_it_is_durable(plant):
    @plant(Store, "_write")
    async def hasty(write, own, name, data):
        writing = asyncio.ensure_future(write(own, name, data))
        if "version" not in name:
            await writing

    async def story(world):
        for place in world.places:
            place.platter.latency_s = 0.1
        await one_job(world)

    assert_caught("P1: version . is committed, and was never durable", story)


def test_acknowledgements_that_outlive_a_restart(plant):
    @plant(View, "confirm")
    async def skipped(*_):
        pass

    @plant(NewFiles, "_short")
    def unjudged(*_):
        return []

    assert_caught("P1: version 2 is committed", lose_a_holder_before_the_commit, machines=3)


def test_a_recovery_from_an_older_version(plant):
    @plant(View, "__init__")
    def from_the_oldest(init, view, cluster, writer, *rest):
        writer._claim.record = replace(writer.record, manifests=writer.record.manifests[:1])
        init(view, cluster, writer, *rest)

    @plant(View, "go_on")
    def without_a_write(go_on, view, _):
        pass

    @plant(live_center, "is_newer")
    def nothing_in_memory(*_):
        return False

    async def story(world):
        job = await users.submit(world, exchanges=20)
        await world.when(written(lambda record: record.version == 2))
        followers(world)[0].kill()
        await finished(world, job)

    assert_caught("P1: version 3 does not descend", story)


async def a_worker_is_lost_between_versions(world):
    world.places[-1].slowness = 10
    job = await training(world, exchanges=6, grid=(4, 1, 1))
    await asyncio.sleep(0.9)
    followers(world)[0].kill()
    await finished(world, job, within_s=180)


async def unsaved_private_rows_are_lost(world):
    world.places[-1].slowness = 10
    job = await training(world, exchanges=6, grid=(4, 1, 1))
    lost, problem = followers(world)[0], world.records[job].layout.problem
    block = world.places.index(lost)

    def has_unsaved_private_rows():
        """And a survivor has read a step that counts them, so that a recovery needs them."""
        (kept,) = followers(world)[1].node._roles[job].session.kept.values()
        read = m.Snapshot.unpacked(kept.snapshot).sequences[block]
        return read >= world.center.last_private(problem, block) > world.records[job].latest.sequences[block]

    await users.until(world, has_unsaved_private_rows)
    lost.kill()
    await finished(world, job, within_s=180)


def test_nothing_is_caught_in_a_recovery_from_memory_without_a_bug():
    play(a_worker_is_lost_between_versions, World(0))
    play(unsaved_private_rows_are_lost, World(0))


def test_lost_private_rows_that_are_not_refitted(plant):
    @plant(Working, "_refit")
    async def skipped(refit, working, work, replica, factors, stopped):
        return factors

    assert_caught("P2: .* is applied in part", unsaved_private_rows_are_lost)


def test_a_save_before_the_lost_private_rows_are_refitted(plant):
    @plant(Steps, "_keep_sealing")
    async def heedless(keep_sealing, steps, wants_pin, pinned):
        recovering, steps._unfitted = bool(steps._unfitted), set()
        await keep_sealing(steps, lambda: wants_pin() or (recovering and not steps.saving), pinned)

    @plant(Working, "_refit")
    async def slow(refit, *arguments):
        await asyncio.sleep(2)
        return await refit(*arguments)

    assert_caught("P2: in version .* is applied in part", unsaved_private_rows_are_lost)


def test_shards_that_are_resumed_from_different_steps(plant):
    @plant(live_center, "_sources")
    def one_from_the_slowest(sources, view, shards, alike):
        holders = [
            live_center.Holder(node, *each)
            for node in view.opened
            for each in view.opened[node].positions.items()
        ]
        return sources(view, shards, alike) | {shards[0]: min(holders, key=lambda each: each.position.step)}

    assert_caught("P2: .* is applied in part", a_worker_is_lost_between_versions)


def test_a_resumption_from_rows_that_are_older_than_the_latest_version(plant):
    @plant(live_center, "is_newer")
    def the_older(is_newer, position, record):
        return position.step < record.latest.step

    assert_caught("P1: version . does not descend", a_worker_is_lost_between_versions)


def test_a_mixed_export(plant):
    records = []

    @plant(Parts, "fetch")
    async def one_older_shard(fetch, parts, shard, holder, inventory, *more):
        if shard == 0:
            older = records[0].manifests[0]
            inventory.holders[older.shards.name(0)] = [holder]
            parts = copy.copy(parts)
            parts.sources = (older.shards, *parts.sources[1:])
        return await fetch(parts, shard, holder, inventory, *more)

    async def story(world):
        job = await users.submit(world)
        await world.when(written(lambda record: record.version == 2))
        records.append(await world.control.cancel(job))
        await users.export(world, job)

    assert_caught("P4: the exported rows of .* are not those of version 2", story, machines=2)


def test_a_wrong_fit(plant):
    scores = {}

    @plant(Working, "score")
    async def one_stale_term(score, working, request):
        term = await score(working, request)
        return scores.setdefault(0, term) if request.block == 0 else term

    assert_caught("P3: version 2 reports a loss")


def test_a_piece_that_is_loaded_twice(plant):
    @plant(Draft, "accept")
    def twice(accept, draft, stretches, chunk):
        accept(draft, stretches, chunk)
        if stretches[0].piece == 0:
            draft.waiting.append(chunk)

    assert_caught_by_both(plant, lambda: play(one_job, World(0)))


def test_a_sweep_that_takes_a_kept_file(plant):
    @plant(Store, "sweep")
    async def greedy(sweep, own, job, retention):
        await sweep(own, job, replace(retention, keep=()))

    assert_caught("P1: .* deletes")


def test_files_that_are_never_removed(plant):
    @plant(Store, "sweep")
    async def skipped(*_):
        pass

    assert_caught("cleanup")


def test_a_job_that_never_ends(plant):
    @plant(Serving, "save")
    async def never(*_):
        raise Refused("disk", "planted")

    async def story(world):
        await users.submit(world, exchanges=2)

    assert_caught("progress: job .* is stalled", story)


def test_a_leaked_task(plant):
    @plant(Shuffler, "prepare")
    async def leaky(prepare, loader, request):
        await asyncio.wait([asyncio.ensure_future(asyncio.sleep(1e6))], timeout=0)
        return await prepare(loader, request)

    assert_caught("leak")


def test_a_stall_that_is_not_reported(plant):
    @plant(Membership, "tick")
    def timeless(_, members, now):
        members._ticked_at = now  # Awake, but counting no silence.

    async def story(world):
        job = await training(world)
        followers(world)[0].pause()
        await finished(world, job)

    assert_caught("P4: job .* is running", story)
