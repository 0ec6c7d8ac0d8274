"""The files that keep labels out of the ledger obey the promises of every other file."""

import asyncio
from datetime import date

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.access import label_files as reading
from elastic_cp.protocol.access.backups import keep_files
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.access.uploader import Uploader
from elastic_cp.protocol.access.windows import with_lists
from elastic_cp.protocol.core import label_files, registry, stored_format
from elastic_cp.protocol.core.records import HOLD_S, Inputs, JobRecord
from elastic_cp.protocol.storage import small_files
from elastic_cp.protocol.storage.messages import Put
from tests.simulation import users
from tests.simulation.__main__ import run_seed
from tests.simulation.checkers import Violation
from tests.simulation.dataset_seeds import FILTERED
from tests.simulation.dataset_users import Taps
from tests.simulation.scenarios import finished, request, stalled
from tests.simulation.seeds import ZONED_FROM
from tests.simulation.stored_datasets import NAME, state_of
from tests.simulation.test_datasets import STORIES, side_by_side


def play(story, world=None):
    taps = Taps(world := world or side_by_side(), has_filter=True)

    async def whole(world):
        await users.assembled(world)
        await finished(world, await taps.add(list(taps.feed.files)[:3]))
        await story(world, taps)
        await taps.see_through()

    world.run(whole)


def holders(world, name):
    return [place for place in world.places if name in place.platter.files]


def on_disks(world, part):
    return [name for place in world.places for name in place.platter.files if part in name]


@pytest.mark.parametrize("story", [each for each in STORIES if "full" not in each.__name__])
def test_no_promise_is_broken_with_a_filter(story):
    play(story)


@pytest.mark.parametrize("first", [FILTERED[0], FILTERED[10], ZONED_FROM + FILTERED[0]])
def test_random_faults_break_no_promise_with_a_filter(first):
    results = (run_seed(seed, datasets=True) for seed in range(first, first + 10))
    assert {seed: failure for seed, _, _, failure in results if failure} == {}


@pytest.mark.parametrize("datasets", [False, True])
def test_random_faults_break_no_promise_if_no_path_may_reach_the_ledger(datasets):
    results = (run_seed(seed, datasets=datasets, hidden_paths=True) for seed in range(8))
    assert {seed: failure for seed, _, _, failure in results if failure} == {}


def test_a_copy_that_is_lost_before_the_second_is_made_does_not_count():
    async def story(world, taps):
        delays = iter([0.0, 3.0])
        world.wires.delays.append(lambda flight: flight.kind == "Put" and next(delays, 0.0))
        adding = asyncio.create_task(taps.add(list(taps.feed.files)))
        first = (await world.when(lambda seen: seen.what == "write" and "/lists" in seen.name)).place
        await asyncio.sleep(0.5)
        first.kill()
        first.platter.become(
            {name: own for name, own in first.platter.files.items() if "/lists-" not in name}
        )
        first.start()
        await finished(world, await adding)

    play(story)


def test_a_job_says_that_its_lists_and_quotes_are_in_one_zone():
    async def story(world, taps):
        away = [place for place in world.places if world.zones[place.machine] == "b"]
        for place in away:
            place.kill()
        await asyncio.sleep(20)
        for job in (await taps.fit(), await taps.fit(since=date(2026, 1, 1))):
            await users.until(world, lambda job=job: world.records[job].ended)
            assert any("only a can be used" in event.text for event in world.records[job].events)
        for place in away:
            place.start()

    play(story, side_by_side("aaab"))


def test_lost_copies_are_replaced():
    async def story(world, taps):
        refused = await taps.add([taps.feed.bad_file])
        await users.until(world, lambda: world.records[refused].ended)
        fit = await finished(world, await taps.fit())
        names = [taps.record.lists.name, fit.lists.name(0), world.records[refused].quotes[0].name(0)]
        for place in world.places:
            place.kill()
            place.platter.become({})
            place.start()
            await asyncio.sleep(60)
            assert all(len(holders(world, name)) >= 3 for name in names)
        whole = await reading.with_lists(world.control, await world.control.job(fit.id), Patience(10))
        assert whole.layout.dataset.options.where[0].labels == tuple(taps.filter["labels"])
        said = await reading.with_quotes(world.control, await world.control.job(refused))
        assert said.reason == world.records[refused].reason and "rider" in said.reason

    play(story)


def test_a_job_whose_lists_are_out_of_reach_stalls_and_goes_on():
    async def story(world, taps):
        job = await taps.fit()
        await world.when(request("OpenWindow"))
        copies = world.written[world.records[job].lists.name(0)]
        for file in copies:
            file.damaged = True
        (leader := world.leader).kill()
        leader.start()
        await stalled(world, job, "lists")
        copies[0].damaged = False
        await finished(world, job, 300)

    play(story)


def test_the_lists_of_a_client_that_died_before_its_commit_are_swept():
    async def story(world, taps):
        sent, send = asyncio.Event(), Uploader.send_lists

        async def send_and_die(*arguments):
            await send(*arguments)
            sent.set()
            await asyncio.Future()

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Uploader, "send_lists", send_and_die)
            patch.setattr(world.control, "_show_life", lambda _: asyncio.sleep(10 * HOLD_S))
            client = asyncio.create_task(taps.add(list(taps.feed.files)))
            await sent.wait()
        (job,) = (job for job, record in world.records.items() if record.uploading)
        await finished(world, await taps.erase(taps.hidden))
        await asyncio.sleep(60)
        assert on_disks(world, job) and (await state_of(world)).erasure.jobs == (job,)
        await asyncio.gather(client, asyncio.sleep(HOLD_S + 30), return_exceptions=True)
        assert not on_disks(world, job) and (await state_of(world)).erasure is None

    play(story)


def test_an_erasure_that_is_cancelled_while_its_lists_are_sent_names_and_keeps_no_file():
    async def story(world, taps):
        send = Uploader.send_lists

        async def cancel_and_send(uploader, job, *others):
            await world.control.cancel(job)
            await asyncio.sleep(5)
            return await send(uploader, job, *others)

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Uploader, "send_lists", cancel_and_send)
            job = await taps.erase(taps.hidden)
        await asyncio.sleep(10)
        assert (world.records[job].state, world.records[job].lists) == ("cancelled", None)
        assert not on_disks(world, job)

    play(story)


def test_an_erasure_reaches_the_datasets_lists_and_names_the_jobs_that_have_some():
    async def story(world, taps):
        refused = await taps.add([taps.feed.bad_file])
        fit, earlier = await finished(world, await taps.fit()), taps.record.lists.name
        await finished(world, await taps.erase(taps.hidden[:1]))
        await asyncio.sleep(60)
        assert (await with_lists(world.control, taps.record)).options.where[0].labels == ()
        assert (await state_of(world)).jobs_before_erasure == (refused, fit.id)
        assert {name.partition("/")[0] for name in on_disks(world, "lists")} == {taps.record.id, fit.id}
        assert not holders(world, earlier)

    play(story)


def test_a_backup_has_the_lists_of_a_change_that_ends_while_it_is_taken():
    async def story(world, taps):
        await keep_files(world.control)
        job = await taps.erase(taps.hidden)
        name = world.records[job].lists.name(0)
        await finished(world, job)
        await asyncio.sleep(70)
        assert len(holders(world, name)) >= 2
        await keep_files(world.control, undo=True)
        await asyncio.sleep(15)
        assert not holders(world, name)

    play(story)


def test_full_disks_stop_neither_a_drop_nor_a_failure():
    async def story(world, taps):
        await asyncio.sleep(10)
        job = await taps.add([taps.feed.bad_file])
        await world.when(request("Describe"))
        for place in world.places:
            place.platter.full = True
        await users.until(world, lambda: world.records[job].ended)
        assert (
            "torn.parquet" in world.records[job].reason and "no disk with room" in world.records[job].reason
        )
        assert (await finished(world, await taps.drop(date(2025, 3, 10)))).changed.dropped
        for place in world.places:
            place.platter.full = False

    play(story)


async def as_an_earlier_release_left_it(world, taps):
    """Stops the nodes during a fit, and puts the labels back into the records. Returns the fit."""
    refused = await taps.add([taps.feed.bad_file])
    await users.until(world, lambda: world.records[refused].ended)
    await finished(world, await taps.fit())
    job = await taps.fit()
    await world.when(request("OpenWindow"))
    for place in world.places:
        place.kill()
    await asyncio.sleep(10)

    def content(name, kind):
        return label_files.unpack(stored_format.as_array(bytes(world.written[name][0].data)), kind)

    options = content(taps.record.lists.name, label_files.Lists).put_in(taps.record.options)
    values = {f"datasets/{NAME}": replace(taps.record, lists=None, options=options)}
    for key, entry in world.ledger.entries.items():
        if key.startswith("inputs/") and (inputs := registry.decode(entry, Inputs)).dataset:
            values[key] = replace(inputs, dataset=replace(inputs.dataset, options=options))
    for record in world.records.values():
        if record.lists and not record.spec.change:
            record = content(record.lists.name(0), label_files.JobLists).put_in(record)
        events = tuple(replace(event, quote=None) for event in record.events)
        values[f"jobs/{record.id}"] = replace(record, lists=None, quotes=(), events=events, is_bare=False)
    world.labels.secrets, secrets = set(), world.labels.secrets
    world.datasets.records[NAME] = values[f"datasets/{NAME}"]
    for key, value in values.items():
        world.ledger.swap(key, world.ledger.entries[key].revision, registry.encode(value), world.client)
    return job, refused, secrets


@pytest.mark.parametrize("fault", ["kill", "lose_power", "pause"])
@pytest.mark.parametrize("step", range(0, 36, 3))
def test_a_migration_outlasts_a_fault_at_any_step(step, fault):
    async def story(world, taps):
        job, refused, secrets = await as_an_earlier_release_left_it(world, taps)
        reason, version, steps = world.records[refused].reason, taps.record.version, iter(range(10**6))

        def is_the_step(seen):
            is_one = seen.what == "write" or (seen.what == "swap" and "/" in seen.name)
            return is_one and next(steps) == step

        struck = world.when(is_the_step, lambda seen: getattr(seen.place, fault)())
        for place in world.places:
            place.start()
        place = (await struck).place
        await asyncio.sleep(20)
        place.process.resume() if fault == "pause" else place.start()
        await finished(world, job, 300)
        await asyncio.sleep(90)
        world.labels.secrets = secrets
        for key, entry in world.ledger.entries.items():
            world.labels.wrote(key, entry)
        assert (world.records[refused].reason, taps.record.version) == (reason, version)
        assert "rider" not in registry.decode(world.ledger.entries[f"jobs/{refused}"], JobRecord).reason
        whole = await reading.with_lists(world.control, await world.control.job(job), Patience(10))
        assert whole.layout.dataset.options.where[0].labels == tuple(taps.filter["labels"])

    play(story)


def test_a_filter_that_reaches_the_ledger_is_caught(monkeypatch):
    monkeypatch.setattr(label_files, "bare", lambda options: options)
    with pytest.raises(Violation, match="D4: the ledger's jobs/"):
        play(lambda *_: asyncio.sleep(0))


def test_lists_that_are_saved_on_one_machine_are_caught(monkeypatch):
    save = small_files.save

    async def on_one(caller, members, name, data, **_):
        class ToOne:
            def call(self, address, put):
                if not isinstance(put, Put):
                    return caller.call(address, put)
                return caller.call(node.address, replace(put, incarnation=node.incarnation))

        node = members.usable()[0]
        return await save(ToOne(), members, name, data)

    async def story(world, taps):
        await finished(world, await taps.fit())

    monkeypatch.setattr(small_files, "save", on_one)
    with pytest.raises(Violation, match="P1: a job's file of lists is committed, and was never durable"):
        play(story)
