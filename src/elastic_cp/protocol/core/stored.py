"""How the ledger names the files that nodes keep."""

import msgspec


class Stored(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A file that never changes, and the ids of the nodes known to have made it durable."""

    checksum: int
    size: int
    holders: tuple[str, ...]


UNSAVED = Stored(0, 0, ())
"""Stands for a file that its folder does not have yet."""


class Folder(msgspec.Struct, frozen=True):
    """Files that are kept or deleted together. File i is `<path>/<i>` on its holders' disks."""

    path: str
    files: tuple[Stored, ...]

    def name(self, index: int) -> str:
        return f"{self.path}/{index}"

    def unplaced(self) -> "Folder":
        """Without its holders, so that only the contents compare."""
        return Folder(self.path, tuple(Stored(file.checksum, file.size, ()) for file in self.files))

    def saved(self) -> dict[str, Stored]:
        """By name."""
        return {self.name(index): file for index, file in enumerate(self.files) if file != UNSAVED}


class Named(msgspec.Struct, frozen=True, array_like=True, gc=False):
    name: str
    stored: Stored
