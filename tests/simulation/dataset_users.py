"""Users who add to a dataset, drop from it, erase from it and fit it, through the production client."""

import functools
import secrets

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.problem import Settings
from elastic_cp.protocol.access.datasets import dataset_record, delete_dataset
from elastic_cp.protocol.access.windows import until_whole
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.datasets import Change
from elastic_cp.protocol.core.label_files import Lists
from elastic_cp.protocol.core.records import Spec
from elastic_cp.protocol.windows.parts import Cancelled, span_of_index
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.input import batch_reader, files
from elastic_cp.tensor.source import Filter, InputOptions
from elastic_cp.tensor.stored import erasures, filter_erasure, precedence, schemas
from elastic_cp.tensor.stored.batches import batches
from elastic_cp.tensor.stored.lost_rows import LostRows
from elastic_cp.tensor.stored.window import Holding, Question
from tests.simulation import counting, inputs, users
from tests.simulation.checkers import rest
from tests.simulation.checkers.changes import ChangeChecker
from tests.simulation.feeds import feeds
from tests.simulation.stored_datasets import NAME

_read_piece = batch_reader.read_piece
_batches = functools.cache(lambda *arguments: list(_read_piece(*arguments)))

NO_RIDER = "7654321987"
ADDING = Settings(rank=1, loss="gaussian", seed=-1)


class Taps:
    """One dataset in a world that has not begun to run."""

    def __init__(self, world, feed=1, *, has_filter=False):
        """With a filter, every add leaves some riders out, and so every job has a file of lists."""
        self._world, self.feed = world, feeds()[feed] if isinstance(feed, int) else feed
        first_rows = next(iter(self.feed.files.values()))
        self.hidden = sorted({row.rider for row in first_rows[:4]}) if has_filter else []
        self.filter = {"name": "rider", "keeps": False, "is_list": False, "is_inherited": True}
        self.filter["labels"] = [*map(str, self.hidden), NO_RIDER]
        if has_filter:
            world.labels.secrets |= {NO_RIDER.encode(), Filter.packed(self.filter["labels"], False).encode()}
        self.checker = ChangeChecker(world, NAME, self.feed, self.hidden)
        world.watchers.append(self.checker)
        world.checker.tensor_of_dataset = self.checker.tensor_of
        world.limits += [
            (batch_reader, "read_piece", lambda *arguments: (each for each in _batches(*arguments))),
            (secrets, "token_bytes", world.random("salts").randbytes),
        ]

    @property
    def record(self):
        return self._world.datasets.records.get(NAME)

    async def add(self, paths, *, upload=False, refill=None):
        *given, change = self._add(paths, upload)
        return await self._submit(*given, replace(change, refills=refill))

    async def refresh(self, paths, since, until=None, *, upload=False, keep=False):
        paths, options, uploads, change = self._add(paths, upload)
        change = replace(change, before=None if keep else since, yes=True)
        add = Spec(inputs=paths, options=InputOptions.for_new_job(options), settings=ADDING, change=change)
        add = replace(add, known_folders=self._world.known_folders(paths))
        window = {"modes": inputs.MODES, "since": since, "until": until}
        return await self._submit((f"dataset:{NAME}",), window, uploads, add=add)

    def _add(self, paths, upload):
        uploads = files.list_share(tuple(paths), None, str, slice(None))[1] if upload else ()
        options = self.feed.options | ({"where": [self.filter]} if self.hidden else {})
        change = Change(dataset=NAME, no_key=not self.feed.has_key, reverts=self.feed.options.get("reverts"))
        return tuple(paths), options, uploads, change

    async def drop(self, before):
        return await self._submit((), {}, change=Change(dataset=NAME, before=before, yes=True))

    async def erase(self, riders):
        control, labels, options = self._world.control, list(map(str, riders)), {}
        salt = (record := await dataset_record(control, NAME)).salt
        if self.hidden:
            stored = (await until_whole(control, record, 30)).options
            options["unlisted"] = filter_erasure.digests({"rider": labels}, stored, salt)
        erases = (("rider", erasures.digests(labels, salt)),)
        self._world.labels.secrets.add(erases[0][1])
        self.checker.erasures[self._world.counts["jobs"] + 1] = riders
        return await self._submit((), options, change=Change(dataset=NAME, erases=erases, salt=salt))

    async def fit(self, grid=None, **window):
        return await self._submit((f"dataset:{NAME}",), {"modes": inputs.MODES, **window}, grid=grid)

    async def see_through(self):
        """Without further faults, every job ends, the last version is right, and no other rows are left."""
        world = self._world
        await users.eventually(world, self._unfinished, 2 * users.PATIENCE_S)
        await self._delete_jobs()
        if self.checker.versions[-1].rows and not rest.lost(world, world.datasets.kept()):
            await self.fit()
            await users.eventually(world, self._unfinished)
        if rest.lost(world, world.datasets.kept()) and self.record.schema:
            world.counts["outcome: every copy of a dataset's file is gone"] += 1
            await delete_dataset(world.control, NAME, keeps_erasures=self.checker.keeps_erasures)
        await self._delete_jobs()
        await users.eventually(world, lambda _: self._unsettled() or rest.litter(world))
        self.check_stored_rows()
        await users.see_through(world)

    async def _submit(self, paths, options, uploads=(), change=None, **spec):
        world = self._world
        world.counts["jobs"] += 1
        settings = Settings(
            rank=counting.RANK, period=2, batch=100, pull=0, ridge=0.0, seed=world.counts["jobs"]
        )
        spec["known_folders"] = world.known_folders(add.inputs if (add := spec.get("add")) else paths)
        spec = Spec(
            inputs=paths, options=InputOptions.for_new_job(options), settings=settings, change=change, **spec
        )
        return await world.control.submit(spec, uploads)

    def _unfinished(self, world):
        """A change that has lost every copy of a file holds up those behind it."""
        jobs = [job for job in world.records.values() if not (job.ended or job.uploading)]
        stalled = [job for job in jobs if job.state == "stalled"]
        if stalled and rest.lost(world, world.datasets.kept()):
            return None
        if jobs and not any(rest.is_stalled_for_good(world, job, None) for job in stalled):
            return f"progress: job {jobs[0].id} is {jobs[0].state} ({jobs[0].reason})"
        return None

    async def _delete_jobs(self):
        """All but the fits that have a result."""
        for job in list(self._world.records.values()):
            if not job.deleted and (job.spec.change or job.state != "converged"):
                self._world.counts[f"outcome: {'change' if job.spec.change else 'fit'} {job.state}"] += 1
                await self._world.control.delete(job.id)

    def _unsettled(self):
        if (record := self.record) and (
            record.retired or record.claimed_by or record.is_purging or record.has_tombstoned_rows
        ):
            return "cleanup: the dataset has retired files, a claim or a pending erasure"
        return None

    def check_stored_rows(self):
        """Also the superseded ones, which no fit would show."""
        record, contents = self.record, self.checker.versions[-1]
        for tiles in record.tile_files if record else ():
            for rider, _, day in stored_rows(self._world, record, tiles):
                if rider in contents.erased or str(day) < str(contents.before):
                    self._world.complain(f"D4: {tiles.file.name} still has a row of {rider} on {day}")
        riders = (
            erasures.Erased(erasures.digests(list(map(str, contents.erased)), record.salt), record.salt)
            if record and record.lost_files
            else None
        )
        for own in record.lost_files if record else ():
            lost = stored_format.unpack(
                stored_format.as_array(self._world.written[own.file.name][0].data), LostRows
            )
            if riders.has_tags(lost.tags["rider"]).any() or lost.days.min() < day_of(contents.before):
                self._world.complain(f"D4: {own.file.name} still has the hash of an erased or dropped row")


def stored_rows(world, record, tiles, *, with_cancelled=True):
    data, cancelled = world.written[tiles.file.name][0].data, np.empty(0, np.int64)
    if tiles.cancelled and not with_cancelled:
        listed = stored_format.as_array(world.written[tiles.cancelled.name][0].data)
        cancelled = stored_format.unpack(listed, Cancelled).rows()
    given = InputOptions.for_new_job({"modes": ("rider", "station", "time:date")})
    options = precedence.options_of_job(NAME, given, Lists().put_in(record.options), record.schema)
    holding = Holding(NAME, record.schema, record.long_mode, record.options.day_starts_s)
    question = Question(holding, schemas.for_job(NAME, record.schema, options), options, "poisson")

    def read(span):
        return stored_format.as_array(data[span.offset :][: sum(span.sizes)])

    for batch in batches(read, span_of_index(tiles), cancelled, question, 0):
        yield from zip(*(column.to_pylist() for column in batch.labels), strict=True)
