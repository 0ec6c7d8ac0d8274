"""Finds a damaged key in the database of a lone member, which has no peer to compare with.

Values have checksums of their own, but a damaged key just reads as absent. So a checksum of the keys that
were created up to a revision lies beside the database, with the names of those that may be removed. Each key
that has come or gone since must be in the log.
"""

import asyncio
import base64
import contextlib
import hashlib
import shlex
from pathlib import Path

import msgspec

from elastic_cp.cluster.ledger import database_comparison, etcd_database, etcd_log
from elastic_cp.cluster.ledger.etcd_database import Creations
from elastic_cp.cluster.ledger.etcd_ledger import PAGE_VALUES, EtcdLedger, is_removable
from elastic_cp.cluster.storage import files, json_files

FORMAT = 1
PATH = "member/keys.json"


class KeyChecksum(msgspec.Struct, frozen=True):
    format: int
    revision: int
    checksum: str
    log_file: str
    """Later keys were created in this file of the log, or in a later one."""
    removable: tuple[tuple[int, bytes], ...] = ()


def check_at_rest(folder: Path) -> None:
    """Raises Damaged or OSError."""
    if (known := _read(folder)) is None:
        return
    keys, revision = etcd_database.creations(folder)
    lags = revision < known.revision  # As after a crash. It is checked once it has caught up with its log.
    if not (lags or _are_sound(folder, known, keys)):
        raise etcd_database.Damaged(
            "the name of a record is damaged. Restore a backup; or, to go on without that job or dataset,"
            f" run `{shlex.join(['rm', str(folder / PATH)])}`, and restart this machine"
        )


async def check_and_extend(folder: Path, member: EtcdLedger) -> bool:
    """Whether a running member's keys are sound. Raises LedgerUnavailable."""
    known, log_file = await asyncio.to_thread(lambda: (_read(folder), etcd_log.recent_file(folder)))
    revision = int(
        (await member.gateway.post_patiently("kv/range", {"key": b"unused"}))["header"]["revision"]
    )
    keys = {
        (int(item.get("create_revision", 0)), base64.b64decode(item.get("key", "")))
        # The pages are small, since etcd loads their values even if it sends only keys.
        async for item in database_comparison.own_items(member, revision, PAGE_VALUES, with_values=False)
    }

    def judge() -> bool:
        if known and not _are_sound(folder, known, keys):
            return False
        removable = tuple(sorted(each for each in keys if is_removable(each[1])))
        last = max([known.revision if known else 0, *(created for created, _ in keys)])
        if known and not keys.issuperset(known.removable):
            last = revision  # A database that lags behind a removal still has the key.
        extended = KeyChecksum(FORMAT, last, _checksum(keys, revision), log_file, removable)
        if extended != known:
            with contextlib.suppress(OSError):
                files.write_durably(folder / PATH, json_files.encode(extended))
        return True

    return await asyncio.to_thread(judge)


def _are_sound(folder: Path, known: KeyChecksum, keys: Creations) -> bool:
    later = [key for created, key in keys if created > known.revision]
    gone = set(known.removable) - keys
    is_as_known = _checksum(keys | gone, known.revision) == known.checksum
    # A job's inputs are removed by their prefix.
    named = [key.rpartition(b"/")[0] + b"/" if key.count(b"/") > 2 else key for _, key in gone]
    return is_as_known and not etcd_log.lacks_a_key(folder, known.log_file, [*later, *named])


def _checksum(keys: Creations, revision: int) -> str:
    return hashlib.sha256(b"\0".join(key for created, key in sorted(keys) if created <= revision)).hexdigest()


def _read(folder: Path) -> KeyChecksum | None:
    try:
        return json_files.read(folder / PATH, KeyChecksum, FORMAT)
    except (OSError, json_files.Damaged):
        return None
