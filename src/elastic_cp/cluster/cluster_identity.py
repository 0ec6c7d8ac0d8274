"""Which cluster a data directory belongs to. A machine on another cluster's is refused before it writes.

A cluster keeps its ledger hosts when its keys are replaced, and its keys when it is restored on other hosts.
So a directory is a stranger's if it shares neither. With new keys on the same hosts, it is one if the ledger
is another too; only then is the ledger waited for. A directory without a note, as earlier releases left it,
or without any data, goes to whoever starts it.

The note lies in the first node's folder, even without nodes, so that a backup takes it along.
"""

import asyncio
import contextlib
import hmac
import logging
from pathlib import Path

import msgspec

from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.ledger.etcd_ledger import EtcdLedger
from elastic_cp.cluster.ledger.gateway import rest_s
from elastic_cp.cluster.storage import files, json_files
from elastic_cp.errors import InputError
from elastic_cp.protocol.core.ports import LedgerUnavailable
from elastic_cp.protocol.core.tasks import now

FORMAT = 1
NOTE = "nodes/0/owner.json"
_LEDGER = "etcd/member"
_DATA = "nodes/*/files/*", _LEDGER
RETRY_S = 2.0

log = logging.getLogger(__name__)


class Owner(msgspec.Struct, frozen=True):
    format: int
    ledger_hosts: tuple[str, ...]
    keys: str
    """A fingerprint, from which the secret cannot be learned."""
    ledger: int = 0
    """The id that etcd drew at the founding, which resumptions and restores keep. 0 until it has answered."""


def require_own(config: ClusterConfig, data_dir: Path) -> None:
    noted = _with_other_keys(config, data_dir)
    if noted and not set(noted.ledger_hosts) & set(config.ledger_hosts):
        raise _refusal(data_dir, f"its ledger on {', '.join(noted.ledger_hosts)}")


async def require_own_ledger(config: ClusterConfig, data_dir: Path) -> None:
    """A ledger host's member must run meanwhile. It leaves another ledger's data alone."""
    if (noted := _with_other_keys(config, data_dir)) and noted.ledger:
        log.info("the keys have changed, so the nodes start once the ledger shows that it is the same")
        if await _ledger_id(config) != noted.ledger:
            raise _refusal(data_dir, "another ledger on the same hosts")


def note_as_own(config: ClusterConfig, data_dir: Path, *, is_ledger_host: bool = True) -> None:
    """The caller holds the directory's lock. A disk that is full or has failed does not stop the machine."""
    if (noted := _noted(data_dir)) is None and not is_ledger_host and (data_dir / _LEDGER).exists():
        return  # That ledger may be another cluster's, which must still be able to start.
    if noted is None or noted != _owner(config, noted.ledger):
        _write(data_dir, _owner(config))


async def note_ledger(config: ClusterConfig, data_dir: Path) -> None:
    """Once it answers."""

    def amend(ledger: int) -> None:
        if (noted := _noted(data_dir)) and noted == _owner(config, noted.ledger) and noted.ledger != ledger:
            _write(data_dir, _owner(config, ledger))

    await asyncio.to_thread(amend, await _ledger_id(config, is_chore=True))


async def _ledger_id(config: ClusterConfig, *, is_chore: bool = False) -> int:
    assert config.caller_tls is not None
    async with contextlib.AsyncExitStack() as stack:
        ledger = EtcdLedger(config.ledger_hosts, config.caller_tls)
        stack.push_async_callback(ledger.close)
        while True:
            began = now()
            with contextlib.suppress(LedgerUnavailable):
                answer = await ledger.gateway.post_patiently("kv/range", {"key": b"unused"})
                return int(answer["header"]["cluster_id"])
            await asyncio.sleep(RETRY_S + (rest_s(now() - began) if is_chore else 0))


def _with_other_keys(config: ClusterConfig, data_dir: Path) -> Owner | None:
    if (noted := _noted(data_dir)) is None or noted.keys == _owner(config).keys:
        return None
    return noted if any(any(data_dir.glob(pattern)) for pattern in _DATA) else None


def _refusal(data_dir: Path, ledger: str) -> InputError:
    return InputError(
        f"{data_dir} belongs to another cluster, with other keys and {ledger}; "
        "start this machine on its own directory, or an empty one. "
        "If it is this cluster's after all, since both were changed or it was once started with the "
        f"wrong cluster file, remove {data_dir / NOTE}"
    )


def _write(data_dir: Path, owner: Owner) -> None:
    with contextlib.suppress(OSError):
        files.make_folder((path := data_dir / NOTE).parent)
        files.write_durably(path, json_files.encode(owner))


def _owner(config: ClusterConfig, ledger: int = 0) -> Owner:
    keys = hmac.digest(config.secret, b"owner", "sha256").hex()[:32]
    return Owner(FORMAT, tuple(config.ledger_hosts), keys, ledger)


def _noted(data_dir: Path) -> Owner | None:
    try:
        return json_files.read(data_dir / NOTE, Owner, FORMAT)
    except (OSError, json_files.Damaged):
        return None
