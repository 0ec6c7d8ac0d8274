"""Compares the input as this machine sees it with what the machines of a cluster have.

The nodes read the input if they have all that this machine has. It is sent if this machine has all that they
have or may have. Otherwise neither alone is the whole input, and the command is refused.
"""

import glob
import os
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine, Sequence
from typing import Any

from elastic_cp import objects
from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.protocol.access import input_discovery
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.core.folders import ALL, DataFolder, Declaration, Finding, FolderRecord
from elastic_cp.protocol.core.wording import some
from elastic_cp.protocol.listing import advice, union
from elastic_cp.protocol.listing.messages import Listing, ListInputs, Shown
from elastic_cp.protocol.listing.union import Found, differs
from elastic_cp.tensor.input import access, folder_stamps
from elastic_cp.tensor.input.files import local_files
from elastic_cp.tensor.input.search import Search, fixed_part, matching, may_lead_into, unmatched
from elastic_cp.tensor.source import InputFile

START_PATIENCE_S = 30.0
"""For this machine's own nodes, since a timer may start a command beside them."""
CHOOSE = "--upload fits this machine's files alone, and --no-upload the cluster's"


class OnlyHere(InputError):
    """This machine has all of the input, and the nodes lack some."""


class Comparison:
    def __init__(
        self, control: Control, run: Callable[[Coroutine[Any, Any, Any]], Any], patterns: Sequence[str]
    ) -> None:
        self._control, self._run, self._patterns = control, run, patterns
        self._on_disks = tuple(pattern for pattern in patterns if not objects.is_url(pattern))
        self._own: dict[str, os.stat_result] = {}
        self._searched: dict[str, set[str]] = defaultdict(set)
        """By pattern, the real paths of the folders to which it leads on this machine."""
        self._has_a_broken_link = False
        search = Search(None, on_folder=lambda folder: self._searched[pattern].add(os.path.realpath(folder)))
        for pattern in self._on_disks:
            try:
                for path in search.expand(pattern):
                    with access.readable(path):
                        self._own[path] = os.stat(path)
            except InputError as error:  # The data folders need not be open to a client.
                self._has_a_broken_link |= isinstance(error, access.Unreadable) and error.is_broken_link()

    def files_to_send(self, config: ClusterConfig) -> list[InputFile]:
        """All of the input, or none of it."""
        urls, data_folders = filter(objects.is_url, self._patterns), config.data_folders or ()
        seen = {url: self._run(input_discovery.sees_objects(self._control, url)) for url in urls}
        found = self._look_with_own_nodes()
        lacking = [*self._lacking(found), *(url for url in seen if not seen[url])]
        if not lacking and (found.is_open or not found.unmatched):
            self._refuse_expanded_glob(config.file.declaration().changed_by(found.verdict.record.changes))
            return []  # The job waits for a machine that may hold files.
        may_be_read = (access.is_allowed(path, data_folders) for path in lacking)
        if all(seen.values()) and self._lacks_a_disk_here(found) and all(may_be_read):
            return []  # Its listing ended early, and the job waits for it.
        try:
            files = local_files(self._patterns)
        except InputError as error:
            if None in seen.values() and not self._lacking(found):
                return []
            self._refuse_more(found, lacking)
            raise InputError(
                f"the nodes cannot read {[*lacking, *found.unmatched][0]} (their data folders: "
                f"{', '.join(data_folders) or 'none'}), and the input cannot be sent from this "
                f"machine: {error}"
            ) from None
        searches = [pattern for pattern in self._on_disks if pattern not in self._own]
        self._require_no_more(searches, lacking, config.file.declaration())
        return files

    def require_seen(self, config: ClusterConfig) -> None:
        """For work that sends nothing. It will itself find the machines that are down."""
        if self._own and (lacking := self._lacking(found := self._look())) and not found.is_open:
            raise (OnlyHere if self.files_to_send(config) else InputError)(
                f"only this machine has {some(lacking, 1)}, and the nodes must see all of the input. "
                "Copy it into one of the cluster's data folders, or leave out --cluster"
            )

    def _refuse_expanded_glob(self, declared: Declaration) -> None:
        """A shell knows only this machine's part of a local folder."""
        named = sorted(set(self._on_disks))
        spread = (folder.path for folder in declared.folders if len(folder.on) > 1)
        if len(named) < 2 or not any(all(access.is_within(own, path) for own in named) for path in spread):
            return
        if not (pattern := _narrowest_glob(named)) or sorted(glob.glob(pattern)) != named:
            return
        paths = (source.file.path for source in self._find([pattern], lambda _: False).sources)
        if more := [path for path in paths if path not in self._own and not matching(named, [path])]:
            raise InputError(
                f"the input is this machine's part of {pattern}, as a shell expands that, but other machines "
                f"also have {some(more, 1)}. Put the glob in quotes; or say --no-upload to fit only these"
            )

    def _look_with_own_nodes(self) -> Found:
        """While those are down, the cluster seems to lack this machine's files."""
        deadline = time.monotonic() + START_PATIENCE_S
        while (lacking := self._lacking(found := self._look())) and (own := self._own_among_silent(found)):
            if time.monotonic() >= deadline:
                raise ElasticError(
                    f"the nodes lack {some(lacking, 1)}, but those on this machine do not answer. "
                    f"Start {some(own)}, or choose: {CHOOSE}"
                )
            time.sleep(1.0)
        return found

    def _own_among_silent(self, found: Found) -> list[str]:
        return self._own_among(set(found.unknown) - found.verdict.troubles.keys())

    def _lacks_a_disk_here(self, found: Found) -> bool:
        """Whether this machine's nodes stop at a link into a missing disk, which the command sees too."""
        return self._has_a_broken_link and bool(self._own_among(found.verdict.behind_links))

    def _own_among(self, machines: set[str]) -> list[str]:
        nodes = [node.member for node in self._run(self._control.nodes())] if machines else []
        from elastic_cp.cluster.network import addresses, sockets  # A gateway's client cannot import them.

        mine = (node for node in nodes if addresses.is_mine(sockets.split_address(node.address)[0]))
        return sorted(machines.intersection(node.machine for node in mine))

    def _look(self) -> Found:
        def is_enough(answer: Listing) -> bool:
            paths = {file.path for file in answer.files}
            if answer.trouble or len(answer.outside) == len(self._on_disks):
                return len(answer.outside) == len(self._on_disks)
            return paths.issuperset(self._own) and not unmatched(self._on_disks, paths)

        return (
            self._find(self._on_disks, is_enough) if self._on_disks else union.of((), {}, (), FolderRecord())
        )

    def _find(self, patterns: Sequence[str], is_enough: Callable[[Listing], bool]) -> Found:
        nodes, request = self._run(self._control.nodes()), ListInputs(tuple(patterns), only_allowed=True)
        found: Found = self._run(input_discovery.find(self._control, nodes, request, is_enough))
        for source in found.sources:
            theirs, times = source.file, (source.machines or {}).values()
            if not (own := self._own.get(theirs.path)):
                continue
            is_alike = own.st_size == theirs.size and own.st_mtime_ns in (theirs.mtime_ns, *times)
            if is_alike or not os.access(theirs.path, os.R_OK):
                continue
            if local_files([theirs.path])[0].fingerprint != theirs.fingerprint:
                there = some(sorted(source.machines or ())) or "the cluster's"
                raise differs(theirs.path, "this machine", there, f". {CHOOSE}")
        return found

    def _lacking(self, found: Found) -> list[str]:
        return sorted(self._own.keys() - {source.file.path for source in found.sources})

    def _require_no_more(
        self, patterns: Sequence[str], lacking: Sequence[str], declared: Declaration
    ) -> None:
        """Of folders and globs, the machines may have files that this one lacks."""
        if not patterns:
            return
        found = self._find(patterns, lambda answer: len(answer.outside) == len(patterns))
        self._refuse_more(found, lacking)
        if len(patterns) > 1 and found.verdict.troubles and not found.unknown:  # Listings ended early.
            for pattern in patterns:
                self._require_no_more([pattern], lacking, declared)
        elif found.unknown or not all(map(_is_seen_here, found.verdict.unseen.values())):
            raise ElasticError(
                f"the nodes lack {some(lacking, 1)}, but it is not sent, since {some(found.waited_for())} "
                f"may hold more of the input and cannot tell{found.why()} ; mend that, or choose: {CHOOSE}"
            )
        else:
            self._refuse_unsearched(patterns, declared, found)

    def _refuse_unsearched(self, patterns: Sequence[str], declared: Declaration, found: Found) -> None:
        """Nodes search neither from above their data folders, nor through this machine's links."""
        verdict = found.verdict
        for folder in declared.changed_by(verdict.record.changes).folders:
            for pattern in sorted(set(patterns).difference(verdict.reached.get(folder.path, ()))):
                if self._leads_into(pattern, folder) and not self._has_all_of(folder, verdict.record):
                    words = advice.out_of_reach(pattern, folder.path, folder.on)
                    raise InputError(f"{words} ; or --upload fits this machine's files alone")

    def _leads_into(self, pattern: str, folder: DataFolder) -> bool:
        """A shared folder counts only if the search met it, and is not looked at, since it may hang."""
        path, root = folder.path, fixed_part(pattern)
        if folder.on:
            if may_lead_into(pattern, path) or may_lead_into(
                os.path.realpath(root) + pattern[len(root) :], path
            ):
                return True
            path = os.path.realpath(path)
        return any(access.is_within(each, path) for each in self._searched[pattern])

    def _has_all_of(self, folder: DataFolder, record: FolderRecord) -> bool:
        if folder.on and (len(folder.on) > 1 or not self._own_among(set(folder.on))):
            return False
        wanted = record.findings.get(folder.path, Finding()).ids.get(min(folder.on, default=ALL), folder.id)
        return wanted in ("", folder_stamps.look(folder.path, "", (), may_stamp=False).id)

    def _refuse_more(self, found: Found, lacking: Sequence[str]) -> None:
        paths = [source.file.path for source in found.sources]
        if lacking and (more := [path for path in paths if path not in self._own]):
            raise InputError(
                f"only this machine has {some(lacking, 1)}, and only the cluster's machines have "
                f"{some(more, 1)}. Copy what they lack into a data folder on one of them, and name it there. "
                f"Or choose: {CHOOSE}"
            )


def _narrowest_glob(paths: Sequence[str]) -> str | None:
    """With a star wherever the names differ. None if the paths have several depths."""

    def common(names: Sequence[str]) -> str:
        start = _common_start(names)
        end = _common_start([name[len(start) :][::-1] for name in names])[::-1]
        return glob.escape(start) + f"*{glob.escape(end)}" * (len(set(names)) > 1)

    parts = [path.split(os.sep) for path in paths]
    return os.sep.join(map(common, zip(*parts, strict=True))) if len(set(map(len, parts))) == 1 else None


def _common_start(names: Sequence[str]) -> str:
    return os.path.commonprefix(names)  # noqa: RUF071 (these are names, and their letters are meant)


def _is_seen_here(shared: Shown) -> bool:
    """Whether this machine shows the folder that the nodes cannot list, as for a permission."""
    here = folder_stamps.look(shared.folder.path, shared.marker, (), may_stamp=False)
    return shared.stamp.id in ("", here.id) and not here.is_empty
