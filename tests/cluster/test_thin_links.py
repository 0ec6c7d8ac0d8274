"""An entry holds up the whole ledger while it crosses the links between its hosts, so each must be small."""

import asyncio
import base64
import random

import pytest
from msgspec.structs import replace

from elastic_cp.model.problem import Settings
from elastic_cp.protocol.core import long_lists
from elastic_cp.protocol.core.datasets import Change
from elastic_cp.protocol.core.ports import Entry
from elastic_cp.protocol.core.records import JobRecord, Spec
from elastic_cp.protocol.core.registry import Registry, encode
from elastic_cp.tensor.source import InputOptions
from tests.cluster.test_ledger_waits import VirtualBridge

SMALL_BYTES = 25_000
"""A fifth of a second at 1 Mbit/s."""


class Ledger(dict):
    """Other callers get a turn before each step, as often as `draw` says."""

    def __init__(self, draw=None):
        self.largest, self._draw = 0, draw

    async def _yield(self):
        for _ in range(self._draw.choice([0, 0, 1, 5, 20]) if self._draw else 0):
            await asyncio.sleep(0)

    async def read(self, key):
        await self._yield()
        return self.get(key)

    async def scan(self, prefix):
        return {key: await self.read(key) for key in sorted(self) if key.startswith(prefix)}

    async def revisions(self, prefix):
        return {key: entry.revision for key, entry in (await self.scan(prefix)).items()}

    async def swap(self, key, revision, value):
        await self._yield()
        if revision != (self[key].revision if key in self else 0):
            return None
        self[key], self.largest = Entry(value, revision + 1), max(self.largest, len(value))
        return revision + 1

    def holds_no_list(self):
        return all(len(entry.value) < 2000 for entry in self.values())


def job_with(*sizes, change=None):
    lists = [base64.b64encode(random.Random(size).randbytes(size)).decode() for size in sizes]
    options = InputOptions(leave_out=tuple((f"column {at}", each) for at, each in enumerate(lists)))
    spec = Spec(inputs=(), options=options, settings=Settings(rank=1), change=change)
    return JobRecord(id="job", submitted_at=0.0, spec=spec)


@pytest.mark.parametrize("sizes", [[600_000], [4000, 48_000, 96_000, 96_001], [9000, 9001, 9002, 9003]])
def test_long_lists_are_written_in_small_entries_and_erased_whole(sizes):
    async def story():
        ledger, record = Ledger(), job_with(*sizes)
        await Registry(ledger).create_job(record)
        assert (await Registry(ledger).job("job")).spec == record.spec
        more = job_with(*sizes, 200_000)
        await Registry(ledger).add_lists(more)
        await Registry(ledger).update_job("job", lambda old: replace(old, spec=more.spec))
        assert [each.spec for each in await Registry(ledger).jobs()] == [more.spec]
        assert ledger.largest < SMALL_BYTES
        assert await Registry(ledger).jobs_with_lists() == {"job"}
        await Registry(ledger).erase_inputs(await Registry(ledger).update_job("job", JobRecord.erased))
        assert ledger.holds_no_list()

    asyncio.run(story())


def test_a_job_is_announced_after_its_lists_and_before_its_record():
    ledger, known = Ledger(), set()
    asyncio.run(Registry(ledger).create_job(job_with(100_000), lambda: known.update(ledger)))
    assert ledger.keys() - known == {"jobs/job"}


def test_an_erasure_beside_a_writer_and_a_reader_leaves_no_piece_and_shows_no_part_of_a_list():
    record, more = job_with(100_000), job_with(100_000, 100_001)

    async def story(draw):
        await Registry(ledger := Ledger(draw)).create_job(record)
        found, *_ = await asyncio.gather(
            Registry(ledger).job("job"), Registry(ledger).add_lists(more), Registry(ledger).erase_lists("job")
        )
        assert found.deleted or found.spec == record.spec
        assert ledger.holds_no_list()

    for seed in range(60):
        asyncio.run(story(random.Random(seed)))


def test_a_job_that_is_restarted_gets_the_list_again_that_was_erased_as_a_stray():
    async def story():
        registry, more = Registry(ledger := Ledger()), job_with(100_000)
        await registry.create_job(job_with())
        await registry.add_lists(more)
        await registry.erase_lists("job", job_stays=True)
        await registry.add_lists(more)
        await registry.update_job("job", lambda old: replace(old, spec=more.spec, has_long_lists=True))
        assert (await Registry(ledger).job("job")).spec == more.spec

    asyncio.run(story())


def test_the_lists_that_an_earlier_release_wrote_whole_are_read_and_extended():
    async def story():
        ledger, record, more = Ledger(), job_with(100_000), job_with(100_000, 100_001)
        lists = long_lists.of(record)
        stored = long_lists.taken_out(replace(record, has_long_lists=True), lists)
        ledger |= {"lists/job": Entry(encode(lists), 1), "jobs/job": Entry(encode(stored), 1)}
        assert (await Registry(ledger).job("job")).spec == record.spec
        await Registry(ledger).add_lists(more)
        await Registry(ledger).update_job("job", lambda old: replace(old, spec=more.spec))
        assert (await Registry(ledger).job("job")).spec == more.spec

    asyncio.run(story())


@pytest.mark.parametrize(("bytes_a_second", "is_paged"), [(125_000, False), (125_000_000, True)])
def test_pieces_are_read_one_by_one_only_over_a_thin_link(bytes_a_second, is_paged):
    class Linked(Ledger):
        has_scanned = False

        async def read(self, key):
            return await asyncio.sleep(0.1 + len(self[key].value) / bytes_a_second, self[key])

        async def scan(self, prefix):
            self.has_scanned = True
            return await super().scan(prefix)

    asyncio.run(Registry(written := Ledger()).create_job(record := job_with(100_000)))
    (ledger := Linked()).update(written)
    assert VirtualBridge().run(Registry(ledger).job("job")).spec == record.spec
    assert ledger.has_scanned == is_paged


def test_a_long_erasure_is_written_in_small_entries():
    erases = ("card", random.Random(0).randbytes(600_000)), ("fare", b"#" * 24), ("stop", b"")
    record = job_with(change=Change(dataset="taps", erases=erases))
    options = InputOptions(unlisted="A" * 50_000)
    record = replace(record, spec=replace(record.spec, options=options))
    asyncio.run(Registry(ledger := Ledger()).create_job(record))
    assert ledger.largest < SMALL_BYTES
    assert asyncio.run(Registry(ledger).job("job")).spec == record.spec


@pytest.mark.xfail(strict=True, reason="journal/bugs/a-datasets-long-list-stops-a-ledger-on-thin-links.md")
def test_a_datasets_long_list_is_written_in_small_entries():
    options, ledger = job_with(300_000).spec.options, Ledger()
    asyncio.run(Registry(ledger).update_dataset("taps", lambda old: replace(old, options=options)))
    assert ledger.largest < SMALL_BYTES
