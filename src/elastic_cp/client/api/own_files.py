"""Compares the input as this machine sees it with what the machines of a cluster have.

The nodes read the input if they have all that this machine has. It is sent if this machine has all that they
have or may have. Otherwise neither alone is the whole input, and the command is refused.
"""

import contextlib
import os
import time
from collections.abc import Callable, Coroutine, Sequence
from typing import Any

from elastic_cp import objects
from elastic_cp.cluster.network import addresses, sockets
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.protocol.access import finding
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.epochs.view import some
from elastic_cp.protocol.listing.census import Census, differs
from elastic_cp.protocol.listing.messages import Listing, ListInputs, Trouble
from elastic_cp.tensor.input import access, whereabouts
from elastic_cp.tensor.input.files import local_files
from elastic_cp.tensor.input.search import Search, unmatched
from elastic_cp.tensor.source import InputFile

START_PATIENCE_S = 30.0
"""For this machine's own nodes, since a timer may start a command beside them."""
_CHOOSE = "--upload fits this machine's files alone, and --no-upload the cluster's"


class Comparison:
    def __init__(
        self, control: Control, run: Callable[[Coroutine[Any, Any, Any]], Any], patterns: Sequence[str]
    ) -> None:
        self._control, self._run, self._patterns = control, run, patterns
        self._on_disks = tuple(pattern for pattern in patterns if not objects.is_url(pattern))
        self._own: dict[str, os.stat_result] = {}
        search = Search(None)
        for pattern in self._on_disks:
            with contextlib.suppress(InputError, OSError):  # The data folders need not be open to a client.
                for path in search.expand(pattern):
                    self._own[path] = os.stat(path)

    def files_to_send(self, data_folders: Sequence[str]) -> list[InputFile]:
        """All of the input, or none of it."""
        urls = filter(objects.is_url, self._patterns)
        seen = {url: self._run(finding.sees_objects(self._control, url)) for url in urls}
        found = self._look_with_own_nodes()
        lacking = [*self._lacking(found), *(url for url in seen if not seen[url])]
        if not lacking and (found.unknown or not found.unmatched):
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
        self._require_no_more([pattern for pattern in self._on_disks if pattern not in self._own], lacking)
        return files

    def require_seen(self) -> None:
        """For work that sends nothing. It will itself find the machines that are down."""
        if self._own and (lacking := self._lacking(found := self._look())) and not found.unknown:
            raise InputError(
                f"only this machine has {some(lacking, 1)}, and the nodes must see all of the input. "
                "Copy it into one of the cluster's data folders, or leave out --cluster"
            )

    def _look_with_own_nodes(self) -> Census:
        """While those are down, the cluster seems to lack this machine's files."""
        deadline = time.monotonic() + START_PATIENCE_S
        while (lacking := self._lacking(found := self._look())) and (own := self._own_among_silent(found)):
            if time.monotonic() >= deadline:
                raise ElasticError(
                    f"the nodes lack {some(lacking, 1)}, but those on this machine do not answer. "
                    f"Start {some(own)}, or choose: {_CHOOSE}"
                )
            time.sleep(1.0)
        return found

    def _own_among_silent(self, found: Census) -> list[str]:
        return self._own_among(set(found.unknown) - found.troubles.keys())

    def _lacks_a_disk_here(self, found: Census) -> bool:
        """Whether this machine's nodes stop at a link into a missing disk, which the command sees too."""

        def is_broken_here(trouble: Trouble | None) -> bool:
            if not trouble or not trouble.point:
                return False
            return os.path.islink(trouble.path) and not os.path.exists(trouble.path)

        return bool(
            self._own_among({name for name in found.unknown if is_broken_here(found.troubles.get(name))})
        )

    def _own_among(self, machines: set[str]) -> list[str]:
        nodes = [node.member for node in self._run(self._control.nodes())] if machines else []
        mine = (node for node in nodes if addresses.is_mine(sockets.split_address(node.address)[0]))
        return sorted(machines.intersection(node.machine for node in mine))

    def _look(self) -> Census:
        def is_enough(answer: Listing) -> bool:
            paths = {file.path for file in answer.files}
            if answer.trouble or len(answer.outside) == len(self._on_disks):
                return len(answer.outside) == len(self._on_disks)
            return paths.issuperset(self._own) and not unmatched(self._on_disks, paths)

        return self._census(self._on_disks, is_enough) if self._on_disks else Census([], [], [], {})

    def _census(self, patterns: Sequence[str], is_enough: Callable[[Listing], bool]) -> Census:
        nodes, request = self._run(self._control.nodes()), ListInputs(tuple(patterns), only_allowed=True)
        found: Census = self._run(finding.take_census(self._control, nodes, request, is_enough))
        for source in found.sources:
            theirs, times = source.file, (source.machines or {}).values()
            if not (own := self._own.get(theirs.path)):
                continue
            is_alike = own.st_size == theirs.size and own.st_mtime_ns in (theirs.mtime_ns, *times)
            if is_alike or not os.access(theirs.path, os.R_OK):
                continue
            if local_files([theirs.path])[0].fingerprint != theirs.fingerprint:
                there = some(sorted(source.machines or ())) or "the cluster's"
                raise differs(theirs.path, "this machine", there, f". {_CHOOSE}")
        return found

    def _lacking(self, found: Census) -> list[str]:
        return sorted(self._own.keys() - {source.file.path for source in found.sources})

    def _require_no_more(self, patterns: Sequence[str], lacking: Sequence[str]) -> None:
        """Of folders and globs, the machines may have files that this one lacks."""
        if not patterns:
            return
        found = self._census(patterns, lambda answer: len(answer.outside) == len(patterns))
        self._refuse_more(found, lacking)
        barred = {machine for machine, trouble in found.troubles.items() if _is_in_our_folder(trouble)}
        if barred and len(patterns) > 1:  # Their listings ended early.
            for pattern in patterns:
                self._require_no_more([pattern], lacking)
        elif (unknown := set(found.unknown) - barred) and (
            len(barred) < 2 or unknown & found.troubles.keys()
        ):
            raise ElasticError(
                f"the nodes lack {some(lacking, 1)}, but it is not sent, since {some(sorted(unknown))} "
                f"may hold more of the input and cannot tell{found.why()}. Mend that, or choose: {_CHOOSE}"
            )

    def _refuse_more(self, found: Census, lacking: Sequence[str]) -> None:
        paths = [source.file.path for source in found.sources]
        if lacking and (more := [path for path in paths if path not in self._own]):
            raise InputError(
                f"only this machine has {some(lacking, 1)}, and only the cluster's machines have "
                f"{some(more, 1)}. Copy what they lack into a data folder on one of them, and name it there. "
                f"Or choose: {_CHOOSE}"
            )


def _is_in_our_folder(trouble: Trouble) -> bool:
    """Whether the machine was barred from the very folder that this one sees, as by a permission."""
    if trouble.nearest is None or not os.path.exists(trouble.nearest[0]):
        return False
    path, theirs = trouble.nearest
    return whereabouts.are_one([theirs, whereabouts.of([path])])
