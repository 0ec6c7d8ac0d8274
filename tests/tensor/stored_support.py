"""A dataset in memory: the nodes' and the coordinator's code for its files, without a network or a ledger."""

import asyncio
from collections import Counter
from types import SimpleNamespace
from unittest import mock

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.paging.pool import Pool
from elastic_cp.protocol.changes import messages as m
from elastic_cp.protocol.changes import write_pace, write_steps
from elastic_cp.protocol.changes.add import file_order, files_read_again
from elastic_cp.protocol.changes.notes import Added, Notes
from elastic_cp.protocol.changes.rewriter import Rewriting
from elastic_cp.protocol.core import codec, row_counts, stored_format
from elastic_cp.protocol.core.datasets import Change, DatasetRecord
from elastic_cp.protocol.core.ports import Epoch, Member
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.core.tasks import Scope
from elastic_cp.protocol.epochs.handouts import Handout, PassOn, pass_on
from elastic_cp.protocol.load.drafts import Drafts
from elastic_cp.protocol.load.opener import OpenWindow, open_block
from elastic_cp.protocol.storage.inventory import Inventory
from elastic_cp.protocol.storage.late_saves import LateSaves
from elastic_cp.protocol.windows import ranges
from elastic_cp.protocol.windows.parts import GetParts, Parts, span_of_index
from elastic_cp.protocol.windows.scans import Scanner
from elastic_cp.protocol.windows.versions import readable, tile_files, window_of
from elastic_cp.resources import thread_pool
from elastic_cp.tensor.blocks.builder import BlockBuilder
from elastic_cp.tensor.blocks.cell_builder import opened_from
from elastic_cp.tensor.blocks.draft import Draft
from elastic_cp.tensor.input import batch_reader
from elastic_cp.tensor.input.files import local_files
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.scatter.chunks import split
from elastic_cp.tensor.scatter.placed import of_piece
from elastic_cp.tensor.scatter.row_format import RowFormat, Settling
from elastic_cp.tensor.source import InputOptions
from elastic_cp.tensor.stored import erasures, precedence, schemas
from elastic_cp.tensor.stored.batches import batches
from elastic_cp.tensor.stored.cell_counter import columns_of_cells
from elastic_cp.tensor.stored.columns import range_grid, stored_form
from elastic_cp.tensor.stored.range_rewrite import Plan
from elastic_cp.tensor.stored.window import Question
from elastic_cp.tensor.sums.cells import totals
from elastic_cp.tensor.sums.tally import summed_modes

EPOCH, SALT = Epoch("job", 1), bytes(range(16))
ME = Member(
    id="n", incarnation="1", address="a:1", machine="m", host="m", pid=1, data_dir="", memory_bytes=1 << 30
)


async def _never(*_, **__):
    await asyncio.Future()


async def _at_once(work):
    return work()


class HeldDataset:
    """It stands in for a node's session, store and disk, and for the coordinator's view."""

    def __init__(self, **options):
        self.files, self.added, self.erased, self.first_day = {}, [], {}, None
        options = precedence.options_of_add("taps", InputOptions.for_new_job(options), InputOptions(), None)
        self.record = DatasetRecord(name="taps", id="dataset-0", options=options)
        threads = SimpleNamespace(compute=_at_once, quick=_at_once)
        self.host = SimpleNamespace(me=ME, disk=self, threads=threads, pools=None)
        self.threads, self.epoch, self.scope, self.silence_s = threads, EPOCH, Scope(), 3.0
        self.by_id, self.workers = {ME.id: ME}, [ME]
        self.store = self.peers = self.cluster = self
        self.late, self.reading = LateSaves(), 0
        self.opened = SimpleNamespace(replica_holders=(), copies=2)
        self.writer, self.pool = SimpleNamespace(done=0.0), Pool()
        self._parts, self._handlers = Parts(self.host, self, self), {}

    def add(self, paths, count):
        """In so many ranges. Returns what each said."""
        known, paths = {own.file.path: at for at, own in enumerate(self.added)}, list(map(str, paths))
        new, given = [own for own in paths if own not in known], [known[own] for own in paths if own in known]
        notes = Notes(tuple(self.added), erased=self.erased)
        again = files_read_again.to_read(self.record, notes, new, given, self.record.options)
        paths = new + [self.added[at].file.path for at in again]
        files, options = (
            sorted(local_files(paths), key=lambda file: file.path),
            self.record.options,
        )
        with thread_pool(1) as pool:
            schema = batch_reader.read_schemas(files, options, pool)
        schema = schemas.for_adding(schema, self.record.schema, 0) if self.record.exists else schema
        pieces = [(at, piece) for at, file in enumerate(files) for piece in range(file.pieces)]
        form = stored_form(schema, 0, count, len(pieces), sum(file.rows for file in files))
        builders = [BlockBuilder(form, block, pool=self.pool) for block in range(count)]
        sent = 0
        for number, (at, piece) in enumerate(pieces):
            read = batch_reader.read_piece(files[at], piece, schema, options, lambda _: None)
            read = list(read)
            sent += sum(len(own.keys[0] if form.has_keys else own.values) for own in read)
            sent += sum(len(own.incomplete.at) for own in read if own.incomplete and not form.has_keys)
            for block, chunk in split(of_piece(read, number, piece), form).items():
                builders[block].add(chunk)
        self.added += (
            Added(file, "", file.path, weeks=None, is_by_add=options.order == "added")
            for file in files
            if file.path not in known
        )
        known = {own.file.path: at for at, own in enumerate(self.added)}
        numbers = [known[files[at].path] for at, _ in pieces]
        self.record = replace(self.record, schema=schemas.as_stored(schema))
        drafts = {block: Draft(builder, 0) for block, builder in enumerate(builders)}
        for draft in drafts.values():
            draft.receipts.rows = sent
        return self._change(count, drafts, numbers, form.rows, again=again)

    def unload(self, week):
        self.record = files_read_again.without_week(self.record, week, self.added)

    def drop(self, day, count):
        self.first_day = max(day, self.first_day or day)
        return self._change(count)

    def erase(self, column, labels, count, *, tombstones=False):
        labels = erasures.as_stored(labels, self.record.schema.mode_called(column), self.record.options)
        listed = erasures.digests(labels, SALT)
        self.erased[column] = erasures.joined(self.erased.get(column, b""), listed)
        return self._change(count, erases=((column, listed),), tombstones=tombstones)

    def clear_tombstoned_rows(self, count):
        return self._change(
            count, cleared={own.file.name for own in self.record.tile_files if own.is_tombstoned}
        )

    def opened_blocks(self, count, **options):
        inputs, question = self._ask(options)
        long_mode = [mode.name for mode in inputs.schema.modes].index(self.record.schema.modes[0].name)
        form = RowFormat(
            inputs.schema, range_grid(len(inputs.schema.modes), long_mode, count), Settling.ADD_EQUALS, 1, 0
        )
        form = replace(form, summed=summed_modes(inputs.schema, long_mode, ()))
        for block, own in enumerate(ranges.by_range(tile_files(inputs.sources), count)):
            request = OpenWindow(
                EPOCH,
                block,
                form,
                Handout.enclosing(question),
                tuple(ranges.locate_tiles(self, file) for file in own),
            )
            yield asyncio.run(open_block(self, self._parts, _sent(request), question))

    def opened_cells(self, count, **options):
        return self._cells_of(opened for opened, _ in self.opened_blocks(count, **options))

    def counted_cells(self, **options):
        """As if each file had a node of its own. None if the question is not one for counting."""
        inputs, question = self._ask(options)
        if not columns_of_cells(question, modes := inputs.schema.modes):
            return None
        scanner = Scanner(self._parts, self.threads, Pool(), question)
        located = (ranges.locate_tiles(self, own) for own in tile_files(inputs.sources))
        tables = [asyncio.run(scanner.count([own], modes, 1 << 24)).compact() for own in located]
        form = RowFormat(inputs.schema, Grid((1,) * len(modes), 0), Settling.ADD_EQUALS, 1, 0)
        return self._cells_of([opened_from(list(totals(tables)), form, 0, False, Pool())])

    def _cells_of(self, blocks):
        cells = {}
        for opened in blocks:
            long_mode = opened.block.slice_mode
            block, labels = opened.block, [each.to_list() for each in opened.labels]
            rows = list(block.indices.T)
            rows.insert(long_mode, np.repeat(np.arange(block.sizes[long_mode]), np.diff(block.starts)))
            named = zip(
                *([names[row] for row in own] for names, own in zip(labels, rows, strict=True)), strict=True
            )
            own = dict(zip(named, block.values.tolist(), strict=True))
            assert len(own) == len(block.values)
            assert cells.keys().isdisjoint(own)
            cells |= own
        return cells

    def read_cells(self, **options):
        (inputs, question), cells = self._ask(options), Counter()
        for source in inputs.sources:
            data, located = self.files[source.name], ranges.locate_tiles(self, source.tiles)
            cancelled, end = asyncio.run(self._parts.cancelled(located)), span_of_index(source.tiles)
            for piece in range(source.file.pieces):

                def read(span, data=data):
                    return data[span.offset :][: sum(span.sizes)]

                for batch in batches(read, end, cancelled, question, piece):
                    for *cell, value in zip(
                        *(own.to_pylist() for own in batch.labels), batch.values.tolist(), strict=True
                    ):
                        cells[tuple(cell)] += value
        return {cell: value for cell, value in cells.items() if value}

    @property
    def inventory(self):
        return Inventory({name: [ME] for name in self.files})

    def pool_for_loading(self, *_):
        return Pool()

    async def read_extents(self, name, extents):
        return b"".join(self.files[name][offset : offset + size].data for offset, size in extents)

    async def load(self, file, kind):
        return stored_format.unpack(self.files[file.name], kind)

    async def save(self, name, value):
        return await self.save_bytes(name, stored_format.pack(value))

    async def save_bytes(self, name, data, *_):
        assert name not in self.files
        self.files[name] = data
        return Stored(stored_format.checksum(data), len(data), (ME.id,))

    async def call(self, _, request):
        return await (self._handlers | {GetParts: self._parts.get})[type(request)](_sent(request))

    insist = call_or_report = call

    async def calls(self, calls):
        return [await self.call(*call) for call in calls]

    async def total(self, calls):
        self._replies = await self.calls(calls)
        return calls[0][1].add(self._replies)

    def _ask(self, options):
        inputs, options = window_of("taps", self.record, InputOptions.for_new_job(options))
        inputs = readable(inputs, self.inventory)
        return inputs, Question(inputs.sources[0].holding, inputs.schema, options, "gaussian")

    def _change(
        self, count, drafts=None, numbers=(), rows=0, erases=(), again=(), tombstones=False, cleared=()
    ):
        record, self.blocks = self.record.claimed(EPOCH), [ME] * count
        (held := Drafts()).by_block.update(drafts or {})
        node = Rewriting(self, self._parts, held)
        self._handlers = {m.FindErased: node.find_erased, m.Rewrite: node.rewrite}
        self.handouts, self._handlers[PassOn] = {}, lambda request: pass_on(self, request)
        self._handlers |= {m.GetCancelled: node.get_cancelled, m.SaveCancelled: node.save_cancelled}
        form, ranks = stored_form(record.schema, 0, count, len(numbers), rows), file_order.ranks(self.added)
        numbers = np.array(numbers, np.int64)
        plan = Plan(
            form,
            numbers,
            ranks if record.schema.key else None,
            self.first_day,
            self.erased,
            SALT,
            files_read_again.weeks_to_store(record, again),
            reverts=record.reverts,
            finds_copies=record.equal_rows_are_usual,
        )
        change = Change(dataset="taps", erases=erases, salt=record.salt)
        with mock.patch.multiple(write_pace, follow=_never, spread=_all_to_me):
            names, _ = asyncio.run(write_steps.find_erased(self, record, plan, change))
            names, tombstoned = ((), names) if tombstones else (names or cleared, ())
            files, lost, reply = asyncio.run(
                write_steps.write(
                    self,
                    record,
                    plan,
                    with_erased=names,
                    matches=bool(drafts),
                    tombstoned=tombstoned,
                    erases=bool(erases),
                )
            )
        replies, rows, dropped = self._replies, record.rows, write_steps.dropped_rows(record, plan, reply)
        record = files_read_again.after(
            record, again, self.first_day, max(own.counts.dropped_from for own in replies)
        )
        self.record = replace(
            record,
            tile_files=tuple(files),
            lost_files=lost.files,
            rows_by_day=write_steps.rows_by_day(record, plan, reply),
        )
        row_counts.require_stored(self.record)
        gone = sum(own.counts.superseded + own.counts.erased + own.counts.passed_over for own in replies)
        assert self.record.rows == rows + replies[0].rows_read - gone - dropped
        self.files = {file.name: self.files[file.name] for file in self.record.current_files()}
        return replies


def _all_to_me(_, by_range):
    return [write_pace.Share(ME, block, 0, files) for block, files in enumerate(by_range)]


def _sent(request):
    return codec.loads(b"".join(map(bytes, codec.buffers(request))), type(request))
