"""The ledger of real machines: etcd."""

import ssl
from collections.abc import Mapping, Sequence
from typing import Any

from elastic_cp.cluster.ledger.agreement import Agreement, Page
from elastic_cp.cluster.ledger.gateway import AnswerTooLarge, Gateway
from elastic_cp.protocol.core import distance
from elastic_cp.protocol.core.ports import PRESENT, REMOVABLE, Entry, Ledger, LedgerUnavailable

PAGE_KEYS = 1024
PAGE_VALUES = 16
"""Every member builds each page in its memory, many times over, and a value may take megabytes."""
PAGE_BYTES, SMALL_VALUES_A_PLACE = 1 << 20, 32
"""A page gets a further place for so many values that were all small, so a long history takes few pages."""
PROBE_S = 6.0


class EtcdLedger:
    """A Ledger. A key's revision is etcd's `mod_revision`."""

    def __init__(self, addresses: Sequence[str], tls: ssl.SSLContext) -> None:
        self.gateway = Gateway(addresses, tls)
        self._agreement = Agreement(self.gateway)

    async def read(self, key: str) -> Entry | None:
        return _entries(await self._agreement.read({"key": _stored(key)}), key).get(key)

    async def peek(self, key: str) -> Entry | None:
        """etcd confirms such reads in batches with its leader, and writes nothing."""
        answer = await self.gateway.post_patiently("kv/range", {"key": _stored(key)})
        if (entries := Page.of(answer).entries).keys() - {_stored(key)}:
            return await self.read(key)  # The member's database is damaged.
        return entries.get(_stored(key))

    async def peek_at(self, member: str, key: str) -> Entry | None:
        """One member's own copy, which may lag. It needs no majority."""
        answer = await self.gateway.post_to(member, "kv/range", {"key": _stored(key), "serializable": True})
        return Page.of(answer).entries.get(_stored(key))

    async def scan(self, prefix: str) -> dict[str, Entry]:
        return await self._pages(prefix, PAGE_VALUES, {})

    async def revisions(self, prefix: str) -> dict[str, int]:
        entries = await self._pages(prefix, PAGE_KEYS, {"keys_only": True})
        return {key: entry.revision for key, entry in entries.items()}

    async def swap(self, key: str, revision: int, value: bytes) -> int | None:
        written = await self.commit({key: revision}, {key: value})
        return written[key] if written else None

    async def commit(
        self, expected: Mapping[str, int], values: Mapping[str, bytes | None]
    ) -> dict[str, int] | None:
        """Repeating it is safe, since at most one of the attempts can find the revisions unchanged.

        A second member vouches for one of the written keys, and so for the whole transaction.
        """
        swapped = {k: own for k, own in values.items() if own is not None and expected.get(k, PRESENT) >= 0}
        key, value = next(iter(swapped.items()))
        keys = {"key": _stored(key)}
        request = {
            "compare": [_comparison(*each) for each in expected.items()],
            "success": [_operation(*each) for each in values.items()],
            "failure": [{"request_range": keys}],
        }
        answer = await self.gateway.ask("kv/txn", request, is_refusal=lambda body: not body.get("succeeded"))
        if answer.body.get("succeeded"):
            await self._agreement.confirm(answer, keys, Page({_stored(key): Entry(value, answer.revision)}))
            return dict.fromkeys(swapped, answer.revision)
        if answer.in_doubt:
            raise LedgerUnavailable(f"the ledger's answer to a write of {key} was lost; it may have landed")
        found = Page.in_transaction(answer)
        await self._agreement.confirm(answer, keys, found)
        # A member that has missed a write refuses the next, for a state that the others have left behind.
        is_past = any(entry.revision > expected[key] for entry in found.entries.values())
        if not is_past and await self._agreement.read(keys) != found:
            self.gateway.pass_over(answer.member)
            raise LedgerUnavailable(f"one member refused a write of {key}; it may have landed")
        return None

    async def close(self) -> None:
        await self.gateway.close()

    async def _pages(self, prefix: str, limit: int, options: dict[str, Any]) -> dict[str, Entry]:
        start, end = _stored(prefix), _end_of(prefix)
        found, largest, least = dict[str, Entry](), 1, limit
        while True:
            try:
                page = await self._agreement.read({"key": start, "range_end": end, "limit": limit, **options})
            except AnswerTooLarge:
                if limit == 1:
                    raise
                limit //= 2
                continue
            found |= _entries(page, prefix)
            if not page.has_more:
                return found
            start = max(page.entries) + b"\0"
            largest = max(largest, *(len(own.value) for own in page.entries.values()))
            grown = min(len(found) // SMALL_VALUES_A_PLACE, PAGE_BYTES // largest, PAGE_KEYS)
            limit = max(grown, min(limit, least))


async def serves(ledger: Ledger) -> bool:
    """Whether it commits an entry now."""
    try:
        async with distance.timeout(PROBE_S):
            await ledger.read("probe")
    except (LedgerUnavailable, TimeoutError):
        return False
    return True


def is_removable(stored_key: bytes) -> bool:
    return stored_key.startswith(tuple(map(_stored, REMOVABLE)))


def _comparison(key: str, revision: int) -> dict[str, Any]:
    result = "GREATER" if revision == PRESENT else "EQUAL"
    return {"key": _stored(key), "target": "MOD", "result": result, "mod_revision": max(0, revision)}


def _operation(key: str, value: bytes | None) -> dict[str, Any]:
    if value is not None:
        return {"request_put": {"key": _stored(key), "value": value}}
    end = {"range_end": _end_of(key)} if key.endswith("/") else {}
    return {"request_delete_range": {"key": _stored(key), **end}}


def _entries(page: Page, prefix: str) -> dict[str, Entry]:
    """A running member finds a record by the key in its memory, and returns the key on its disk."""
    if not all(key.startswith(_stored(prefix)) for key in page.entries):
        raise LedgerUnavailable(f"the ledger's database is damaged at {prefix!r}")
    return {key[1:].decode(errors="replace"): entry for key, entry in page.entries.items()}


def _stored(key: str) -> bytes:
    """etcd refuses an empty key, which a scan of everything would start from."""
    return b"/" + key.encode()


def _end_of(prefix: str) -> bytes:
    """No UTF-8 text contains the byte FF, so this sorts after every key with the prefix."""
    return _stored(prefix) + b"\xff"
