"""Keeps the ledger hosts in a cluster file up to date."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from pathlib import Path

import msgspec

from elastic_cp.cluster.config import FORMAT, ClusterConfig, connect
from elastic_cp.cluster.ledger import etcd_database
from elastic_cp.cluster.ledger.gateway import rest_s
from elastic_cp.cluster.ledger.host_updates import ASK_EVERY_S
from elastic_cp.cluster.ledger.replacements import Replacement, decode, encode
from elastic_cp.errors import InputError
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Entry, LedgerUnavailable, Member
from elastic_cp.protocol.core.tasks import now
from elastic_cp.protocol.nodes.heartbeats import WhoLeads

LOOK_EVERY_S = 2.0
NO_NEWS_S = 30.0

log = logging.getLogger(__name__)


async def keep_file_current(config: ClusterConfig, own_node: Callable[[], Member | None]) -> None:
    """So that a machine finds the ledger at its next start, however many hosts are replaced until then.

    The leader's list comes to `own_node` with its heartbeats. Only a ledger host, or a machine that has long
    had no such news, asks the ledger.
    """
    complaint, began, ask_at = "", now(), 0.0
    async with connect(config) as (network, ledger):
        while True:
            node = await asyncio.to_thread(own_node)
            pulse = await ask(network, node.address, WhoLeads(), ASK_EVERY_S) if node else None
            if node and pulse and not node.on_ledger_host:
                config.learn(decode(Entry(pulse.ledger_hosts, 0)))
                if pulse.lease is None:  # Its node is asking the ledger, which may be swamped by them all.
                    ask_at = max(ask_at, began + NO_NEWS_S)
                elif pulse.fit_to_lead:
                    ask_at = max(ask_at, now() - pulse.age_s + NO_NEWS_S)
            if (asked_at := now()) >= ask_at:
                with contextlib.suppress(LedgerUnavailable):
                    config.learn(decode(await ledger.peek(config.replacements_key())))
                ask_at = now() + ASK_EVERY_S + rest_s(now() - asked_at)
            try:
                await record(config)
            except InputError as error:
                if complaint != str(error):
                    log.warning("%s", complaint := str(error))
            await asyncio.sleep(LOOK_EVERY_S)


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
