"""Compares a member's database with the others'. It has no checksums, and etcd compares nothing.

A member that starts while the others serve is compared before it runs, entry by entry. Running members
compare their contents at one revision, which also covers those that started together, and later damage.
"""

import asyncio
import base64
import contextlib
import hashlib
import zlib
from collections.abc import AsyncIterator, Iterable
from pathlib import Path

from elastic_cp.cluster.ledger import etcd_database
from elastic_cp.cluster.ledger.etcd_ledger import PAGE_KEYS, PAGE_VALUES, EtcdLedger, is_removable
from elastic_cp.cluster.ledger.ledger_peers import LedgerPeers
from elastic_cp.protocol.core.ports import LedgerUnavailable
from elastic_cp.protocol.core.tasks import every


async def differs_at_rest(folder: Path, peers: LedgerPeers, serving: Iterable[str]) -> bool:
    """Whether no member that serves can have come from this database. Raises LedgerUnavailable."""
    try:
        mine = await asyncio.to_thread(etcd_database.writes, folder)
    except (etcd_database.Damaged, OSError):
        return True
    latest, has_compared = etcd_database.last_revision(mine), False
    for name in serving:
        try:
            async with peers.ledger([name]) as ledger:
                entries = await ledger.scan("")
        except LedgerUnavailable:
            continue
        theirs = {(e.revision, b"/" + key.encode()): zlib.crc32(e.value) for key, e in entries.items()}
        # A key's last write is never dropped. A damaged name of a removable key shows as the lack of that.
        lasting = {key for _, key in mine if not is_removable(key)}
        if lasting <= {key for _, key in theirs} and all(
            mine.get(write) == checksum for write, checksum in theirs.items() if write[0] <= latest
        ):
            return False
        has_compared = True
    if not has_compared:
        raise LedgerUnavailable("no member that serves could be read")
    return True


async def is_outvoted(
    own_address: str, peers: LedgerPeers, names: Iterable[str], *, with_values: bool
) -> bool | None:
    """Whether most hosts agree on the contents, and this running member has others. None: cannot tell now."""
    addresses = [own_address, *(peers.host(name).client_address for name in names)]
    if 2 * (len(addresses) - 1) <= len(peers.hosts):
        return None
    async with contextlib.AsyncExitStack() as stack:
        members = [await stack.enter_async_context(peers.ledger_at([each])) for each in addresses]
        try:
            states = await every(each.gateway.post_patiently("maintenance/status", {}) for each in members)
            revision = min(int(state["header"]["revision"]) for state in states)
            digests: list[bytes] = []
            for member in members:
                digests.append(await _digest(member, revision, with_values=with_values))
                if 2 * digests.count(digests[-1]) > len(peers.hosts):
                    return digests[-1] != digests[0]
        except LedgerUnavailable:
            pass
    return None


async def _digest(member: EtcdLedger, revision: int, *, with_values: bool) -> bytes:
    """etcd has a call for this, but the gateway of 3.4 does not offer it."""
    digest = hashlib.sha256()
    async for at, key, value in own_copy(member, revision, with_values=with_values):
        digest.update(b"%d %d %d %b%b" % (at, len(key), len(value), key, value))
    return digest.digest()


async def own_copy(
    member: EtcdLedger, revision: int, *, with_values: bool
) -> AsyncIterator[tuple[int, bytes, bytes]]:
    """Each key's last write up to the revision, as this one member has it."""
    limit = PAGE_VALUES if with_values else PAGE_KEYS
    async for item in own_items(member, revision, limit, with_values=with_values):
        key, value = (base64.b64decode(item.get(each, "")) for each in ("key", "value"))
        yield int(item.get("mod_revision", 0)), key, value


async def own_items(
    member: EtcdLedger, revision: int, limit: int, *, with_values: bool
) -> AsyncIterator[dict[str, str]]:
    start = b"\0"
    request = {"range_end": b"\0", "revision": revision, "serializable": True, "keys_only": not with_values}
    while True:
        page = {"key": start, "limit": limit}
        answer = await member.gateway.post_patiently("kv/range", request | page)
        for item in answer.get("kvs", ()):
            yield item
            start = base64.b64decode(item.get("key", "")) + b"\0"
        if not answer.get("more"):
            return
