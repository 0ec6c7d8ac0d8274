"""A ledger host's folder: `member/`, which is etcd's, `standing.json` and the disk's stamp.

A new lineage is prepared on a copy, in `next/`. Its `standing.json` is written last, and from then on the
copy takes the original's place, whatever crashes. A log that is set aside never replaces an earlier one.
"""

import contextlib
import errno
import itertools
import logging
import os
import secrets
import shutil
from pathlib import Path
from typing import Any

import msgspec

from elastic_cp.cluster.ledger import bootstrap, etcd_database, etcd_log, key_checksum
from elastic_cp.cluster.ledger.etcd_process import LedgerHost
from elastic_cp.cluster.ledger.lineages import Flaw, Report, Reports
from elastic_cp.cluster.storage import disk_ids, files

ROOM_BYTES = 128 << 20
"""etcd takes 64 MB at once for a file of its log, keeps the next one ready, and ends if it cannot."""
STAMP_EVERY_S = 0.5

log = logging.getLogger(__name__)


def _unused(path: Path) -> Path:
    numbered = (path.with_name(f"{path.name}.{number}") for number in itertools.count(2))
    return next(each for each in itertools.chain([path], numbered) if not os.path.lexists(each))


class MemberFolder:
    def __init__(self, path: Path, host: LedgerHost, records: disk_ids.Records) -> None:
        self.path = path
        self.next = path / "next"
        self._peer_url = host.peer_url
        self._finish_next()
        self.standing = bootstrap.load(path)
        # By the mark, a backup from before the first stamp is known for this disk's.
        self.disk = records.of_ledger(path, host.hostname, first_id=self.standing.mark)
        self.flaw: Flaw | None = None
        """As of the last `inspect`."""
        self._applied = 0
        self._incarnation = secrets.token_hex(8)
        self._committed = 0
        """The most that this process has seen the log to have committed."""

    def inspect(self) -> bool:
        """etcd must not be running. Returns whether the data is sound, and has not gone back."""
        seen, found = self._committed, etcd_log.read(self.path)
        if self.flaw != Flaw.DIFFERS:
            self.flaw, self._applied = self._find_flaw()
        if self.disk.is_replaced or self.disk.is_missing:
            self.disk.mark_as_refused()
        self._committed = found.committed if found else 0
        if self._committed < seen:
            log.warning("the ledger's folder has gone back while this machine ran")
            self.standing, self._incarnation = bootstrap.load(self.path), secrets.token_hex(8)
        return self._committed >= seen and not self.flaw

    def stamp(self) -> None:
        """Before etcd runs here, and so before any other host hears of this incarnation."""
        if self._incarnation not in self.disk.incarnations:
            self.disk.stamp([*self.standing.incarnations, self._incarnation])
            self.disk.keep_counting(STAMP_EVERY_S)

    def has_room(self) -> bool:
        database = sum(path.stat().st_size for path in self.path.glob("member/snap/db"))
        return not self.path.exists() or shutil.disk_usage(self.path).free > ROOM_BYTES + database

    def note_incarnations(self, me: str, peers: Reports) -> None:
        """While this member votes, with these others. On a full disk it is left for later."""
        known = {me: {self._incarnation}}
        for teller, standing in {me: self.standing, **{n: r.standing for n, r in peers.items()}}.items():
            for name, incarnations in (standing.incarnations_seen | {teller: standing.incarnations}).items():
                known.setdefault(name, set()).update(incarnations)
        seen = {name: tuple(sorted(incarnations)) for name, incarnations in known.items()}
        with contextlib.suppress(OSError):
            self.amend(incarnations=seen.pop(me), incarnations_seen=seen)

    def _find_flaw(self) -> tuple[Flaw | None, int]:
        if self.disk.is_missing:
            return Flaw.MISSING, 0
        if not etcd_log.has_log(self.path):
            return None, 0
        try:
            database = etcd_database.read(self.path, checks_every_page=True)
            found = etcd_log.read(self.path)
            if found and database.applied <= found.end.entry:  # Or the log rightly lacks some keys.
                key_checksum.check_at_rest(self.path)
        except (etcd_database.Damaged, OSError) as error:
            log.warning("the ledger's database cannot be read: %s", error)
            return Flaw.DAMAGED, 0
        if found is None:
            return Flaw.DAMAGED, 0
        if any(seat.id == found.member and self._peer_url not in seat.peer_urls for seat in database.seats):
            return Flaw.COPIED, database.applied
        if self.disk.is_replaced:
            return Flaw.REPLACED, database.applied
        return Flaw.AHEAD if database.applied > found.end.entry else None, database.applied

    def report(self) -> Report:
        """What the disk says. etcd may be running."""
        standing, found, seats = self.standing, etcd_log.read(self.path), 0
        if found is None or self.disk.is_missing:
            return Report(standing, None, False, flaw=self.flaw)
        if self.disk.is_replaced:
            return Report(standing, None, False, ledger=found.ledger, flaw=self.flaw)
        lacks_room = False
        with contextlib.suppress(OSError):
            lacks_room = not self.has_room()
        with contextlib.suppress(etcd_database.Damaged, OSError):
            database = etcd_database.read(self.path, checks_every_page=False)
            seats = sum(not seat.is_learner for seat in database.seats)
        if standing is self.standing:
            self._committed = max(self._committed, found.committed)
        return Report(
            standing,
            found.end,
            False,
            ledger=found.ledger,
            committed=max(found.committed, self._applied),
            seats=seats,
            flaw=self.flaw,
            lacks_room=lacks_room,
        )

    def amend(self, **changes: Any) -> None:
        if (standing := msgspec.structs.replace(self.standing, **changes)) != self.standing:
            self.disk.require_same_mount()  # Another's log would pass for the one that has voted meanwhile.
            bootstrap.store(self.path, standing)
            self.standing = standing

    def set_aside(self, *, keeps_log: bool) -> None:
        """Only while a ledger serves without this member."""
        # The only other host that has heard of an incarnation may be away, and would later take this disk for
        # old.
        incarnations = () if self.flaw == Flaw.COPIED else self.standing.incarnations
        fresh = msgspec.structs.replace(bootstrap.fresh(is_blank=False), incarnations=incarnations)
        # First, since whatever fails later, a host without its log must never pass for the founder it was.
        # On a full disk this raises, and the log, which is not at fault, stays.
        self.amend(mark=fresh.mark, founding=(), is_blank=False)
        if keeps_log and etcd_log.has_log(self.path):
            log.warning("this member is replaced; its last log is kept in %s", self._move_log())
        else:
            log.warning("this member is replaced")
            for part in (self.path / "member", self.next):  # The folder itself may be a link.
                shutil.rmtree(part, ignore_errors=True)
        self.standing, self.flaw, self._applied, self._committed = fresh, None, 0, 0
        self._incarnation = secrets.token_hex(8)
        files.sync(self.path.parent)
        bootstrap.store(self.path, fresh)

    def _move_log(self) -> Path:
        """Beside the folder; or into it, if it is a link or a mount point, which must stay where it is."""
        if not self.path.is_symlink():
            try:
                return self.path.rename(_unused(self.path.with_name(f"{self.path.name}.old")))
            except OSError as error:
                if error.errno not in (errno.EBUSY, errno.EXDEV):
                    raise
        files.make_folder(aside := _unused(self.path / "old"))
        bootstrap.store(aside, self.standing)
        (self.path / "member").rename(aside / "member")
        files.sync(aside)
        files.sync(self.path)
        return aside

    def copy_to_next(self) -> int:
        """Commits all of the copy's log, and returns its last entry. Raises OSError or Damaged."""
        shutil.rmtree(self.next, ignore_errors=True)
        files.make_folder(self.next)
        shutil.copytree(self.path / "member", self.next / "member", ignore=shutil.ignore_patterns("*.tmp"))
        (self.next / key_checksum.PATH).unlink(missing_ok=True)
        database, found = etcd_database.read(self.next, checks_every_page=False), etcd_log.read(self.next)
        if found is None:
            raise etcd_database.Damaged("its log cannot be read")
        seat = next((seat for seat in database.seats if seat.id == found.member), None)
        if seat is None and self.standing.is_learner:
            raise etcd_database.Damaged("it has not caught up with its own joining")
        promotes = self.standing.is_learner or (seat is not None and seat.is_learner)
        last = etcd_log.commit_all(self.next, up_to=database.applied, promotes=promotes)
        for path in self.next.rglob("*"):
            files.sync(path)
        return last

    def take_next(self, resumption: bootstrap.Resumption) -> None:
        lineage = (*self.standing.resumptions, resumption)
        standing = msgspec.structs.replace(self.standing, resumptions=lineage, is_learner=False)
        bootstrap.store(self.next, standing)
        self._finish_next()
        self.standing, self.flaw, self._applied = standing, None, 0

    def discard_next(self) -> None:
        """Or finishes it, if it was taken."""
        was_taken = (self.next / "standing.json").exists()
        self._finish_next()
        if was_taken:
            self.standing = bootstrap.load(self.path)

    def _finish_next(self) -> None:
        if (self.next / "standing.json").exists():
            if (self.next / "member").exists():
                with contextlib.suppress(FileNotFoundError):
                    (self.path / "member").rename(self.next / "former")
                (self.next / "member").rename(self.path / "member")
                files.sync(self.path)
            (self.next / "standing.json").replace(self.path / "standing.json")
            files.sync(self.path)
        shutil.rmtree(self.next, ignore_errors=True)
