"""The ledger of real machines: etcd, through its JSON gateway.

The gateway leaves out fields that have their default value, and writes 64-bit integers as text.
"""

import asyncio
import base64
import random
import ssl
from collections.abc import Sequence
from typing import Any

import msgspec

from elastic_cp.cluster.ledger.https import NotSent, Poster
from elastic_cp.protocol.core.ports import Entry, Ledger, LedgerUnavailable
from elastic_cp.protocol.core.tasks import abandon, now

ATTEMPT_S = 10.0
"""An attempt that is given up takes its connection with it, and the next costs the member a handshake."""
ROUNDS = 3
HEDGE_AFTER_S, LATEST_HEDGE_S = 0.4, 1.5
"""Between them it is twice what the last answer took, so that a slow ledger is not given more work."""
PAGE_KEYS = 1024
PAGE_VALUES = 16
"""Every member builds each page in its memory, many times over, and a value may take megabytes."""
PROBE_S = 6.0
_FAILURES = (OSError, ValueError)


class _AnswerTooLarge(LedgerUnavailable):
    """The gateway of older releases, such as 3.4.16, passes on 4 MiB at most."""


class Gateway:
    """Posts to one member after another until one answers, and keeps to that one."""

    def __init__(self, addresses: Sequence[str], tls: ssl.SSLContext) -> None:
        self._addresses = addresses
        self._poster = Poster(tls)
        self._preferred = random.randrange(len(addresses))
        self._took_s = 0.0

    async def post(self, path: str, request: dict[str, Any]) -> tuple[Any, bool]:
        """The first answer, and whether another attempt may have had an effect, or may have one yet.

        While none comes, the next member is asked too. A paused member never answers, and until etcd has
        replaced a paused leader, the others lose what they are asked and say nothing.
        """
        body, count = msgspec.json.encode(request), len(self._addresses)
        turns = [(self._preferred + attempt) % count for attempt in range(ROUNDS * count)]
        attempts: dict[asyncio.Future[Any], tuple[int, float]] = {}
        in_doubt, failures = False, {}
        try:
            while turns or attempts:
                if turns:
                    posting = self._post_once(self._addresses[member := turns.pop(0)], path, body)
                    attempts[asyncio.ensure_future(posting)] = member, now()
                wait_s = min(max(HEDGE_AFTER_S, 2 * self._took_s), LATEST_HEDGE_S) if turns else None
                done, _ = await asyncio.wait(attempts, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
                for attempt in [each for each in attempts if each in done]:
                    member, began = attempts.pop(attempt)
                    try:
                        answer = attempt.result()
                    except _FAILURES as error:
                        in_doubt |= not isinstance(error, NotSent)
                        failures[member] = f"{self._addresses[member]}: {_cause(error)}"
                    else:
                        self._preferred, self._took_s = member, now() - began
                        return answer, in_doubt or bool(attempts)
        finally:
            for attempt in attempts:
                abandon(attempt)
        raise LedgerUnavailable(f"the ledger is unavailable ({'; '.join(failures.values())})")

    async def post_patiently(self, path: str, request: dict[str, Any]) -> Any:
        """One attempt. After a failure, the next goes to another member."""
        address = self._addresses[self._preferred]
        try:
            return await self._post_once(address, path, msgspec.json.encode(request))
        except _FAILURES as error:
            self._preferred = (self._addresses.index(address) + 1) % len(self._addresses)
            raise LedgerUnavailable(f"the ledger is unavailable ({address}: {_cause(error)})") from None

    async def close(self) -> None:
        self._poster.close()

    async def _post_once(self, address: str, path: str, body: bytes) -> Any:
        async with asyncio.timeout(ATTEMPT_S):
            status, text = await self._poster.post(address, f"/v3/{path}", body)
        if status != 200:
            if b"received message larger than max" in text:
                raise _AnswerTooLarge(text[:200].decode(errors="replace"))
            raise ValueError(text[:200].decode(errors="replace"))
        return msgspec.json.decode(text)


class EtcdLedger:
    """A Ledger. A key's revision is etcd's `mod_revision`."""

    def __init__(self, addresses: Sequence[str], tls: ssl.SSLContext) -> None:
        self.gateway = Gateway(addresses, tls)

    async def read(self, key: str) -> Entry | None:
        entries, _ = await self._range({"key": _stored(key)})
        return entries.get(key)

    async def peek(self, key: str) -> Entry | None:
        """etcd confirms such reads in batches with its leader, and writes nothing."""
        return _entries(await self.gateway.post_patiently("kv/range", {"key": _stored(key)})).get(key)

    async def scan(self, prefix: str) -> dict[str, Entry]:
        return await self._pages(prefix, PAGE_VALUES, {})

    async def revisions(self, prefix: str) -> dict[str, int]:
        entries = await self._pages(prefix, PAGE_KEYS, {"keys_only": True})
        return {key: entry.revision for key, entry in entries.items()}

    async def swap(self, key: str, revision: int, value: bytes) -> int | None:
        """Repeating a swap is safe, since at most one of the attempts can find the revision unchanged."""
        unchanged = {"key": _stored(key), "target": "MOD", "result": "EQUAL", "mod_revision": revision}
        put = {"request_put": {"key": _stored(key), "value": value}}
        answer, in_doubt = await self.gateway.post("kv/txn", {"compare": [unchanged], "success": [put]})
        if answer.get("succeeded"):
            return int(answer["header"]["revision"])
        if in_doubt:
            raise LedgerUnavailable(f"the ledger's answer to a write of {key} was lost; it may have landed")
        return None

    async def close(self) -> None:
        await self.gateway.close()

    async def _pages(self, prefix: str, limit: int, options: dict[str, Any]) -> dict[str, Entry]:
        # No UTF-8 text contains the byte FF, so it sorts after every key with the prefix.
        start, end = _stored(prefix), _stored(prefix) + b"\xff"
        found: dict[str, Entry] = {}
        while True:
            try:
                page, more = await self._range({"key": start, "range_end": end, "limit": limit, **options})
            except _AnswerTooLarge:
                if limit == 1:
                    raise
                limit //= 2
                continue
            found |= page
            if not more:
                return found
            start = _stored(max(page)) + b"\0"

    async def _range(self, keys: dict[str, Any]) -> tuple[dict[str, Entry], bool]:
        """The entries, and whether the limit left some out."""
        # etcd answers a read-only transaction outside its log, where a paused member can give stale data.
        # A write in the branch that is never taken sends the transaction through the log.
        never_run = {"request_delete_range": {"key": b"unused"}}
        request = {"success": [{"request_range": keys}], "failure": [never_run]}
        answer, _ = await self.gateway.post("kv/txn", request)
        found = answer["responses"][0]["response_range"]
        return _entries(found), found.get("more", False)


async def serves(ledger: Ledger) -> bool:
    """Whether it commits an entry now."""
    try:
        await asyncio.wait_for(ledger.read("probe"), PROBE_S)
    except (LedgerUnavailable, TimeoutError):
        return False
    return True


def _entries(found: dict[str, Any]) -> dict[str, Entry]:
    return {
        base64.b64decode(item["key"])[1:].decode(): Entry(
            base64.b64decode(item.get("value", "")), int(item["mod_revision"])
        )
        for item in found.get("kvs", ())
    }


def _cause(error: Exception) -> str:
    if isinstance(error.__cause__, ssl.SSLCertVerificationError):
        detail = error.__cause__.verify_message
        return f"its certificate fails against these keys, which may be another cluster's ({detail})"
    return str(error) or "no answer in time"


def _stored(key: str) -> bytes:
    """etcd refuses an empty key, which a scan of everything would start from."""
    return b"/" + key.encode()
