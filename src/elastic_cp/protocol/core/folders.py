"""What the operator has said about the data folders, and what the ledger remembers of them."""

import msgspec
from msgspec.structs import replace

ALL = ""
"""Stands for the machine in the ids of a shared folder."""


class DataFolder(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    path: str
    on: tuple[str, ...] = ()
    """The machines that each have a folder of their own there. Without any, all see the same one."""
    id: str = ""
    """Of a shared folder's stamp, if `cluster init` saw it."""
    is_assumed: bool = False
    """It comes from a cluster file of format 1, which did not say whether a folder is shared."""


class Declaration(msgspec.Struct, frozen=True):
    folders: tuple[DataFolder, ...] = ()
    markers: tuple[str, ...] = ()
    """Files that are always there. Each stands in for the stamp of the folder that holds it."""
    removed: tuple[str, ...] = ()
    """Folders and markers of an earlier declaration."""

    def changed_by(self, later: "Declaration") -> "Declaration":
        folders = {each.path: each for each in self.folders if each.path not in later.removed}
        for each in later.folders:
            folders[each.path] = replace(each, id=folders.get(each.path, each).id)
        markers = {*self.markers, *later.markers}.difference(later.removed)
        removed = {*self.removed, *later.removed}.difference(folders, markers)
        return Declaration(tuple(folders.values()), tuple(sorted(markers)), tuple(sorted(removed)))


class Finding(msgspec.Struct, frozen=True):
    """What listings have shown of one data folder, or of a mount below one."""

    ids: dict[str, str] = {}
    """Of its stamps, by machine. The first to be recorded stands."""
    strangers: tuple[str, ...] = ()
    """The machines that had files in another folder under a shared one's name, when they last answered."""
    is_proven: bool = False
    """Whether the machines have shown that they share it."""
    had_input: bool = False
    """So that a shared folder without a stamp is missed too, if all machines show it empty."""


class FolderRecord(msgspec.Struct, frozen=True):
    changes: Declaration = Declaration()
    """To what the cluster file says."""
    findings: dict[str, Finding] = {}
    forgotten: tuple[str, ...] = ()
    """Machines that no local folder waits for, unless they join again."""
