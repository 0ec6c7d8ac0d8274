"""Keeps the ledger hosts in a cluster file up to date."""

import asyncio
import contextlib
import logging
from pathlib import Path

import msgspec

from elastic_cp.cluster.config import FORMAT, ClusterConfig
from elastic_cp.cluster.ledger import etcd_database
from elastic_cp.cluster.ledger.gateway import rest_s
from elastic_cp.cluster.ledger.host_updates import ASK_EVERY_S
from elastic_cp.cluster.ledger.replacements import Replacement, decode, encode
from elastic_cp.errors import InputError
from elastic_cp.protocol.core.ports import Entry, LedgerUnavailable
from elastic_cp.protocol.core.tasks import now

log = logging.getLogger(__name__)


async def keep_file_current(config: ClusterConfig) -> None:
    """So that a machine finds the ledger at its next start, however many hosts are replaced until then."""
    complaint = ""
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((ledger := config.open_ledger()).close)
        while True:
            began = now()
            with contextlib.suppress(LedgerUnavailable):
                config.learn(decode(await ledger.peek(config.replacements_key())))
            pause_s = ASK_EVERY_S + rest_s(now() - began)
            try:
                await record(config)
            except InputError as error:
                if complaint != str(error):
                    log.warning("%s", complaint := str(error))
            await asyncio.sleep(pause_s)


async def keep_ledger_current(config: ClusterConfig) -> None:
    """A restored ledger lacks the later replacements, and clients with an earlier file look for them there.

    Only for ledger hosts, whose lists count anyway, since they tell each other.
    """
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((ledger := config.open_ledger()).close)
        while True:
            with contextlib.suppress(LedgerUnavailable):
                if known := config.replacements:
                    stored = decode(entry := await ledger.peek(key := config.replacements_key()))
                    if stored != known and stored == known[: len(stored)]:
                        await ledger.swap(key, entry.revision if entry else 0, encode(known))
            await asyncio.sleep(ASK_EVERY_S)


async def learn_from_database(config: ClusterConfig, folder: Path) -> None:
    """After a power cut, the ledger may have a replacement that no host has heard of."""

    def read() -> tuple[Replacement, ...]:
        key = b"/" + config.replacements_key().encode()
        values = (
            decode(Entry(value, at)) for at, each, value in etcd_database.records(folder) if each == key
        )
        return max(values, key=len, default=())

    with contextlib.suppress(etcd_database.Damaged, OSError):
        config.learn(await asyncio.to_thread(read))


async def record(config: ClusterConfig) -> None:
    """Returns once the cluster file, or its copy, has all replacements that this process knew of."""
    if (known := config.replacements) == config.file.replacements:
        return
    try:
        await asyncio.to_thread(_write, config, known)
    except OSError as error:
        raise InputError(
            f"the ledger hosts are now {', '.join(config.ledger_hosts)}, but {config.path} cannot be"
            f" rewritten ({error.strerror}); put a cluster file that has the replacement in its place"
        ) from error
    config.file = msgspec.structs.replace(config.file, replacements=known)


def _write(config: ClusterConfig, known: tuple[Replacement, ...]) -> None:
    if any(each[: len(known)] == known for each in config.recorded()):
        return
    changes = {"format": FORMAT, "replacements": known}
    try:
        msgspec.structs.replace(config.read_again(config.path), **changes).rewrite(config.path)
    except (OSError, InputError):
        if config.copy is None:
            raise
        msgspec.structs.replace(config.file, **changes).write(config.copy)
