"""Refuses an add in which a move of a folder may have decided wrongly which of two rows counts.

Only files that share a key are looked at. If the add does not name the stored one, that may have moved
unseen to where the new one lies. So it is looked for wherever the two would sort the other way round.
"""

import posixpath
import re
from collections import defaultdict
from collections.abc import Iterable, Sequence

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes.notes import Added
from elastic_cp.protocol.changes.ordering import folders_of, move_between, nearer_path, shared_folder
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import Inputs, Source
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.listing.messages import FindFiles
from elastic_cp.protocol.listing.readers import readers


async def refuse_doubts(
    view: View, inputs: Inputs, files: Sequence[Added], contests: Iterable[tuple[int, int]]
) -> None:
    """`contests` has the numbers of a file that lost a key, and of one that took it."""
    sources, named = {own.file.path: own for own in inputs.sources}, set(inputs.named_again)
    unseen: list[tuple[Source, Added]] = []
    for pair in sorted(contests):
        for at, other_at in (pair, pair[::-1]):
            if at in named or not (source := sources.get(files[at].file.path)):
                continue
            path, other = source.file.path, files[other_at]
            if files[at].after is not None or other.after is not None:
                continue
            theirs = nearer_path(other, path)
            if (path < theirs) != (at == pair[0]):
                raise InputError(
                    f"{path} shares keys with {other.last_path}, but since files have moved it cannot sort "
                    "among them by its path. Add --moved OLD/=NEW/ if their folder has moved again; or give "
                    "it a path that comes after theirs; or say --allow-overlap "
                    f"if the rows of {files[pair[1]].last_path} count"
                )
            is_seen = other_at in named or other.file.path in sources
            if not is_seen and posixpath.dirname(theirs) != posixpath.dirname(path):
                unseen.append((source, other))
    if unseen:
        await _look_for(view, unseen)


async def _look_for(view: View, pairs: Sequence[tuple[Source, Added]]) -> None:
    wanted = defaultdict[Member, set[str]](set)
    for source, other in pairs:
        paths = nearer_path(other, source.file.path), *_reversing_paths(source.file.path, other)
        if not source.upload:
            wanted[readers(view, source)[0]].update(paths)
    replies = await view.each(wanted, lambda node: FindFiles(tuple(sorted(wanted[node]))))
    found = {file.path: file.fingerprint for files in replies.values() for file in files}
    for source, other in pairs:
        path, fingerprint = source.file.path, other.file.fingerprint
        theirs, reversing = nearer_path(other, path), _reversing_paths(path, other)
        likely = [own for own in reversing if found.get(own) == fingerprint]
        if found.get(theirs) != fingerprint and _series(path) != _series(theirs):
            beside = (own for own in reversing if own.count("/") == path.count("/"))
            likely += (own for own in beside if not path.startswith(move_between(theirs, own)[0] + "/"))
        if likely:
            old, new = move_between(other.last_path, likely[0])
            raise InputError(
                f"{path} shares keys with {other.last_path}, which may have moved to {likely[0]}, and "
                f"that decides which of them corrects the other. Add --moved {old}/={new}/ once if the "
                f"folder has moved; or --allow-overlap if the rows of {max(path, theirs)} count"
            )


def _reversing_paths(path: str, other: Added) -> list[str]:
    """Where a move into one of the folders of `path` would put the other file on the other side of it."""
    theirs = nearer_path(other, path)
    shared = shared_folder(path, theirs)
    heads = [own for own in folders_of(path) if own >= shared]
    tails = [theirs.removeprefix(own) for own in reversed(folders_of(theirs)) if own >= shared]
    moved = (head + tail for tail in tails for head in heads)
    return [own for own in moved if own != path and (own < path) != (theirs < path)]


def _series(path: str) -> str:
    """Equal for folders that differ only in numbers or in their partitions' values, as daily ones do."""
    return re.sub(r"=[^/]*|\d+", "0", posixpath.dirname(path))
