"""A node's answer to which input files its machine has."""

import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.core.ports import Host
from elastic_cp.protocol.core.watchdog import OnStep
from elastic_cp.protocol.listing import messages as m
from elastic_cp.protocol.listing.reads import WatchedReads, fault_text
from elastic_cp.tensor.input import access, files, reach, search, whereabouts
from elastic_cp.tensor.source import InputFile

T = TypeVar("T")


class Lister:
    def __init__(self, host: Host, reads: WatchedReads) -> None:
        self._host, self._reads = host, reads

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
            entered, manifests = set[str](), list[search.Manifest]()
            found = files.list_files(
                tuple(roots), allowed, step, on_folder=entered.add, on_manifest=manifests.append
            )
            paths = [file.path for file in found]
            folders = [root for root in roots.values() if os.path.isdir(root)]
            searched = {each: root for each, root in roots.items() if root not in paths}
            unmounted = self._unmounted(searched, missed, at_first)
            place = whereabouts.of(paths, folders, step)
            if not place.disk and (own := whereabouts.own_mounts_of(entered)):  # Others may have files there.
                place = replace(place, disk=whereabouts.of([], own, step).disk)
            near = {searched.get(each) or os.path.dirname(root) for each, root in roots.items() if searched}
            sources = tuple(sorted(self._host.sources(sorted(near))))
            return m.Listing(
                tuple(found), place, None, outside, unmounted, self._host.disks(), sources, tuple(manifests)
            )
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
            return m.Trouble(plain(fault_text(cause, self._host.me.machine)), plain(cause.path))
        near = whereabouts.nearest(min([cause.path, *filter(partial(access.is_within, cause.path), roots)]))
        return m.Trouble(plain(str(cause)), plain(cause.path), False, (plain(near), whereabouts.of([near])))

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

    async def _listed(self, patterns: Sequence[str], listing: Callable[[OnStep], T]) -> T:
        """Refuses at once where a read still hangs, or a request that is sent again would wait twice."""
        if hung := search.matching(patterns, self._reads.hung()):
            raise self._reads.hangs(hung[0])
        return await self._reads.watched("the input", listing)
