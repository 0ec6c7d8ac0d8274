"""The coordinator's work on a year of nightly adds, for 512 machines of 16 cores and 400,000 erased riders.

No rows exist. The files are those that the real rules for ranges, merging and file sizes give, with made-up
checksums, and the nodes only count what they are sent. A step is measured in lines of Python.
`test_the_leader_at_full_size.py` gives the same files to a whole leader, with nodes and rows.
"""

import asyncio
import math
import random
import sys
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.problem import Settings
from elastic_cp.protocol.changes import compaction, rewriter, write_steps
from elastic_cp.protocol.core import bounds, codec, placement, registry
from elastic_cp.protocol.core.datasets import Change, DatasetRecord, TileFile
from elastic_cp.protocol.core.mesh import arrange
from elastic_cp.protocol.core.ports import Epoch, Member
from elastic_cp.protocol.core.records import JobRecord, Spec
from elastic_cp.protocol.core.stored import Named, Stored
from elastic_cp.protocol.epochs.allocation import Lessons
from elastic_cp.protocol.load import grid_choice, open_steps
from elastic_cp.protocol.storage.inventory import Inventory
from elastic_cp.protocol.windows import extent, progress, versions
from elastic_cp.tensor.days.calendar import date_of
from elastic_cp.tensor.source import InputOptions, Mode, Schema
from elastic_cp.tensor.stored import erasures, range_rewrite, rows
from elastic_cp.tensor.stored.columns import stored_form, week_of

MACHINES, CORES, NODE_BYTES = 512, 16, 2 * 10**9
NIGHTS, ROWS_A_NIGHT, ROW_BYTES, ERASED = 364, 3 * 10**9 // 7, 12, 400_000
LATE_SHARE, LATE_DAYS = 0.01, 10
MOST_BYTES, MOST_LINES = 60e6, 3e6
"""The digests take 24 MB and the files' places 28, so nothing may go twice. The lines take about 0.5 s."""
MONDAY = 20_094
SCHEMA = Schema(
    modes=(
        Mode(name="card", kind="integer", label_type="int64"),
        Mode(name="station", kind="integer", label_type="int64"),
    ),
    value=None,
)
NODES = [
    Member(
        id=f"{machine}.{core}",
        incarnation="0123abcd",
        address=f"10.0.{number // 256}.{number % 256}:{7000 + core}",
        machine=machine,
        host=machine,
        pid=1,
        data_dir="",
        memory_bytes=NODE_BYTES,
    )
    for number in range(MACHINES)
    for machine in [f"worker-{number}"]
    for core in range(CORES)
]


class Leader:
    """Stands in for a view."""

    def __init__(self, files=(), change=None):
        self.spec = Spec(inputs=("taps",), options=InputOptions(), settings=Settings(rank=32), change=change)
        self.epoch, self.members, self.workers, self.opened, self.mesh = (
            Epoch("job", 1),
            NODES,
            NODES,
            {},
            arrange(NODES, NODES),
        )
        self.writer = SimpleNamespace(
            record=JobRecord(id="job", submitted_at=0, spec=self.spec), uncommitted=None
        )
        self.cluster = SimpleNamespace(
            members=SimpleNamespace(known=lambda: NODES, slow={}, speeds=SimpleNamespace(usual={})),
            allocation=SimpleNamespace(lessons=lambda _: Lessons(), has_stalled_on_a_share=lambda _: True),
            host=SimpleNamespace(me=None, threads=SimpleNamespace(quick=self._aside, compute=self._aside)),
        )
        by_id = {node.id: node for node in NODES}
        named = (each for own in files for each in own.named())
        self.inventory = Inventory({own.name: [by_id[node] for node in own.stored.holders] for own in named})
        self.sent_bytes = self.longest_step = self._lines = self.reading = 0

    def run(self, work):
        def count(*_):
            self._lines += 1
            return count

        async def watch():
            task = asyncio.create_task(work())
            while not task.done():
                await asyncio.sleep(0)
                self.longest_step, self._lines = max(self.longest_step, self._lines), 0
            return task.result()

        earlier = sys.gettrace()
        sys.settrace(count)
        try:
            return asyncio.run(watch())
        finally:
            sys.settrace(earlier)

    async def _aside(self, work):
        return await asyncio.to_thread(work)

    async def call(self, _, request):
        self.sent_bytes += len(codec.dumps(request))
        return write_steps.m.Rewritten([], {}, SimpleNamespace(doubted=[]), 0, None)

    async def calls(self, calls):
        return [await self.call(*call) for call in calls]

    async def total(self, calls):
        return (await self.calls(calls))[0]

    async def each(self, nodes, request):
        """The tree carries one request for all."""
        return await self.call(nodes[0], request(nodes[0]))

    def begin_loading(self):
        pass

    def go_on(self, _):
        pass


def range_count(files, rows, lost_files=()):
    view = Leader(change=Change(dataset="taps"))
    return grid_choice.place_ranges(view, SCHEMA, 0, files, rows, lost_files).blocks


def files_of_one_range(count):
    """After the last night. Each has late rows and corrections for the days before."""
    files, (_, high) = [], rows.bounds(0, count)
    held_bytes = min(rewriter.MOST_HELD_BYTES, int(rewriter.HELD_SHARE * NODE_BYTES))
    for night in range(NIGHTS):
        due, by_week = set(compaction.due(files)), dict.fromkeys(range(night // 7 + 1), 0)
        files = [own for own in files if own not in due]
        for own in due:
            by_week[(own.first_day - MONDAY) // 7] += own.rows
        for back in range(min(night, LATE_DAYS) + 1):
            by_week[(night - back) // 7] += int(ROWS_A_NIGHT / count * (LATE_SHARE / 2**back if back else 1))
        for week, total in by_week.items():
            parts = math.ceil(total * ROW_BYTES / range_rewrite.file_bytes(night * ROWS_A_NIGHT, held_bytes))
            for part in range(parts):
                file = Named(str(night), Stored(0, total * ROW_BYTES // parts, ()))
                ends, day = (high * part // parts, high * (part + 1) // parts), MONDAY + 7 * week
                files.append(TileFile(file, 0, 0, *ends, day, day + 6, total // parts, inputs=(week, night)))
    return files


@pytest.fixture(scope="module")
def year():
    return year_on(NODES, "dataset-0123456789ab")


def year_on(nodes, dataset_id):
    draw, count = random.Random(0), range_count((), ROWS_A_NIGHT)
    replica_holders, files = placement.replica_holders(nodes), []
    folders = [f"{dataset_id}/{night:010d}-{draw.getrandbits(32):08x}" for night in range(NIGHTS)]

    def about(number):
        return int(number * draw.uniform(0.9, 1.1))

    for number, own in enumerate(files_of_one_range(count)):
        for block in range(count):
            home, (low, _) = draw.choice(nodes), rows.bounds(block, count)
            holders = (home.id, *(node.id for node in replica_holders[home.id][:2]))
            folder, size = folders[int(own.file.name)], about(own.file.stored.size)
            name = f"{folder}/{week_of(own.first_day)}-{block}-{number % 4}"
            listed = Named(
                f"{folder}/cancelled-{len(files)}", Stored(draw.getrandbits(64), about(900), holders)
            )
            files.append(
                replace(
                    own,
                    file=Named(name, Stored(draw.getrandbits(64), size, holders)),
                    index_bytes=size // 1000,
                    index_checksum=draw.getrandbits(64),
                    low=low + own.low,
                    high=low + own.high,
                    rows=about(own.rows),
                    cancelled=listed,
                )
            )
    rows_by_day = dict.fromkeys(range(MONDAY, MONDAY + NIGHTS), ROWS_A_NIGHT)
    return DatasetRecord(name="taps", id="d", schema=SCHEMA, tile_files=tuple(files), rows_by_day=rows_by_day)


def everything(dataset):
    return versions.window_of("taps", dataset, InputOptions.for_new_job({"modes": ("card", "station")}))[0]


def test_every_ledger_value_has_room_also_for_the_largest_dataset_that_takes_an_add(year):
    extent.require_room(Change(dataset="taps"), year.tile_files)
    most = int(extent.MOST_FILES / (1 + extent.LIST_WEIGHT))
    plain = tuple(replace(own, cancelled=None) for own in year.tile_files)
    for files in ((year.tile_files * 9)[:most], (plain * 9)[: extent.MOST_FILES]):
        dataset = replace(year, tile_files=files)
        rewritten = tuple(replace(own, cancelled=None) for own in files)
        erased = replace(dataset.followed_by(replace(dataset, tile_files=())), tile_files=rewritten)
        sizes = [len(registry.encode(value)) for value in (dataset, erased, everything(dataset))]
        assert max(sizes) < 0.95 * bounds.VALUE_BYTES


def test_a_larger_one_is_refused_before_any_work_unless_the_add_drops_enough(year):
    files = year.tile_files * 4
    with pytest.raises(InputError, match=r"as many as the ledger can name.*--drop-before"):
        range_count(files, ROWS_A_NIGHT)
    extent.require_room(Change(dataset="taps", before=date_of(MONDAY + 300)), files)


def test_the_files_of_lost_rows_take_the_same_room(year):
    lost_files = tuple(replace(own, cancelled=None) for own in year.tile_files) * 4
    with pytest.raises(InputError, match="as many as the ledger can name"):
        range_count(year.tile_files, ROWS_A_NIGHT, lost_files)
    extent.require_room(Change(dataset="taps", before=date_of(MONDAY + 300)), year.tile_files, lost_files)


def test_the_bytes_and_the_longest_step_of_an_add(year, monkeypatch):
    monkeypatch.setattr(progress, "ASK_EVERY_S", 10**6)
    view = Leader(year.tile_files, Change(dataset="taps"))
    digests = random.Random(0).randbytes(3 * erasures.DIGEST.itemsize * ERASED)

    async def add():
        grid = grid_choice.place_ranges(view, SCHEMA, 0, year.tile_files, year.rows)
        form, ranks = (
            stored_form(SCHEMA, 0, grid.blocks, MACHINES, ROWS_A_NIGHT),
            np.arange(NIGHTS * MACHINES),
        )
        plan = range_rewrite.Plan(form, np.arange(MACHINES), ranks, None, {"card": digests}, b"")
        await write_steps.write(view, year, plan, with_erased=(), matches=True)

    view.run(add)
    assert view.sent_bytes < MOST_BYTES and view.longest_step < MOST_LINES


def test_those_of_a_fit_of_every_day_on_all_nodes(year, monkeypatch):
    monkeypatch.setattr(progress, "ASK_EVERY_S", 10**6)
    view, listed = Leader(year.tile_files), everything(year)

    async def load():
        inputs = await versions.located(view, listed)
        grid = grid_choice.place_ranges(view, SCHEMA, 0, year.tile_files, year.rows)
        await open_steps.open_blocks(view, inputs, grid, range(grid.blocks))
        return grid.blocks

    assert view.run(load) == len(NODES) - 1  # One is spared for the leader.
    assert view.sent_bytes < MOST_BYTES and view.longest_step < MOST_LINES
