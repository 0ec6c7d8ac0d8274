"""Calls to etcd's members, through their JSON gateway.

The gateway leaves out fields that have their default value, and writes 64-bit integers as text.
"""

import asyncio
import contextlib
import random
import ssl
from collections.abc import Callable, Container, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec

from elastic_cp.cluster.ledger.https import NotSent, Poster
from elastic_cp.protocol.core.ports import LedgerUnavailable
from elastic_cp.protocol.core.tasks import abandon, first_found, now

ATTEMPT_S = 10.0
ROUNDS = 3
HEDGE_AFTER_S, LATEST_HEDGE_S = 0.4, 1.5
"""Between them it is twice what the last answer took, so that a slow ledger is not given more work."""
THIN_LINK_BYTES_A_SECOND = 100_000
"""A member is not asked again while its request may still be crossing such a link."""
MOST_RESTS = 12
_FAILURES = (OSError, ValueError)

IsRefusal = Callable[[Any], bool]


class AnswerTooLarge(LedgerUnavailable):
    """The gateway of older releases, such as 3.4.16, passes on 4 MiB at most."""


@dataclass(frozen=True)
class Answer:
    member: str
    """Its address. Its place in the list may change with a replacement."""
    body: Any
    in_doubt: bool
    """Whether another attempt may have had an effect, or may have one yet."""

    @property
    def revision(self) -> int:
        """Of the member's whole database, when it answered."""
        return int(self.body["header"]["revision"])


class Gateway:
    """Posts to one member after another until one answers, and keeps to that one."""

    def __init__(self, addresses: Sequence[str], tls: ssl.SSLContext) -> None:
        self._addresses = addresses
        self._poster = Poster(tls)
        self._preferred = random.randrange(len(addresses))
        self._witness = self._preferred
        self._took_s = 0.0
        self.on_silence: Callable[[float], None] = lambda _: None
        """Called when a member fails, or is late, with the seconds that a patient caller has waited."""

    def __len__(self) -> int:
        return len(self._addresses)

    def __iter__(self) -> Iterator[str]:
        return iter(self._addresses)

    async def post(self, path: str, request: dict[str, Any]) -> tuple[Any, bool]:
        """The first answer, and whether it is in doubt."""
        answer = await self.ask(path, request)
        return answer.body, answer.in_doubt

    async def ask(self, path: str, request: dict[str, Any], is_refusal: IsRefusal | None = None) -> Answer:
        """A refusal may be due to the request's own repeat, so the others get as long again to answer."""
        answer, self._took_s = await self._first_answer(path, request, self._preferred, (), is_refusal)
        self._preferred = self._place_of(answer.member)
        return answer

    async def ask_another(self, path: str, request: dict[str, Any], without: Container[str]) -> Answer:
        answer, _ = await self._first_answer(path, request, self._witness, without)
        self._witness = self._place_of(answer.member)
        return answer

    def pass_over(self, member: str) -> None:
        self._preferred = (self._place_of(member) + 1) % len(self)

    def _place_of(self, member: str) -> int:
        return self._addresses.index(member) if member in self._addresses else 0

    async def _first_answer(
        self,
        path: str,
        request: dict[str, Any],
        start: int,
        without: Container[str],
        is_refusal: IsRefusal | None = None,
    ) -> tuple[Answer, float]:
        """And the seconds that it took.

        While none comes, the next member is asked too. A paused member never answers, and until etcd has
        replaced a paused leader, the others lose what they are asked and say nothing.
        """
        body, count = msgspec.json.encode(request), len(self)
        turns = [self._addresses[(start + attempt) % count] for attempt in range(ROUNDS * count)]
        turns = [member for member in turns if member not in without]
        attempts: dict[asyncio.Future[Any], tuple[str, float]] = {}
        in_doubt, failures = False, {}
        try:
            while turns or attempts:
                if turns:
                    posting = self._post_once(member := turns.pop(0), path, body)
                    attempts[asyncio.ensure_future(posting)] = member, now()
                wait_s = min(max(HEDGE_AFTER_S, 2 * self._took_s), LATEST_HEDGE_S) if turns else None
                if wait_s and any(turns[0] == asked for asked, _ in attempts.values()):
                    wait_s = max(wait_s, len(body) / THIN_LINK_BYTES_A_SECOND)
                done, _ = await asyncio.wait(attempts, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
                if not done:
                    self.on_silence(0.0)
                for attempt in [each for each in attempts if each in done]:
                    member, began = attempts.pop(attempt)
                    try:
                        answer = attempt.result()
                    except _FAILURES as error:
                        self.on_silence(0.0)
                        in_doubt |= not isinstance(error, NotSent)
                        failures[member] = f"{member}: {_cause(error)}"
                    else:
                        in_doubt, took_s = in_doubt or bool(attempts), now() - began
                        if is_refusal and is_refusal(answer):
                            others = {each: asked for each, (asked, _) in attempts.items()}
                            member, answer = await _accepted(others, is_refusal, took_s) or (member, answer)
                        return Answer(member, answer, in_doubt), took_s
        finally:
            for attempt in attempts:
                abandon(attempt)
        raise LedgerUnavailable(f"the ledger is unavailable ({'; '.join(failures.values())})")

    async def post_patiently(self, path: str, request: dict[str, Any]) -> Any:
        """One attempt. After a failure, the next goes to another member."""
        try:
            return await self.post_to(member := self._addresses[self._preferred % len(self)], path, request)
        except LedgerUnavailable:
            self.pass_over(member)
            raise

    async def post_to(self, member: str, path: str, request: dict[str, Any]) -> Any:
        began = now()
        try:
            return await self._post_once(member, path, msgspec.json.encode(request))
        except _FAILURES as error:
            self.on_silence(now() - began)
            raise LedgerUnavailable(f"the ledger is unavailable ({member}: {_cause(error)})") from None

    async def close(self) -> None:
        self._poster.close()

    async def _post_once(self, address: str, path: str, body: bytes) -> Any:
        async with asyncio.timeout(ATTEMPT_S):
            status, text = await self._poster.post(address, f"/v3/{path}", body)
        if status != 200:
            if b"received message larger than max" in text:
                raise AnswerTooLarge(text[:200].decode(errors="replace"))
            raise ValueError(text[:200].decode(errors="replace"))
        return msgspec.json.decode(text)


async def _accepted(
    attempts: dict[asyncio.Future[Any], str], is_refusal: IsRefusal, within_s: float
) -> tuple[str, Any] | None:
    """The member and the answer of the attempt that was not refused."""

    async def outcome(attempt: asyncio.Future[Any]) -> tuple[str, Any] | None:
        with contextlib.suppress(*_FAILURES):
            if not is_refusal(answer := await asyncio.wait_for(attempt, within_s)):
                return attempts[attempt], answer
        return None

    return await first_found(map(outcome, attempts))


def rest_s(took_s: float) -> float:
    """How long a chore leaves the ledger alone, after a call that took so long. Every machine has chores."""
    return random.uniform(0, MOST_RESTS * max(0.0, took_s - LATEST_HEDGE_S))


def _cause(error: Exception) -> str:
    if isinstance(error.__cause__, ssl.SSLCertVerificationError):
        detail = error.__cause__.verify_message
        return f"its certificate fails against these keys, which may be another cluster's ({detail})"
    return str(error) or "no answer in time"
