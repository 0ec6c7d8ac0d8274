"""Through which data folders one machine's search has led, by names, links and mounts. It blocks on the disk.

A path lies in the innermost data folder that holds it once its links are followed. A mount below a data
folder counts as a folder of the same kind while its mount point exists, so it is missed if it is bare.
One that a later mount hides is missed too, even if its mount point is hidden with it.
"""

import os
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cache

import xxhash

from elastic_cp import objects
from elastic_cp.protocol.core.folders import ALL, DataFolder, Declaration
from elastic_cp.protocol.core.ports import Host
from elastic_cp.protocol.core.watchdog import OnStep
from elastic_cp.protocol.listing.messages import Briefing, Shown
from elastic_cp.protocol.listing.mount_watch import points_below
from elastic_cp.tensor.input import folder_stamps, mounts, search
from elastic_cp.tensor.input.access import is_allowed, is_within, readable

_MOST_HOPS = 40
"""As for the system, which takes more links for a loop."""


@dataclass(frozen=True)
class _Home:
    folder: DataFolder
    real: str
    is_a_mount: bool = False


@dataclass
class _Reached:
    patterns: set[str] = field(default_factory=set)
    files: list[int] = field(default_factory=list)
    links: set[tuple[str, str]] = field(default_factory=set)


class Routes:
    """For one listing. Make it before the search."""

    def __init__(self, host: Host, briefing: Briefing | None) -> None:
        self._host, self._briefing = host, briefing or Briefing()
        self._declared = host.declared.changed_by(briefing.changes) if briefing else Declaration()
        self.allowed = host.data_folders and [f for f in host.data_folders if f not in self._declared.removed]
        self._mounts = self._mounts_before = host.mounts() if self._declared.folders else {}
        self._reached: dict[_Home, _Reached] = defaultdict(_Reached)
        self._named = set[DataFolder]()
        self._real = cache(os.path.realpath)
        self._homes_of, self._links_to = cache(self._find_homes), cache(self._find_links)

    def is_meant_for_nodes(self, path: str) -> bool:
        """Also in a folder that is newer than this node's cluster file, of which a client may have a part."""
        is_declared = any(is_within(path, folder.path) for folder in self._briefing.changes.folders)
        return is_declared or is_allowed(path, self.allowed)

    def folders(
        self, roots: Mapping[str, str], places: Iterable[tuple[str, str]], files: Sequence[str], step: OnStep
    ) -> tuple[Shown, ...]:
        """`roots` are by pattern, and `places` are patterns with the paths to which they led."""
        if not self._declared.folders:
            return ()
        self._mounts = self._host.mounts()
        for pattern, root in roots.items():
            step(pattern)
            self._named.update(each for each in self._declared.folders if is_within(root, each.path))
            for folder in self._declared_below(pattern, root):  # Only other machines may have it.
                self._named.add(folder)
                self._reached[_Home(folder, self._real(folder.path))].patterns.add(pattern)
            places = [*places, *((pattern, point) for point in self._hidden_from(pattern, root))]
        for pattern, place in sorted(places):
            step(pattern)
            for home in self._route(place):
                self._reached[home].patterns.add(pattern)
        for index, path in enumerate(files):
            step(path)
            if route := self._route(path if os.path.islink(path) else os.path.dirname(path)):
                # What is reached through a machine's own folder is its own, wherever it is stored.
                self._reached[next((h for h in reversed(route) if h.folder.on), route[-1])].files.append(
                    index
                )
        shown = []
        for home, reached in self._reached.items():
            step(min(reached.patterns or roots))
            shown.append(self._shown(home, reached))
        return tuple(shown)

    def points(self) -> tuple[str, ...]:
        tops = {home.real for home in self._reached if not home.is_a_mount}
        reached = {home.real for home in self._reached if home.is_a_mount} & self._mounts.keys()
        folders = tops.union(each.path for each in self._declared.folders)
        return tuple(sorted(reached | points_below(folders, self._mounts)))

    def removed_points(self) -> tuple[str, ...]:
        """Of those that were noted, on the disks that the search has read anyway."""
        noted, folders = self._briefing.own_points, self._declared.folders
        apart = {*self._mounts, *noted, *(each.path for each in folders)}
        stamped = [h for h in self._reached if os.path.exists(os.path.join(h.real, folder_stamps.NAME))]

        def lies_directly_in(top: str, point: str) -> bool:
            between = (each for each in apart if len(top) < len(each) < len(point))
            return is_within(point, top) and not any(is_within(point, each) for each in between)

        bare = (point for point in noted if point not in self._mounts)
        seen = (point for point in bare if any(lies_directly_in(home.real, point) for home in stamped))
        return tuple(point for point in seen if not os.path.lexists(point))

    def have_mounts_changed(self) -> bool:
        return any(self._has_moved(home.real, self._mounts) for home in self._reached)

    def has_mount_changed(self, path: str) -> bool:
        """For a search that has ended there."""
        return bool(self._declared.folders) and self._has_moved(self._real(path), self._host.mounts())

    def _has_moved(self, real: str, table: Mapping[str, str]) -> bool:
        return mounts.holding(real, self._mounts_before) != mounts.holding(real, table)

    def _declared_below(self, pattern: str, root: str) -> list[DataFolder]:
        if objects.is_url(pattern) or os.path.isfile(root):
            return []
        return [each for each in self._declared.folders if self._may_lead_into(pattern, root, each.path)]

    def _hidden_from(self, pattern: str, root: str) -> list[str]:
        """The points of the hidden mounts that the search would have entered."""
        hidden = [] if objects.is_url(pattern) else filter(self._is_hidden, self._mounts)
        return [
            point
            for point in hidden
            if is_within(self._real(root), point) or self._may_lead_into(pattern, root, point)
        ]

    def _is_hidden(self, point: str) -> bool:
        return self._mounts.get(point) == ""

    def _may_lead_into(self, pattern: str, root: str, folder: str) -> bool:
        tops = (top for top in {root, self._real(root)} if is_within(folder, top))
        return any(search.may_lead_into(top + pattern[len(root) :], folder) for top in tops)

    def _route(self, path: str) -> tuple[_Home, ...]:
        """The homes of the links on the way, and last the path's own."""
        return () if objects.is_url(path) else (*self._links_to(path, 0), *self._homes_of(self._real(path)))

    def _find_links(self, path: str, hops: int) -> tuple[_Home, ...]:
        above, name = os.path.split(path)
        if above == path or hops > _MOST_HOPS:
            return ()
        route = self._links_to(above, hops)
        if not os.path.islink(path):
            return route
        with readable(path):
            target, real = os.readlink(path), self._real(above)
        for home in self._homes_of(real)[-1:]:
            self._reached[home].links.add((os.path.join(os.path.relpath(real, home.real), name), target))
        onward = self._links_to(os.path.join(real, target), hops + 1)
        return tuple(dict.fromkeys((*route, *self._homes_of(real), *onward)))

    def _find_homes(self, real: str) -> tuple[_Home, ...]:
        """None outside the data folders. A mount below a local folder comes with that folder."""
        if not (top := self._declared_home(real)):
            return ()
        folder, me, homes = top.folder, self._host.me.machine, [top]
        noted = self._briefing.own_points if folder.on else self._briefing.points
        above = (each for each in (*self._mounts, *noted) if is_within(real, each) and each.isprintable())
        inside = (each for each in above if len(each) > len(top.real))
        point = max((each for each in inside if self._is_hidden(each) or os.path.isdir(each)), default="")
        if point and (me in folder.on or not folder.on):
            path = os.path.join(folder.path, os.path.relpath(point, top.real))
            below = _Home(DataFolder(path, folder.on and (me,), is_assumed=folder.is_assumed), point, True)
            homes = [top, below] if folder.on else [below]
        for home in homes:
            self._reached.setdefault(home, _Reached())
        return tuple(homes)

    def _declared_home(self, real: str) -> _Home | None:
        """The folders that the input does not name are looked at last, since their mounts may hang."""
        folders = self._declared.folders
        for among in ([f for f in folders if f in self._named or is_within(real, f.path)], folders):
            if homes := [_Home(f, self._real(f.path)) for f in among if is_within(real, self._real(f.path))]:
                return max(homes, key=lambda home: (len(home.real), bool(home.folder.on)))
            if any(is_within(folder.path, real) for folder in self._named):  # A link above a data folder.
                break
        return None

    def _shown(self, home: _Home, reached: _Reached) -> Shown:
        folder, me = home.folder, self._host.me.machine
        points = self._briefing.own_points if folder.on else self._briefing.points
        apart = {*self._mounts, *points, *(each.path for each in self._declared.folders)}
        within = (each for each in self._declared.markers if is_within(each, folder.path))
        markers = [each for each in within if _is_directly_in(home, each, apart)]
        marker = max(markers, key=os.path.exists, default="")  # Machines may have no file in common.
        is_mounted = home.is_a_mount and bool(self._mounts.get(home.real))
        is_due = (me in folder.on if folder.on else not folder.id) and is_mounted == home.is_a_mount
        may_stamp = is_due and (folder.path, me if folder.on else ALL) not in self._briefing.stamped
        # The machines' own copies of a folder of links or mount points serve as well as a shared one.
        leads_on = bool(reached.links) or any(
            each != home.real and is_within(each, home.real) and not self._is_hidden(each)
            for each in self._mounts
        )
        leads_to_input = bool(reached.files) or (bool(folder.on) and leads_on)
        return Shown(
            folder,
            folder_stamps.look(home.real, marker, apart, may_stamp=may_stamp, is_vouched_for=leads_to_input),
            tuple(sorted(reached.patterns)),
            tuple(reached.files),
            xxhash.xxh3_64_hexdigest(ascii(sorted(reached.links)).encode()) if reached.links else "",
            marker,
            home.real if home.is_a_mount else "",
            is_mounted,
            self._is_hidden(home.real),
        )


def _is_directly_in(home: _Home, path: str, apart: Iterable[str]) -> bool:
    real = os.path.join(home.real, os.path.relpath(path, home.folder.path))
    return not any(len(each) > len(home.real) and is_within(real, each) for each in apart)
