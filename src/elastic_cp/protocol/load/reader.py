"""A node's access to input files: those under its data folders, and those that a client uploaded."""

import contextlib
import os
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.losses import loss_named
from elastic_cp.protocol.core import packing
from elastic_cp.protocol.core.ports import Host, Refused
from elastic_cp.protocol.core.records import Source, Stored
from elastic_cp.protocol.core.watchdog import OnStep, Overdue, Watchdog
from elastic_cp.protocol.load import census
from elastic_cp.protocol.load import messages as m
from elastic_cp.protocol.load.object_listing import ListShare
from elastic_cp.protocol.storage.messages import Get
from elastic_cp.protocol.storage.store import Store
from elastic_cp.tensor.input import access, files, reach, reading, search, small_files, whereabouts
from elastic_cp.tensor.source import Batch, InputFile, InputOptions, Schema

T = TypeVar("T")

FIRST_PATIENCE_S = 30.0
"""For one step of a read: a file's header, a batch of rows, or 16 MB of text."""
FIRST_RETRY_S = 120.0


class Reader:
    def __init__(self, host: Host, store: Store) -> None:
        self._host = host
        self._store = store
        self._watchdog = Watchdog(FIRST_PATIENCE_S)

    @property
    def patience_s(self) -> float:
        return self._watchdog.patience_s

    def hung(self) -> tuple[str, ...]:
        """The files and patterns whose reads hang, and are not yet worth another try.

        A read may never end although a new one would work, as after a remount. But each try may cost a thread
        for good, so the time between them doubles.
        """
        late_s = defaultdict(list)
        for path, seconds in self._watchdog.overdue():
            late_s[path].append(seconds)
        return tuple(path for path, late in late_s.items() if min(late) < max(FIRST_RETRY_S, max(late) / 2))

    async def watched(self, path: str, work: Callable[[OnStep], T], patience_s: float = 0.0) -> T:
        """Runs work that begins by reading `path`. Refuses if it hangs, and waits at least `patience_s`."""

        async def start(on_step: OnStep) -> T:
            return await self._host.threads.mounted(lambda: work(on_step))

        try:
            return await self._watchdog.watch(start, path, least_s=patience_s)
        except Overdue as overdue:
            raise self._hangs(str(overdue)) from None

    async def list_inputs(self, request: m.ListInputs) -> m.Listing:
        async with self._host.listing():
            return await self._listed(request.patterns, partial(self._listing, request))

    def _listing(self, request: m.ListInputs, on_step: OnStep) -> m.Listing:
        allowed, latest = self._host.data_folders, ""

        def step(path: str) -> None:
            nonlocal latest
            on_step(latest := path)

        roots = {}
        for pattern in request.patterns:
            step(pattern)
            root = search.fixed_part(pattern)
            if not request.only_allowed or access.is_allowed(root, allowed):
                roots[pattern] = root
        outside = tuple(pattern for pattern in request.patterns if pattern not in roots)
        missed = self._host.unmounted([])
        at_first = whereabouts.mounts() if missed else {}
        try:
            entered = set[str]()
            found = files.list_files(tuple(roots), allowed, step, on_folder=entered.add)
            paths = [file.path for file in found]
            folders = [root for root in roots.values() if os.path.isdir(root)]
            searched = {each: root for each, root in roots.items() if root not in paths}
            unmounted = self._unmounted(searched, missed, at_first)
            place = whereabouts.of(paths, folders, step)
            if not place.disk and (own := whereabouts.own_mounts_of(entered)):  # Others may have files there.
                place = replace(place, disk=whereabouts.of([], own, step).disk)
            near = {searched.get(each) or os.path.dirname(root) for each, root in roots.items() if searched}
            sources = tuple(sorted(self._host.sources(sorted(near))))
            return m.Listing(tuple(found), place, None, outside, unmounted, self._host.disks(), sources)
        except InputError as error:
            if set(missed).difference(self._host.unmounted([])):  # A broken link may be a folder by now.
                return self._listing(request, on_step)
            if not (cause := access.unreadable_behind(error, latest)):
                raise
            if not cause.is_fault:
                real = os.path.realpath(cause.path)
                disks = at_first.keys() - whereabouts.bound_to_themselves()
                is_above = partial(whereabouts.lies_under, real, mounted=disks)
                for point in filter(is_above, [*missed, *self._host.unmounted([])]):
                    return m.Listing(trouble=self._not_mounted(point, cause.path), outside=outside)
            return m.Listing(trouble=self._trouble(cause, roots.values()), outside=outside)

    def _unmounted(
        self, roots: Mapping[str, str], missed: Sequence[str], at_first: Mapping[str, str]
    ) -> tuple[m.Trouble, ...]:
        """`roots` are by pattern. A disk that was `missed` before the search may have come too late."""
        points = sorted({*missed, *self._host.unmounted(list(roots.values()))}) if roots else []
        names: dict[str, str] = {}
        throughout = at_first.keys() & whereabouts.mounts() if at_first else set()
        throughout -= whereabouts.bound_to_themselves() if points else set()
        for pattern in roots if points else ():
            names = reach.leads_into(pattern, points, self._host.data_folders, throughout) | names
        return tuple(self._not_mounted(point, names[point]) for point in sorted(names))

    def _not_mounted(self, point: str, reached_as: str) -> m.Trouble:
        remedy = "put any file in its mount point"
        if os.path.islink(reached_as) and not os.path.exists(reached_as):
            remedy += f", and remove the link {reached_as}"
        text = f"its disk is not mounted (if that is gone for good, {remedy})"
        trouble = self._trouble(access.Unreadable(point, text, is_fault=True), ())
        return replace(
            trouble, path=reached_as.encode(errors="backslashreplace").decode(), point=trouble.path
        )

    def _trouble(self, cause: access.Unreadable, roots: Iterable[str]) -> m.Trouble:
        def plain(text: str) -> str:
            return text.encode(errors="backslashreplace").decode()  # A file's name need not be valid UTF-8.

        if cause.is_fault:
            return m.Trouble(plain(census.fault_text(cause, self._host.me.machine)), plain(cause.path))
        near = whereabouts.nearest(min([cause.path, *filter(partial(access.is_within, cause.path), roots)]))
        return m.Trouble(plain(str(cause)), plain(cause.path), False, (plain(near), whereabouts.of([near])))

    async def list_share(self, request: ListShare) -> tuple[int, list[InputFile]]:
        listing = partial(files.list_share, request.patterns, self._host.data_folders)
        share = slice(request.first, None, request.step)
        return await self._listed(request.patterns, lambda on_step: listing(on_step, share))

    async def _listed(self, patterns: Sequence[str], listing: Callable[[OnStep], T]) -> T:
        """Refuses at once where a read still hangs, or a request that is sent again would wait twice."""
        if hung := search.matching(patterns, self.hung()):
            raise self._hangs(hung[0])
        return await self.watched("the input", listing)

    def refuse_if_hung(self, sources: Sequence[Source]) -> None:
        """A request that was refused on the tree is sent again directly, and must not wait twice."""
        if hung := set(self.hung()).intersection(source.name for source in sources):
            raise self._hangs(min(hung))

    async def describe(self, request: m.Describe) -> list[Schema | None]:
        def schema_of(source: Source, on_step: OnStep) -> Schema | None:
            on_step(source.name)
            with self._opened(source) as file:
                return _as_named(reading.read_schema(file, request.options), [file], [source])

        def schemas(on_step: OnStep) -> Iterator[Schema | None]:
            for run in small_files.runs(request.sources, lambda source: source.file):
                on_step(run[0].name)
                if (own := self._joined(run)) and (
                    schema := reading.read_joined_schema(own, request.options)
                ):
                    yield from [_as_named(schema, own, run), *[None] * (len(run) - 1)]
                else:
                    yield from (schema_of(source, on_step) for source in run)

        self.refuse_if_hung(request.sources)
        for source in request.sources:
            await self.check_upload(source)
        return await self.watched("the input", lambda on_step: list(schemas(on_step)))

    async def hash_input(self, request: m.HashInput) -> str:
        path = request.source.name

        def whole_hash(on_step: OnStep) -> str:
            with self._opened(request.source) as file:
                return files.full_hash(file, None, lambda _: on_step(path))

        self.refuse_if_hung([request.source])
        return await self.watched(path, whole_hash)

    async def check_upload(self, source: Source) -> None:
        """The readers go to the disk directly, so a damaged upload has to be caught first."""
        if source.upload:
            await self._store.get(Get(source.upload.name, source.upload.stored.checksum))

    def batches(
        self, source: Source, piece: int, schema: Schema, options: InputOptions, loss: str
    ) -> Iterator[Batch]:
        """Blocks on the disk: call it within `watched`."""
        with self._opened(source) as file:
            yield from reading.read_piece(file, piece, schema, options, loss_named(loss).first_bad)

    def joined_batch(
        self, run: Sequence[Source], schema: Schema, options: InputOptions, loss: str
    ) -> reading.Joined | None:
        """All of a run of small files, or None if each must be read by `batches`. Blocks on the disk."""
        own = self._joined(run)
        return reading.read_joined(own, schema, options, loss_named(loss).first_bad) if own else None

    def _joined(self, run: Sequence[Source]) -> list[InputFile]:
        """A run's files on this machine. None of them if they should be opened one by one."""
        if len(run) == 1:
            return []
        check = files.allowed_checker(self._host.data_folders)

        def own(source: Source) -> InputFile:
            if source.upload:
                path = self._host.disk.path(source.upload.name)
                return replace(source.file, path=path, mtime_ns=os.stat(path).st_mtime_ns)
            check(source.file.path)
            return source.seen_from(self._host.me.machine)

        try:
            return list(map(own, run))
        except (InputError, OSError):
            return []

    @contextlib.contextmanager
    def _opened(self, source: Source) -> Iterator[InputFile]:
        """The source as a file of this machine. Errors name it as the user knows it."""
        if source.upload is None:
            try:
                access.check_allowed(source.file.path, self._host.data_folders)
                yield source.seen_from(self._host.me.machine)
            except InputError as error:
                if (cause := access.unreadable_behind(error, source.file.path)) and cause.is_fault:
                    raise Refused("unseen", census.fault_text(cause, self._host.me.machine)) from None
                if not self._is_there(source.file.path):  # The fault may be this machine's alone.
                    raise Refused("unseen", str(error)) from None
                raise
            return
        path = self._host.disk.path(source.upload.name)
        try:
            if not (found := files.list_files([path], None)):
                raise InputError(f"{path}: the file has vanished")
            yield replace(found[0], partitions=source.file.partitions)
        except InputError as error:
            if not _is_sound(path, source.upload.stored):
                raise Refused(
                    "missing", f"{self._host.me.id} has lost its copy of {source.file.path}"
                ) from None
            raise InputError(str(error).replace(path, source.file.path)) from None

    def _hangs(self, path: str) -> Refused:
        return Refused("hung", f"reading {path} hangs on {self._host.me.machine}")

    def _is_there(self, path: str) -> bool:
        try:
            return bool(files.list_files([path], self._host.data_folders))
        except InputError:
            return False


def _as_named(schema: Schema | None, own: Sequence[InputFile], sources: Sequence[Source]) -> Schema | None:
    """With the user's names for uploaded files."""
    if schema is None:
        return None
    names = {file.path: source.file.path for file, source in zip(own, sources, strict=True)}
    landmarks = tuple(replace(mark, path=names[mark.path]) for mark in schema.landmarks)
    doubt = schema.doubt and schema.doubt.replace(own[0].path, names[own[0].path])  # A run has none.
    return replace(schema, landmarks=landmarks, doubt=doubt)


def _is_sound(path: str, stored: Stored) -> bool:
    """A disk that fails while an upload is read must not pass for bad input."""
    try:
        return packing.checksum(packing.as_array(Path(path).read_bytes())) == stored.checksum
    except OSError:
        return False
