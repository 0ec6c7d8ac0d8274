"""The requests that write a dataset's next version. Each is for one of the plan's ranges of hashes."""

from collections.abc import Sequence

import msgspec
import numpy as np

from elastic_cp.protocol.core.datasets import TileFile
from elastic_cp.protocol.core.ports import Epoch, Request
from elastic_cp.protocol.core.stored import Named, Stored
from elastic_cp.protocol.epochs.handouts import Handout
from elastic_cp.protocol.windows.parts import Cancelled, LocatedTiles
from elastic_cp.tensor.scatter.receipts import Unsent
from elastic_cp.tensor.stored.contests import summed
from elastic_cp.tensor.stored.erasures import Met
from elastic_cp.tensor.stored.range_rewrite import Counts


class FoundErased(msgspec.Struct, frozen=True):
    files: list[str]
    """Those that hold an erased label in the range."""
    met: dict[str, Met]
    """By column."""


class FindErased(Request[FoundErased], frozen=True):
    epoch: Epoch
    block: int
    plan: Handout
    files: tuple[LocatedTiles, ...]
    part: int = 0


class Rewritten(msgspec.Struct, frozen=True):
    files: list[TileFile]
    cancelled: dict[str, int]
    """The files in which it has cancelled rows, each with the number of those that counted."""
    counts: Counts
    rows_read: int
    unsent: Unsent
    """These two are of the whole input."""
    lost_files: list[TileFile] = []
    lists: dict[str, Named | None] = {}
    """For some of `cancelled`, what `SaveCancelled` would answer."""
    unlisted: list[tuple[str, str]] = []
    """The others of `cancelled`, each with the id of a node that has some of the rows."""
    earlier: list[Named] = []
    """The new files that an earlier epoch has begun. They are saved, but may have lost holders since."""
    labels: int = 0
    """Those of the long column in each of `files`, added up."""

    def named(self) -> list[Named]:
        return [*(own.file for own in (*self.files, *self.lost_files)), *filter(None, self.lists.values())]


class Rewrite(Request[Rewritten], frozen=True):
    """Answered once the new files are saved. They have the block's rows, if the plan has pieces.

    The work outlasts the epoch. A later one that asks the same gets its outcome.
    """

    epoch: Epoch
    block: int
    plan: Handout
    folder: str
    replaced: tuple[LocatedTiles, ...]
    others: tuple[LocatedTiles, ...]
    """Against which the new rows are held."""
    tombstoned: tuple[LocatedTiles, ...] = ()
    """In which the rows of erased labels are cancelled."""
    lost: tuple[LocatedTiles, ...] = ()
    """The hashes against which the new rows are held."""
    replaced_lost: tuple[LocatedTiles, ...] = ()
    reading: int = 0
    open_folders: tuple[str, ...] = ()
    """Those of the job's claims, in which nothing has been removed."""
    part: int = 0
    """From 1, if it has only some of the range's weeks."""
    defers: bool = False
    """It is answered before its files are saved, as in `storage/late_saves.py`.

    They then include the lists of cancelled rows of the files that lie within the range.
    """

    def add(self, replies: Sequence[Rewritten]) -> Rewritten:
        """Each counts rows by input file, so the leader's work would grow with files times ranges."""
        return Rewritten(
            [file for own in replies for file in own.files],
            dict(summed(own.cancelled.items() for own in replies)),
            Counts.total([own.counts for own in replies]),
            replies[0].rows_read,
            replies[0].unsent,
            [file for own in replies for file in own.lost_files],
            {name: listed for own in replies for name, listed in own.lists.items()},
            [pair for own in replies for pair in own.unlisted],
            [file for own in replies for file in own.earlier],
            sum(own.labels for own in replies),
        )


class Pace(msgspec.Struct, array_like=True):
    share: float = 0.0
    seconds: float = 0.0
    """That this share of a range's writing has taken."""


class GetWritePace(Request[Pace], frozen=True):
    """Of the node's range that is furthest behind."""

    epoch: Epoch


class GetCancelled(Request[Cancelled], frozen=True):
    """The rows of a file that the node's ranges have superseded."""

    epoch: Epoch
    file: str


class SaveCancelled(Request[Named | None], frozen=True):
    """Saves a file's earlier and new superseded rows as one list. None if it has no other rows."""

    epoch: Epoch
    path: str
    file: LocatedTiles
    addresses: tuple[str, ...]
    defers: bool = False


class SaveNotes(Request[Stored], frozen=True):
    epoch: Epoch
    path: str
    packed: np.ndarray
    defers: bool = False
