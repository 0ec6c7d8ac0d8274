"""A lost or slow machine costs a change of a dataset only that machine's ranges."""

import asyncio
from collections import Counter

import pytest

from elastic_cp.protocol.changes import next_version, write_steps
from elastic_cp.protocol.changes.rewriter import Rewriting
from elastic_cp.protocol.epochs import allocation, handouts
from elastic_cp.protocol.listing import union
from elastic_cp.protocol.load import shuffler
from elastic_cp.protocol.load.drafts import Drafts
from elastic_cp.protocol.load.reader import Reader
from elastic_cp.protocol.windows import extent
from elastic_cp.tensor.audit.findings import FailedCheck
from elastic_cp.tensor.input import stamps
from elastic_cp.tensor.stored.rows import bounds
from tests.simulation import users
from tests.simulation.scenarios import finished, followers, holders, reply, request, written
from tests.simulation.test_datasets import play
from tests.simulation.test_refresh import refresh
from tests.simulation.world import World

MACHINES = 6
WRITE_S = 4.0


class Work:
    """Notes each range that a node begins to write. That takes a while, and longer on a slow machine."""

    def __init__(self, plant):
        self.world, self.begun, self.read = World(0, MACHINES), [], Counter()
        self.world.limits.append((allocation, "ROWS_PER_SMALLEST_BLOCK", 1))
        self.world.limits.append((allocation, "ROWS_A_NODE", 1))

        @plant(Rewriting, "_write")
        async def slowly(write, own, request, plan, draft, pace):
            place, began = self.world.place(own._session.host.me.id), self.world.now
            self.begun.append((request.block, request.part, place))
            for step in range(1, 10):
                await asyncio.sleep(WRITE_S / 10 / (1 + bool(request.part)) * place.slowness)
                pace.share, pace.seconds = step / 10, self.world.now - began
            return await write(own, request, plan, draft, pace)

        @plant(shuffler.Shuffler, "_read_and_send")
        async def counted(read, own, request):
            self.read.update(
                (order.number, self.world.place(own._session.host.me.id)) for order in request.orders
            )
            return await read(own, request)

    def play(self, story):
        async def whole(world, taps):
            await asyncio.sleep(5)
            self.begun.clear()
            self.read.clear()
            await story(world, taps)
            for place in world.places:
                place.slowness = 1
                place.start()

        play(whole, self.world)

    def assert_only_the_share_of(self, lost):
        own = {block for block, _, place in self.begun if place is lost}
        again = {block for block, count in Counter(block for block, *_ in self.begun).items() if count > 1}
        assert again <= own and {block for block, *_ in self.begun} == set(range(MACHINES))


def change(kind, taps):
    if kind == "erasure":
        return taps.erase(sorted({row.rider for row in next(iter(taps.feed.files.values()))}))
    return refresh(taps) if kind == "refresh" else taps.add(list(taps.feed.files))


MOMENTS = {
    "begun": request("Rewrite"),
    "written": reply("Rewrite"),
    "pinned": written(lambda job: job.pin),
    "loaded": reply("MeasureBaseline"),
}


@pytest.mark.parametrize("victim", ["leader", "worker"])
@pytest.mark.parametrize(
    ("kind", "moment"),
    [("add", "begun"), ("add", "written"), ("erasure", "begun"), *(("refresh", own) for own in MOMENTS)],
)
def test_only_a_lost_machines_ranges_are_written_again(plant, kind, moment, victim):
    work = Work(plant)

    async def story(world, taps):
        lost = world.leader if victim == "leader" else followers(world)[3]
        world.wires.delays.append(lambda flight: flight.kind == "AwaitCopies" and 0.5)
        gone = world.when(
            MOMENTS[moment], lambda _: world.scheduler.after(0.2 * (moment == "begun"), lost.lose_power)
        )
        job = await change(kind, taps)
        await gone
        record = await finished(world, job)
        assert record.epoch > 1 and taps.record.version == 2
        work.assert_only_the_share_of(lost)
        if moment != "loaded":
            assert (
                max(
                    Counter(piece for piece, place in work.read.elements() if place is not lost).values(),
                    default=1,
                )
                == 1
            )

    work.play(story)


@pytest.mark.parametrize("trouble", [None, "other bytes", "written to"])
def test_rows_from_a_lost_machines_copy_of_a_file_are_kept_if_the_other_copy_is_the_same(
    plant, monkeypatch, trouble
):
    work, looks = Work(plant), Counter()

    def machine():
        return asyncio.get_running_loop().name.partition(".")[0]

    def stamp(path):
        looks[machine(), path] += 1
        is_written = trouble == "written to" and machine() == lost.machine and looks[machine(), path] > 1
        return 1, 1, hash(machine()) + is_written

    @plant(Reader, "hash_files")
    async def differing(hash_files, reader, asked):
        found = await hash_files(reader, asked)
        return (
            [own[::-1] for own in found]
            if trouble == "other bytes" and lost and machine() == lost.machine
            else found
        )

    async def story(world, taps):
        nonlocal lost
        lost, other = followers(world)[:2]
        monkeypatch.setattr(stamps, "stamp", stamp)

        @plant(union, "_source")
        def on_two(source, copies, machines):
            return source({own.machine: copies[own.machine] for own in (lost, other)}, machines)

        world.wires.delays.append(
            lambda flight: flight.kind == "FindRewritten" and flight.callee is lost and 9.0
        )
        job = await change("add", taps)
        await world.when(request("Rewrite"), lambda _: lost.lose_power())
        assert (await finished(world, job)).rewrites == bool(trouble)
        assert lost in {place for _, place in work.read}
        if not trouble:
            work.assert_only_the_share_of(lost)

    lost = None
    work.play(story)


def test_a_refresh_commits_the_files_that_a_lost_machine_has_passed_on(plant):
    work = Work(plant)

    async def story(world, taps):
        lost = followers(world)[3]
        world.when(request("CountLabels"), lambda _: lost.lose_power())
        world.wires.delays.append(lambda flight: flight.kind == "OpenWindow" and 0.5)
        record = await finished(world, await refresh(taps))
        assert (record.run, len(work.begun)) == (0, MACHINES) and record.epoch > 1

    work.play(story)


@pytest.mark.parametrize("kind", ["add", "erasure"])
def test_a_change_without_a_machine_displaces_only_the_copies_that_belong_there(plant, kind):
    work = Work(plant)

    async def story(world, taps):
        def by_range():
            return [
                (own.low * MACHINES >> 32, set(holders(world, own.file.name)))
                for own in taps.record.tile_files
            ]

        homes, before, absent = dict(by_range()), set(taps.record.files()), followers(world)[3]
        absent.kill()
        await asyncio.sleep(1)
        await finished(world, await change(kind, taps))
        new = [
            own
            for own, file in zip(by_range(), taps.record.tile_files, strict=True)
            if file.file.name not in before
        ]
        ends = {end for at in range(MACHINES) for end in bounds(at, MACHINES)}
        assert not any(own.low < end < own.high for own in taps.record.tile_files for end in ends)
        unaffected = [(at, places) for at, places in new if absent not in homes[at]]
        assert len(unaffected) >= MACHINES // 2 and all(places == homes[at] for at, places in unaffected)

    work.play(story)


@pytest.mark.parametrize("kind", ["add", "erasure"])
@pytest.mark.parametrize(("slowness", "from_s"), [(3, 0.1), (3, 2.5), (20, 0.1), (20, 2.5)])
def test_a_move_off_a_slow_machine_never_makes_a_change_longer(plant, kind, slowness, from_s):
    work = Work(plant)
    work.world.measures_speeds = True

    async def story(world, taps):
        slow, begun, job = followers(world)[3], world.when(request("Rewrite")), await change(kind, taps)
        await begun
        began = world.now
        await asyncio.sleep(from_s)
        slow.slowness = slowness
        await finished(world, job, 100)
        staying_s = from_s + (WRITE_S - from_s) * slowness
        assert world.now - began < min(staying_s, 3.5 * WRITE_S) + 1
        work.assert_only_the_share_of(slow)

    work.play(story)


def test_an_erasure_spreads_a_lost_range_over_nodes_without_one_and_searches_no_other_again(plant):
    work, searched = Work(plant), Counter()
    work.world.limits += [(handouts, "ENCLOSED_BYTES", 0), (extent, "most_ranges", lambda *_: 3)]

    @plant(Rewriting, "_find_erased")
    def counted(find, own, asked):
        searched[asked.block] += 1
        return find(own, asked)

    async def story(world, taps):
        await finished(world, await change("add", taps))
        work.begun.clear()
        job = await change("erasure", taps)
        await users.until(world, lambda: len(work.begun) == 3)
        writers = {place: block for block, _, place in work.begun}
        (lost := next(place for place in writers if place is not world.leader)).lose_power()
        await finished(world, job)
        takers = [place for _, part, place in work.begun if part]
        assert len(set(takers)) == len(takers) > 1 and set(takers) - set(writers)
        assert [block for block, count in searched.items() if count > 1] == [writers[lost]]

    work.play(story)


def test_a_save_does_not_wait_for_a_replica_holder_that_was_given_up(plant):
    work = Work(plant)

    async def story(world, taps):
        mates = max(
            map(set, (holders(world, name) for name in taps.record.files())),
            key=lambda own: world.leader not in own,
        )
        begun, job = world.when(request("Rewrite")), await change("add", taps)
        await begun
        resumes = [place.pause() for place in sorted(mates, key=lambda place: place.id)[:2]]
        await finished(world, job)
        for resume in resumes:
            resume()

    work.play(story)


@pytest.mark.parametrize("trouble", ["a failed check", "a lost file", "another plan"])
def test_what_cannot_be_used_is_written_again(plant, trouble):
    work, met = Work(plant), []

    @plant(next_version, "_counted")
    def failing(count, intent, *arguments):
        if trouble == "a failed check" and intent.claimed.version == 1 and not met:
            met.append(trouble)
            raise FailedCheck("planted")
        return count(intent, *arguments)

    @plant(write_steps, "hand_out")
    def changing(hand_out, view, nodes, plan):
        if trouble == "another plan" and view.epoch.number > 1:
            plan = write_steps.replace(plan, today=plan.today + 1)
        return hand_out(view, nodes, plan)

    async def story(world, taps):
        complain = world.complain
        world.complain = lambda text: "FailedCheck: planted" in text or complain(text)
        before, job = set(taps.record.files()), await change("add", taps)
        if trouble != "a failed check":
            await world.when(request("SaveNotes"), lambda _: world.leader.kill())
        for place in world.places if trouble == "a lost file" else ():
            for name in [name for name in place.platter.files if name not in before and "-0-" in name]:
                place.platter.files.pop(name).damaged = True
        await finished(world, job)
        assert min(Counter(block for block, *_ in work.begun).values()) >= 2

    work.play(story)


def test_a_write_that_fails_after_it_was_reported_is_sent_again_and_is_no_internal_error(plant):
    work, failed = Work(plant), []

    @plant(Drafts, "prepare")
    def failing(prepare, drafts, *arguments):
        for key, own in [*drafts.writes.items()][: not failed]:
            own.task.cancel()
            failed.append(task := asyncio.get_running_loop().create_future())
            task.cancel()
            drafts.writes[key] = own._replace(task=task)
        prepare(drafts, *arguments)

    async def story(world, taps):
        job = await change("add", taps)
        await users.until(world, lambda: len(work.begun) == MACHINES)
        followers(world)[0].kill()
        assert (await finished(world, job)).changed and failed

    work.play(story)
