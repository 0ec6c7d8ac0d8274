"""Which cluster a data directory belongs to. A machine on another cluster's is refused before it writes.

A cluster keeps its ledger hosts when its keys are replaced, and its keys when it is restored on other hosts.
So a directory is a stranger's if it shares neither. The ledger is not asked: it may be away, or have gone
back. A directory without a note, as earlier releases left it, or without any data, goes to whoever starts it.

The note lies in the first node's folder, even without nodes, so that a backup takes it along.
"""

import contextlib
import hmac
from pathlib import Path

import msgspec

from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.storage import files, json_files
from elastic_cp.errors import InputError

FORMAT = 1
NOTE = "nodes/0/owner.json"
_LEDGER = "etcd/member"
_DATA = "nodes/*/files/*", _LEDGER


class Owner(msgspec.Struct, frozen=True):
    format: int
    ledger_hosts: tuple[str, ...]
    keys: str
    """A fingerprint, from which the secret cannot be learned."""


def require_own(config: ClusterConfig, data_dir: Path) -> None:
    noted, mine = _noted(data_dir), _owner(config)
    if noted is None or noted.keys == mine.keys or set(noted.ledger_hosts) & set(mine.ledger_hosts):
        return
    if any(any(data_dir.glob(pattern)) for pattern in _DATA):
        raise InputError(
            f"{data_dir} belongs to another cluster, with other keys and its ledger on "
            f"{', '.join(noted.ledger_hosts)}; start this machine on its own directory, or an empty one. "
            "If it is this cluster's after all, since both were changed or it was once started with the "
            f"wrong cluster file, remove {data_dir / NOTE}"
        )


def note_as_own(config: ClusterConfig, data_dir: Path, *, is_ledger_host: bool = True) -> None:
    """The caller holds the directory's lock. A disk that is full or has failed does not stop the machine."""
    if (noted := _noted(data_dir)) is None and not is_ledger_host and (data_dir / _LEDGER).exists():
        return  # That ledger may be another cluster's, which must still be able to start.
    if noted != (mine := _owner(config)):
        with contextlib.suppress(OSError):
            files.make_folder((path := data_dir / NOTE).parent)
            files.write_durably(path, json_files.encode(mine))


def _owner(config: ClusterConfig) -> Owner:
    return Owner(FORMAT, config.file.ledger_hosts, hmac.digest(config.secret, b"owner", "sha256").hex()[:32])


def _noted(data_dir: Path) -> Owner | None:
    try:
        return json_files.read(data_dir / NOTE, Owner, FORMAT)
    except (OSError, json_files.Damaged):
        return None
