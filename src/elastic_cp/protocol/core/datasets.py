"""What the ledger holds of a dataset, and of the jobs that read or change one.

Rules:
- Every change is a job. Each of its epochs first takes the next claim, and saves files only in that claim's
  folder. One swap then makes them the next version, if the claim still stands. So a file that the record
  does not name may be deleted as soon as its claim has ended. One job's claims all end with its last, so
  that a later epoch can commit what an earlier one has written.
- A job that reads writes its pin first, and only then reads the version that it uses. A file that a change
  replaces is retired, and stays in the record until no unfinished job has pinned a version that has it.
- Versions and claims never go back, even when a name is deleted and used again. The ledger itself can, so
  a claim's folder also has a random part, and no two files ever have one name.
"""

import re
import secrets
from collections.abc import Mapping
from datetime import date, timedelta

import msgspec
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.core import backup_folders
from elastic_cp.protocol.core.ports import Epoch
from elastic_cp.protocol.core.stored import Named, Stored
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, date_of
from elastic_cp.tensor.days.counts import DayCounts
from elastic_cp.tensor.source import NOTHING_SEEN, InputFile, InputOptions, Schema, Seen
from elastic_cp.tensor.stored import unstored
from elastic_cp.tensor.stored.erased_rows import NONE_ERASED, ErasedRows
from elastic_cp.tensor.stored.unstored import Unstored

PREFIX = "dataset:"
ID_PREFIX = backup_folders.ID_PREFIX
MOST_OPEN_FOLDERS = 32
"""After so many epochs a change writes everything anew, and what it had written is removed."""
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")


def checked_name(name: str) -> str:
    if not _NAME.fullmatch(name):
        raise InputError(f"{name!r} cannot name a dataset: use up to 64 letters, digits, '.', '_' and '-'")
    return name


def awaiting_reopen(name: str) -> str:
    """Why a restored dataset is not read."""
    return (
        f"dataset {name} was restored, and is not read while it may have riders who were erased after its "
        f"backup. Repeat any such erasures with `elastic-cp dataset erase {name} --labels MODE=FILE`, and "
        f"then run `elastic-cp dataset reopen {name}`"
    )


def named_by(inputs: tuple[str, ...]) -> str | None:
    """The dataset that a job's inputs stand for, if they do."""
    if not any(each.startswith(PREFIX) for each in inputs):
        return None
    if len(inputs) > 1:
        raise InputError("a dataset must be the only input; add the others to it first")
    return checked_name(inputs[0].removeprefix(PREFIX))


class TileFile(msgspec.Struct, frozen=True, array_like=True, gc=False, omit_defaults=True):
    """The tiles of one range of the long column's hashes, with some of one week's rows."""

    file: Named
    index_bytes: int
    index_checksum: int
    """The index is the file's end."""
    low: int
    high: int
    """The range of the hashes' upper 32 bits, with `high` excluded."""
    first_day: int
    last_day: int
    """Counted from 1970. 0 in a dataset without dates."""
    rows: int
    """With those that are cancelled."""
    cancelled: Named | None = None
    """The list of its rows that later adds have superseded."""
    inputs: tuple[int, int] = (0, 1 << 31)
    """Its rows are from this range of the added files."""
    is_tombstoned: bool = False
    """Some of its cancelled rows are of erased labels, so it is yet to be rewritten."""
    uncounted: int | None = None
    """Its rows that are cancelled, void or without a date. None if an earlier release wrote it."""

    @property
    def monday(self) -> date:
        return (first := date_of(self.first_day)) - timedelta(first.weekday())

    @property
    def is_undated(self) -> bool:
        """Its rows have no date. Every other file is of one week."""
        return self.last_day - self.first_day >= DAYS_A_WEEK

    def if_lost(self) -> str:
        """Ends a message that it cannot be read."""
        return (
            f". If no sound copy is left, cancel any stalled change, run `elastic-cp dataset unload NAME "
            f"--week {self.monday}`, and add that week's files again"
            if self.last_day
            else ""
        )

    def named(self) -> list[Named]:
        return [self.file, self.cancelled] if self.cancelled else [self.file]


class Retired(msgspec.Struct, frozen=True, array_like=True, gc=False):
    file: Named
    since: int
    """The first version without it."""


class Change(msgspec.Struct, frozen=True, kw_only=True):
    dataset: str
    before: date | None = None
    """Drops the earlier days."""
    yes: bool = False
    """Confirms a large drop."""
    dry_run: bool = False
    """The next version is made and counted, but not committed."""
    no_key: bool = False
    equal_rows_are_usual: bool | None = None
    """Both as in the dataset's record. None leaves it as it is."""
    unloads: date | None = None
    """Takes out this day's week, until its files are added again."""
    erases: tuple[tuple[str, bytes], ...] = ()
    """Columns, each with `erasures.digests` of labels."""
    salt: bytes = b""
    """The dataset's, with which those were made."""
    clears: int = 0
    """Rewrites tombstoned files, up to one in so many of the dataset's bytes."""
    reopens: bool = False
    """The operator says that it lacks no erasure since its restore."""
    moved: tuple[tuple[str, str], ...] = ()
    """Files or folders that were added, each with the path by which it is to sort from now on."""
    reverts: bool | None = None
    """The user says whether the feed takes corrections back."""
    settled_before: date | None = None
    """The first day that the feed may still correct, among those whose corrections have no hashes."""
    edited: bool = False
    """The user says that changed files only lack erased riders, where no hashes tell."""
    refills: date | None = None
    """Takes back the drop of this day and later ones; or says that this day's unloaded week is whole."""


class Changed(msgspec.Struct, frozen=True, kw_only=True):
    job: str
    version: int
    """The one that it made, or that it found if there was nothing to do."""
    files_added: int = 0
    files_passed_over: int = 0
    rows_read: int = 0
    superseded: int = 0
    """New rows and stored ones."""
    dropped: int = 0
    """By their date, for the lack of one, or left out by the dataset's options."""
    erased: int = 0
    labels_absent: int = 0
    """Those of an erasure that no row had."""
    rows: int = 0
    """Of that version."""
    days_dropped: int = 0
    dry_run: bool = False
    """Nothing was changed. The counts tell what would have been, and `rows` what would be left."""


class Recognized(msgspec.Struct, frozen=True, kw_only=True):
    """What an add's listing has decided about the dataset's files, which it knows by their numbers."""

    moves: tuple[tuple[str, str], ...] = ()
    """Those that the user has declared."""
    paths: dict[int, str] = {}
    """Of the files that are not where `moves` puts them."""
    times: dict[int, int] = {}
    """Of those that were only touched."""
    compressed: dict[int, tuple[InputFile, str]] = {}
    """With their new digests."""
    plain: dict[int, str] = {}
    """The digests of their plain bytes."""
    again: dict[str, int] = {}
    """Those among the job's sources, by path."""
    edited: tuple[int, ...] = ()
    """Those of them that have changed, and are read to see that their superseded rows have not."""


class Pin(msgspec.Struct, frozen=True):
    dataset: str
    version: int
    """The job reads this one or a later one."""
    epoch: int = 0
    """The latest that has chosen a version. An earlier one's list of files is void, whenever it lands."""


class VersionRead(msgspec.Struct, frozen=True, kw_only=True):
    """The version of a dataset that a job reads."""

    name: str
    version: int
    schema: Schema
    long_mode: int
    options: InputOptions
    seen: Seen = NOTHING_SEEN
    erased_rows: ErasedRows = NONE_ERASED
    counts: DayCounts = DayCounts()
    rows_by_day: dict[int, int] = {}
    epoch: int = 0
    """Of a job that pins it: the one that has chosen it."""

    def is_void_beside(self, pin: Pin | None) -> bool:
        return pin is not None and self.epoch < pin.epoch


class DatasetRecord(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    id: str
    """Its folder on the nodes' disks, beside those of the jobs."""
    version: int = 0
    schema: Schema | None = None
    """Its columns, as modes. A column of times has the part `date`. None while there is no such dataset."""
    long_mode: int = 0
    options: InputOptions = InputOptions()
    """With which its files are read."""
    seen: Seen = NOTHING_SEEN
    """What the readers of all its files saw."""
    no_key: bool = False
    """An add has said that every row counts, whatever ids its files have."""
    equal_rows_are_usual: bool = False
    """An add is refused for rows that equal others only if they look like a copy."""
    tile_files: tuple[TileFile, ...] = ()
    lost_files: tuple[TileFile, ...] = ()
    """These have no tiles and no index, but the hashes of `tensor/stored/lost_rows.py`."""
    reverts: bool | None = None
    """Whether its feed takes corrections back. None until the user has said."""
    noted_unhashed: int | None = None
    """None until this release has changed it. Read `unhashed_before`."""
    removes_from: int | None = None
    """The user's word: rows of this day and later ones are corrections, even if dropped or erased."""
    notes: Named | None = None
    """Every input file that was ever added, and the digests of the erased labels."""
    sample: Named | None = None
    """In format 3, some labels of the latest file. The next change lets it go."""
    addendum: Named | None = None
    """The erasures that were made while the notes had no sound copy at hand."""
    lists: Named | None = None
    """Those of its options, which are bare in the ledger. See `label_files.py`."""
    outages: Named | None = None
    """In format 4, a long list of `--unknown`. The next add or erasure moves it to `lists`."""
    salt: bytes = b""
    rows_by_day: dict[int, int] = {}
    noted_unstored: Unstored | None = None
    """None until this release has changed it. Read `unstored`."""
    before: date | None = None
    """Earlier days are dropped."""
    cut_files: tuple[int, ...] | None = None
    """The added files that may have lost stored rows of that day's week. None if any may have."""
    dropped_from: int = 0
    """Rows were dropped only from the first so many of the added files."""
    unloaded: dict[int, tuple[int, ...]] = {}
    """By week, the added files whose rows it lacks."""
    unrefilled: dict[int, tuple[int, ...]] = {}
    """By week, the files that had rows in it before a drop which was taken back, until they are read."""
    unloaded_rows: dict[int, int] = {}
    """By day, the rows that such a week had, until one of those files is read."""
    erased_in: int = 0
    """The version that the latest erasure made."""
    erased_by: str = ""
    erased_at_turn: int = 0
    """Its job, and that job's place among the submissions."""
    erased_rows: ErasedRows = NONE_ERASED
    cleared_in: int = 0
    """The latest that has retired a tombstoned file."""
    deleted_in: int = 0
    purged_in: int = 0
    unpurged: tuple[str, ...] = ()
    """The latest erasure or deletion whose files the record has let go, and the nodes that may have some."""
    restored_in: int = 0
    """The version that a backup last brought back, or that the repeat of its erasures has made."""
    restored_past: int = 0
    """By how many versions that is past the backup's."""
    era: int = 0
    """Rises when the operator has erasures undone. The receipts of earlier eras are void."""
    reopened_in: int = 0
    """The version that the operator's latest word made, that it lacks no erasure."""
    marked: tuple[str, ...] = ()
    """The nodes that may still have that restore's mark, which is then no sign of another."""
    keeps_files: bool = False
    """Nothing leaves a disk, since a backup is being taken."""
    retired: tuple[Retired, ...] = ()
    claim: int = 0
    claim_token: str = ""
    claimed_by: Epoch | None = None
    """None once the claim has ended."""
    earlier_folders: tuple[str, ...] = ()
    """Those of the claims that the same job took just before."""
    changes: tuple[Changed, ...] = ()
    """The latest, by which a job learns that an earlier epoch's commit has landed."""
    scrubbed_at: float | None = None
    unscrubbed: tuple[str, ...] = ()
    serial: int = 0
    writes: tuple[str, ...] = ()
    """These four as in a job's record."""

    @staticmethod
    def unused(name: str) -> "DatasetRecord":
        return DatasetRecord(name=name, id=ID_PREFIX + secrets.token_hex(6))

    @property
    def is_as_restored(self) -> bool:
        return 0 < self.restored_in == self.version

    @property
    def is_unconfirmed(self) -> bool:
        """Whether it has been restored, with no word since. An erasure is none, since more may be due."""
        return self.restored_in >= max(1, self.reopened_in)

    @property
    def went_back_to(self) -> int | None:
        """The backup's version, while it is unconfirmed."""
        return self.restored_in - self.restored_past if self.is_unconfirmed else None

    @property
    def has_tombstoned_rows(self) -> bool:
        return any(each.is_tombstoned for each in self.tile_files)

    @property
    def exists(self) -> bool:
        return self.schema is not None

    @property
    def rows(self) -> int:
        return sum(self.rows_by_day.values())

    @property
    def unstored(self) -> Unstored:
        return self.noted_unstored or unstored.of_an_earlier_release(
            self.seen, self.options, self.rows_by_day
        )

    @property
    def end_day(self) -> int:
        """It has no rows from this day on, nor had any in the unloaded weeks."""
        mondays = (DAYS_A_WEEK * (week + 1) - 3 for week in self.unloaded)  # 1970 began on a Thursday.
        return max([0, *(day + 1 for day in self.rows_by_day), *mondays])

    @property
    def unhashed_before(self) -> int:
        """With a key, rows of earlier days may have been corrected, and left no hash in `lost_files`."""
        return self.end_day if self.noted_unhashed is None else self.noted_unhashed

    @property
    def counts(self) -> DayCounts:
        return unstored.counts_of(self.unstored, self.options, self.rows_by_day)

    @property
    def lacking(self) -> set[int]:
        """The added files that the unloaded weeks wait for."""
        return {number for own in self.unloaded.values() for number in own}

    @property
    def lacking_mondays(self) -> list[int]:
        """Those of the weeks that wait for files."""
        return [DAYS_A_WEEK * week - 3 for week in sorted({*self.unloaded, *self.unrefilled})]

    @property
    def claim_folder(self) -> str:
        return f"{self.id}/{self.claim:010d}{self.claim_token}"

    @property
    def open_folders(self) -> tuple[str, ...]:
        """Nothing may be removed from these."""
        return (*self.earlier_folders, self.claim_folder) if self.claimed_by else ()

    @property
    def ended_claims(self) -> int:
        """Those up to this one have ended."""
        return self.claim - (self.claimed_by is not None)

    @property
    def to_purge(self) -> int:
        """The version that the latest erasure, or step of one, or deletion made."""
        return max(self.erased_in, self.cleared_in, self.deleted_in)

    @property
    def is_purging(self) -> bool:
        """Whether a disk may still have what was erased or deleted."""
        return self.purged_in < self.to_purge or bool(self.unpurged)

    def has_yet_to_reach(self, folder: str) -> bool:
        """Whether it is a later claim's, from before the ledger went back."""
        number = folder.rpartition("/")[2].partition("-")[0]
        return number.isdecimal() and int(number) > self.claim

    def claimed(self, epoch: Epoch) -> "DatasetRecord":
        goes_on = (
            self.claimed_by
            and self.claimed_by.job == epoch.job
            and len(self.open_folders) < MOST_OPEN_FOLDERS
        )
        new = replace(self, claim=self.claim + 1, claim_token=f"-{secrets.token_hex(4)}", claimed_by=epoch)
        return replace(new, earlier_folders=self.open_folders if goes_on else ())

    def note_files(self) -> list[Named]:
        return [*filter(None, [self.notes, self.lists, self.outages, self.addendum, self.sample])]

    def ranged_files(self) -> list[TileFile]:
        """Those that belong to one week and one range of hashes."""
        return [*self.tile_files, *self.lost_files]

    def current_files(self) -> list[Named]:
        return self.note_files() + [named for each in self.ranged_files() for named in each.named()]

    def files(self) -> dict[str, Stored]:
        """Every file that the record keeps, by name."""
        kept = (*self.current_files(), *(each.file for each in self.retired))
        return {each.name: each.stored for each in kept}

    def followed_by(self, new: "DatasetRecord") -> "DatasetRecord":
        """`new` as the next version. That ends the claim, and retires the files which it lacks."""
        version, kept = self.version + 1, {each.name for each in new.current_files()}
        gone = (Retired(each, version) for each in self.current_files() if each.name not in kept)
        if any(each.is_tombstoned and each.file.name not in kept for each in self.tile_files):
            new = replace(new, cleared_in=version)
        return replace(new, version=version, retired=(*self.retired, *gone), claimed_by=None)

    def with_holders(self, mended: Mapping[str, Stored]) -> "DatasetRecord":
        """The same object if none of its files' holders change."""

        def fresh(file: Named) -> Named:
            return Named(file.name, mended[file.name]) if file.name in mended else file

        def fresh_tiles(each: TileFile) -> TileFile:
            if each.file.name not in mended and each.cancelled is None:
                return each
            return replace(each, file=fresh(each.file), cancelled=each.cancelled and fresh(each.cancelled))

        if not mended:
            return self
        new = replace(
            self,
            tile_files=tuple(map(fresh_tiles, self.tile_files)),
            lost_files=tuple(map(fresh_tiles, self.lost_files)),
            notes=self.notes and fresh(self.notes),
            addendum=self.addendum and fresh(self.addendum),
            sample=self.sample and fresh(self.sample),
            lists=self.lists and fresh(self.lists),
            outages=self.outages and fresh(self.outages),
            retired=tuple(Retired(fresh(each.file), each.since) for each in self.retired),
        )
        return self if new == self else new

    def restored(self) -> "DatasetRecord":
        """After the ledger has gone back to this record. A deleted dataset has no version to go back to."""
        version = self.version if self.exists else self.restored_in
        is_noted = self.restored_in == version and not self.keeps_files
        return self if is_noted else replace(self, restored_in=version, restored_past=0, keeps_files=False)

    def emptied(self, *, keeps_erasures: bool = False) -> "DatasetRecord":
        """What is left of a deleted dataset. With the salt, the next of its name can read its receipts."""
        names = ["name", "id", "claim", "changes", "keeps_files", "era"]
        names += ("salt", "erased_in") if keeps_erasures and self.erased_in else ()
        kept = {name: getattr(self, name) for name in names}
        return self.followed_by(DatasetRecord(deleted_in=self.version + 1, marked=self.marked, **kept))
