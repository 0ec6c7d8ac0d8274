"""A node's answer to which input files its machine has."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import Never, TypeVar

from elastic_cp.errors import InputError
from elastic_cp.protocol.core.ports import Host, Refused
from elastic_cp.protocol.core.refusals import encodable
from elastic_cp.protocol.core.tasks import Signal, first
from elastic_cp.protocol.core.watchdog import OnStep
from elastic_cp.protocol.listing import messages as m
from elastic_cp.protocol.listing.reads import WatchedReads, fault_text
from elastic_cp.protocol.listing.routes import Routes
from elastic_cp.tensor.input import access, files, search
from elastic_cp.tensor.source import InputFile

T = TypeVar("T")


class Lister:
    def __init__(self, host: Host, reads: WatchedReads) -> None:
        self._host, self._reads, self._one_hung = host, reads, Signal()

    async def list_inputs(self, request: m.ListInputs) -> m.Listing:
        return await self._listed(request.patterns, partial(self._listing, request))

    def _listing(self, request: m.ListInputs, on_step: OnStep) -> m.Listing:
        routes, latest = Routes(self._host, request.briefing), ""

        def step(path: str) -> None:
            nonlocal latest
            on_step(latest := path)

        roots = {}
        for pattern in request.patterns:
            step(pattern)
            root = search.fixed_part(pattern)
            if not request.only_allowed or routes.is_meant_for_nodes(root):
                roots[pattern] = root
        outside = tuple(pattern for pattern in request.patterns if pattern not in roots)
        places = {(pattern, root) for pattern, root in roots.items()}
        found, manifests, trouble = list[InputFile](), list[search.Manifest](), None
        try:
            _, found = files.list_share(
                tuple(roots),
                routes.allowed,
                step,
                slice(request.most_files),
                on_folder=lambda folder: places.add((latest, folder)),
                on_manifest=manifests.append,
            )
        except InputError as error:
            if routes.has_mount_changed(latest):
                return self._listing(request, on_step)
            if not (cause := access.unreadable_behind(error, latest)):
                raise
            trouble = self._trouble(cause)
            if trouble.is_broken_link:
                places.add((encodable(latest), cause.path))
        try:
            folders = routes.folders(roots, places, [file.path for file in found], on_step)
        except access.Unreadable as fault:
            return m.Listing(trouble=trouble or self._trouble(fault), outside=outside)
        if routes.have_mounts_changed():  # The files may be from under a stamp that came later.
            return self._listing(request, on_step)
        return m.Listing(
            tuple(found),
            folders,
            trouble,
            outside,
            tuple(manifests),
            routes.points(),
            routes.removed_points(),
        )

    def _trouble(self, cause: access.Unreadable) -> m.Trouble:
        text = fault_text(cause, self._host.me.machine) if cause.is_fault else str(cause)
        return m.Trouble(encodable(text), cause.is_fault, cause.is_broken_link())

    async def list_share(self, request: m.ListShare) -> tuple[int, list[InputFile], list[search.Manifest]]:
        share, manifests = slice(request.first, None, request.step), list[search.Manifest]()
        listing = partial(
            files.list_share,
            request.patterns,
            self._host.data_folders,
            share=share,
            on_manifest=manifests.append,
        )
        return *await self._listed(request.patterns, listing), manifests

    async def find_files(self, request: m.FindFiles) -> list[InputFile]:
        def find(on_step: OnStep) -> list[InputFile]:
            found = []
            for path in request.paths:
                with suppress(InputError):
                    found += files.list_files([path], self._host.data_folders, on_step)
            return found

        return await self._listed(request.paths, find)

    async def _listed(self, patterns: Sequence[str], listing: Callable[[OnStep], T]) -> T:
        """Refuses as soon as another read hangs there, or a request that is sent again would wait twice."""

        def refuse_if_hung() -> None:
            for path in search.matching(patterns, self._reads.hung()):
                raise self._reads.hangs(path)

        async def until_another_hangs() -> Never:
            while True:
                await self._one_hung.wait()
                refuse_if_hung()

        refuse_if_hung()
        try:
            return await first(self._reads.watched("the input", listing), until_another_hangs())
        except Refused:
            self._one_hung.notify()
            raise
