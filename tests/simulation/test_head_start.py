"""A refresh opens each block once, from the end of its own write on. The checkers hold it to the feed."""

import asyncio
from collections import Counter
from datetime import date
from unittest import mock

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.changes import head_start
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.epochs import allocation
from elastic_cp.protocol.load import grid_choice, opener
from tests.simulation import users
from tests.simulation.dataset_users import Taps
from tests.simulation.scenarios import finished, followers, request
from tests.simulation.test_refresh import SINCE, UNTIL
from tests.simulation.world import World

MACHINES = 4


@pytest.fixture
def openings(plant):
    counts = Counter()
    for module, name in ((head_start, "ahead"), (opener, "asked")):

        @plant(module, "open_block")
        async def counted(work, *arguments, name=name):
            counts[name] += 1
            counts["with cancelled rows"] += any(known.cancelled for known in arguments[4:])
            counts["read early"] += any(known.read for known in arguments[4:])
            return await work(*arguments)

    return counts


def play(story, feed=1, world=None):
    world = world or World(0, MACHINES)
    world.limits.append((allocation, "ROWS_PER_SMALLEST_BLOCK", 1))
    taps = Taps(world, feed)

    async def whole(world):
        await users.assembled(world)
        await finished(world, await taps.add(list(taps.feed.files)[:3]))
        await story(world, taps)
        await taps.see_through()

    world.run(whole)


async def refreshed(world, taps, since=SINCE, until=UNTIL):
    return await finished(world, await taps.refresh(list(taps.feed.files), since, until))


@pytest.mark.parametrize("feed", range(4))
@pytest.mark.parametrize("period", [(SINCE, UNTIL), (date(2025, 3, 5), date(2025, 3, 18))])
@pytest.mark.parametrize("is_one_host", [False, True])
def test_it_gives_the_blocks_of_a_plain_fit(openings, monkeypatch, feed, period, is_one_host):
    monkeypatch.setattr(head_start, "placement", mock.Mock(share_a_host=lambda _: is_one_host))

    async def story(world, taps):
        layout = (await refreshed(world, taps, *period)).layout
        assert (openings["ahead"], openings["asked"]) == (MACHINES, 0)
        assert bool(openings["read early"]) != is_one_host
        assert bool(openings["with cancelled rows"]) <= taps.feed.has_key
        for place in world.places:
            place.node._parts.shared.forget()
        job = await taps.fit(grid=layout.grid.counts, since=period[0], until=period[1])
        plain = (await finished(world, job)).layout
        assert openings["asked"] == MACHINES
        assert (plain.content_hashes, plain.checksums) == (layout.content_hashes, layout.checksums)
        assert (plain.problem.totals, plain.days) == (layout.problem.totals, layout.days)

    play(story, feed)


def test_the_others_open_while_one_still_writes(openings):
    async def story(world, taps):
        late = followers(world)[-1]
        world.wires.delays.append(lambda own: own.kind == "Rewrite" and own.callee is late and 1.0)
        before = world.when(request("Rewrite", at=late), lambda _: seen.append(openings["ahead"]))
        await asyncio.gather(refreshed(world, taps), before)
        assert seen == [MACHINES - 1] and openings["with cancelled rows"]

    seen = []
    play(story)


def other_period(guess, question, cancelled):
    return guess, replace(question, options=replace(question.options, until=SINCE)), cancelled


def fewer_files(guess, question, cancelled):
    return replace(guess, files=guess.files[1:]), question, cancelled


def more_lists(guess, question, cancelled):
    return guess, question, {*cancelled, *(own.file.name for own in guess.files)}


@pytest.mark.parametrize("wrong", [other_period, fewer_files, more_lists])
def test_a_wrong_guess_is_not_taken(openings, plant, wrong):
    @plant(head_start, "_Begun")
    def begun(make, guess, question, folder, cancelled, opening):
        guess, question, cancelled = wrong(guess, question, cancelled)
        return make(guess, question, folder, cancelled, opening)

    async def story(world, taps):
        assert (await refreshed(world, taps)).epoch == 1
        assert openings["asked"] == MACHINES

    play(story)


def test_an_opening_that_fails_costs_no_epoch(openings, plant):
    @plant(head_start, "open_block")
    async def fail(*_):
        raise Refused("missing", "no copy could be read")

    async def story(world, taps):
        assert (await refreshed(world, taps)).epoch == 1
        assert openings["asked"] == MACHINES

    play(story)


@pytest.mark.parametrize("is_slow", [False, True], ids=["down", "slow"])
def test_without_one_machine_the_fit_keeps_the_ranges_and_the_head_start(openings, is_slow):
    world = World(0, 4, 2)
    world.limits += [(grid_choice, "MOST_DOUBLED", 1 / 4), (grid_choice, "LEAST_SHARING_NODES", 2)]

    async def story(world, taps):
        places = [own for own in world.places if own.machine == world.places[-1].machine]
        assert world.leader not in places
        if is_slow:
            world.leader.node._election.leader._members.set_slow({places[0].machine: 0.3})
        for place in () if is_slow else places:
            place.kill()
        await asyncio.sleep(0 if is_slow else 10)
        world.watchers.append(lambda seen: request("Work")(seen) and machines.update([seen.place.machine]))
        record = await refreshed(world, taps)
        assert (record.layout.grid.blocks, openings["ahead"], openings["asked"]) == (8, 8, 0)
        assert record.epoch == 1 and max(machines.values()) == 3 and places[0].machine not in machines
        for place in () if is_slow else places:
            place.start()

    machines = Counter()
    play(story, world=world)


def test_a_machine_that_is_lost_in_the_shuffle_leaves_the_fit_the_adds_ranges():
    world = World(0, 4, 2)
    world.limits += [(grid_choice, "MOST_DOUBLED", 1 / 4), (grid_choice, "LEAST_SHARING_NODES", 2)]

    async def story(world, taps):
        places = [own for own in world.places if own.machine == world.places[-1].machine]

        async def lose_it():
            await world.when(request("Shuffle"))
            for place in places:
                place.kill()

        _, record = await asyncio.gather(lose_it(), refreshed(world, taps))
        assert record.epoch > 1 and record.layout.grid.blocks == 8
        for place in places:
            place.start()

    play(story, world=world)
