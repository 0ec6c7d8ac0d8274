"""Checks what an operator says about the data folders, and puts it into the cluster file and the ledger.

The cluster file says where nodes may read and write, so a new folder needs a new file on every machine.
All else takes effect at once, through the ledger.
"""

import os
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import TypeAlias

from msgspec.structs import replace

from elastic_cp import objects
from elastic_cp.cluster.config import FORMAT, ClusterConfig, ClusterFile
from elastic_cp.errors import InputError, require_utf8
from elastic_cp.protocol.core.folders import DataFolder, Declaration, FolderRecord
from elastic_cp.tensor.input import folder_stamps, mounts
from elastic_cp.tensor.input.access import is_within

LocalFolders: TypeAlias = Mapping[Path | str, Sequence[str]]


def checked(
    shared: Sequence[Path | str],
    local: LocalFolders,
    markers: Sequence[Path | str],
    removed: Sequence[Path | str] = (),
) -> Declaration:
    """Of the folders on disks."""
    if any(isinstance(each, str | Path) for each in (shared, markers, removed, *local.values())):
        raise InputError("folders, markers and machines are given as lists, also if there is only one")
    folders = {path: DataFolder(path) for path in map(_absolute, shared) if not objects.is_url(path)}
    for name, machines in local.items():
        if objects.is_url(path := _absolute(name)):
            raise InputError(f"{path} is on no machine's own disk; give it as --data-folder")
        if path in folders:
            raise InputError(f"{path} is given twice; it is either a --data-folder or a --local-folder")
        if not machines:
            raise InputError(f"{path} needs the machines that have it, such as --on alpha,beta")
        folders[path] = DataFolder(path, tuple(sorted(set(machines))))
    return Declaration(
        tuple(folders.values()), tuple(map(_absolute, markers)), tuple(map(_absolute, removed))
    )


def prefixes_among(shared: Iterable[Path | str]) -> tuple[str, ...]:
    return tuple(filter(objects.is_url, map(_absolute, shared)))


def require_folders_of(markers: Iterable[str], declared: Declaration) -> None:
    for marker in markers:
        if not any(is_within(os.path.dirname(marker), each.path) for each in declared.folders):
            raise InputError(f"the marker {marker} lies in no data folder; give its whole path")
        if os.path.isdir(marker):
            raise InputError(
                f"the marker {marker} is a folder, which a bare mount point may have too; name a file"
            )


def stamped(said: Declaration) -> Declaration:
    """Stamps the folders in which this machine sees tables. A local one's id is learned from its machine."""
    apart, folders = {*mounts.table(), *(each.path for each in said.folders)}, []
    for folder in said.folders:
        may_stamp = not any(is_within(each, folder.path) for each in said.markers)
        real = os.path.realpath(folder.path)
        stamp = folder_stamps.look(real, "", apart, may_stamp=may_stamp)
        folders.append(folder if folder.on else replace(folder, id=stamp.id))
    return replace(said, folders=tuple(folders))


def entered(said: Declaration, file: ClusterFile, record: FolderRecord) -> FolderRecord:
    """The ledger's record, once this has been said."""
    changes = record.changes.changed_by(said)
    require_folders_of(said.markers, file.declaration().changed_by(changes))
    named = {machine for folder in said.folders for machine in folder.on}
    return replace(record, changes=changes, forgotten=tuple(sorted(set(record.forgotten) - named)))


def rewrite_file(config: ClusterConfig, said: Declaration, prefixes: Sequence[str]) -> None:
    """Only if nodes are to read or write in other places than before."""
    allowed, added = set(config.data_folders or ()), {each.path for each in said.folders}
    if allowed >= added.union(prefixes) and allowed.isdisjoint(said.removed):
        return
    file = config.file
    declared = Declaration(file.folders, file.markers).changed_by(said)
    others = dict.fromkeys(
        each for each in (*file.data_folders, *prefixes) if each not in {*added, *said.removed}
    )
    file = replace(
        file, format=FORMAT, data_folders=tuple(others), folders=declared.folders, markers=declared.markers
    )
    try:
        file.rewrite(config.path)
    except OSError as error:
        raise InputError(f"cannot write {config.path}: {error.strerror}") from error


def _absolute(path: Path | str) -> str:
    require_utf8(whole := objects.absolute(path))
    return whole
