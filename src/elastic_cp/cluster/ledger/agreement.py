"""Nothing that one member says is believed until a second says the same, unless it is the only voter.

etcd's database has no checksums, and each member decides by its own whether a swap succeeds. So a damaged
member can hold whole values that are stale, or that no other member took. Of two that agree, one is sound.

Only the first answer comes through the log. The second is a plain read, which writes nothing, but
queues behind the leader's disk. So a *shortcut* runs beside it, to a member's own copy. That ends only if
the copy agrees, and leaves every other outcome to the plain read.
"""

import asyncio
import base64
import contextlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any, Self

from elastic_cp.cluster.ledger import own_copies
from elastic_cp.cluster.ledger.gateway import Answer, AnswerTooLarge, Gateway
from elastic_cp.protocol.core import ledger_patience, tasks
from elastic_cp.protocol.core.ports import Entry, LedgerUnavailable

QUICK_READ_S = 0.2
"""A read that ends within this takes no shortcut, which costs several requests."""
QUICK_CHECK_S = 0.4
"""The shortcut that checks a write costs one, so it goes first, and has this long by itself."""


class Disagreement(LedgerUnavailable):
    """The next call begins with another member."""


@dataclass(frozen=True)
class Page:
    entries: dict[bytes, Entry]
    has_more: bool = False
    """Whether the limit left some out."""

    @classmethod
    def of(cls, found: dict[str, Any]) -> Self:
        entries = {
            base64.b64decode(item.get("key", "")): Entry(
                base64.b64decode(item.get("value", "")), int(item.get("mod_revision", 0))
            )
            for item in found.get("kvs", ())
        }
        return cls(entries, found.get("more", False))

    @classmethod
    def in_transaction(cls, answer: Answer) -> Self:
        return cls.of(answer.body["responses"][0]["response_range"])


class Agreement:
    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway
        self._may_be_one_voter = True
        """As after a resumption. The other hosts may then be silent, and must not be waited for."""

    async def read(self, keys: dict[str, Any]) -> Page:
        # etcd answers a read-only transaction outside its log, where a paused member can give stale data.
        # A write in the branch that is never taken sends the transaction through the log.
        never_run = {"request_delete_range": {"key": b"unused"}}
        request = {"success": [{"request_range": keys}], "failure": [never_run]}

        async def attempt() -> Page:
            slow_at = tasks.now() + QUICK_READ_S
            first = await self._gateway.ask("kv/txn", request)
            return await self._settled(
                first,
                Page.in_transaction(first),
                lambda: tasks.first(self._present(first, keys), self._shortcut_now(first, keys, slow_at)),
            )

        try:
            page = await attempt()
        except Disagreement:  # The first member's revisions may have run ahead of all others.
            page = await attempt()
        ledger_patience.note_answer()
        return page

    async def confirm(self, answer: Answer, keys: dict[str, Any], page: Page) -> None:
        """Returns if the keys were as `page` has them at the answer's revision."""

        async def agreed() -> Page | None:
            await asyncio.sleep(QUICK_CHECK_S)
            return page if await self._had(answer, keys, page) else None

        await self._settled(
            answer, page, lambda: tasks.first(agreed(), self._shortcut_then(answer, keys, page))
        )

    async def _settled(self, first: Answer, page: Page, agreed: Callable[[], Awaitable[Page | None]]) -> Page:
        if len(self._gateway) == 1 or (self._may_be_one_voter and await self._votes_alone(first)):
            return page
        try:
            if found := await agreed():
                return found
        except AnswerTooLarge:
            raise
        except LedgerUnavailable:
            if await self._votes_alone(first):
                return page
            self._gateway.pass_over(first.member)
            raise
        self._gateway.pass_over(first.member)
        raise Disagreement("the ledger's members disagree, so one has a damaged database")

    async def _present(self, first: Answer, keys: dict[str, Any]) -> Page | None:
        asked = {first.member}
        while len(asked) < len(self._gateway):
            second = await self._gateway.ask_another("kv/range", keys, asked)
            asked.add(second.member)
            if (page := Page.of(second.body)) == Page.in_transaction(first):
                return page
            # A write may have come between them. An earlier revision could be confirmed and yet be stale.
            with contextlib.suppress(LedgerUnavailable):
                if second.revision >= first.revision and await self._had(second, keys, page):
                    return page
        return None

    async def _had(self, answer: Answer, keys: dict[str, Any], page: Page) -> bool:
        asked = {answer.member}
        while len(asked) < len(self._gateway):
            other = await self._gateway.ask_another("kv/range", keys | {"revision": answer.revision}, asked)
            asked.add(other.member)
            if Page.of(other.body) == page:
                return True
        return False

    async def _shortcut_now(self, first: Answer, keys: dict[str, Any], start_at: float) -> Page:
        """By the rules of `_present`."""
        await asyncio.sleep(start_at - tasks.now())
        second = await own_copies.caught_up_with(first, self._gateway, keys)
        if (page := Page.of(second.body)) == Page.in_transaction(first):
            return page
        if second.revision >= first.revision:
            return await self._shortcut_then(second, keys, page)
        return await asyncio.Future[Page]()

    async def _shortcut_then(self, answer: Answer, keys: dict[str, Any], page: Page) -> Page:
        other = await own_copies.at_revision_of(answer, self._gateway, keys)
        return page if Page.of(other.body) == page else await asyncio.Future[Page]()

    async def _votes_alone(self, answer: Answer) -> bool:
        members = (await self._gateway.ask_another("cluster/member/list", {}, ())).body["members"]
        voters = [member["ID"] for member in members if not member.get("isLearner")]
        self._may_be_one_voter = voters == [answer.body["header"]["member_id"]]
        return self._may_be_one_voter
