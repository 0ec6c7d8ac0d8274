"""Who is calling, and whether they may now: the tokens and their rates."""

import asyncio
import contextlib
import math
import time
from collections import Counter
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from elastic_cp.client.api.cluster import Cluster
from elastic_cp.client.remote import wire
from elastic_cp.errors import ElasticError, Forbidden
from elastic_cp.gateway.audit import Unavailable, note_token
from elastic_cp.protocol.core.tokens import AWAITING_CONFIRMATION, RESTORED, Token, digest_of
from elastic_cp.protocol.jobs.messages import ListNodes
from elastic_cp.protocol.storage.messages import RESTORED as MARK

REREAD_S = 1.0
TRUSTED_S = 3.5
"""From when a reading of the tokens began. With a heartbeat, that ends a revoked token's calls within 5 s."""
CALLS_A_SECOND, BURST = 100, 1_000
MOST_CALLS, MOST_CALLS_A_TOKEN = 1_024, 256
"""Under way at once. Each has a thread."""


class SignedOut(Forbidden):
    pass


class Throttled(Unavailable):
    pass


class TokenReader:
    """A restore brings revoked tokens back, and the ledger knows of it only once a node has started."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._read_at = cluster, -math.inf

    def __call__(self) -> list[Token]:
        cluster, began = self._cluster, time.monotonic()
        nodes = list(cluster.config.path.parent.glob("nodes/*/")) if cluster.config.is_local else []
        is_restored = bool(nodes) and all((own / MARK).exists() for own in nodes)
        may_have_missed_one = not nodes and began - self._read_at > TRUSTED_S
        if may_have_missed_one and cluster._run(cluster._control.ask_leader(ListNodes())) is None:
            raise ElasticError("no node leads")
        began, tokens = time.monotonic(), cluster.tokens()
        self._read_at = began
        return [replace(own, era=RESTORED) if is_restored else own for own in tokens]


class Gate:
    """`read_tokens` blocks."""

    def __init__(self, read_tokens: Callable[[], list[Token]]) -> None:
        self._read_tokens = read_tokens
        self._tokens: dict[str, Token] = {}
        self._as_of = -math.inf
        self._reading: asyncio.Future[None] | None = None
        self._credit: dict[str, tuple[float, float]] = {}
        """By digest: the calls that it has left, and as of when."""
        self._under_way = Counter[str]()

    async def holder(self, secret: str) -> Token:
        """A token may be new or just confirmed, so it is refused only by a reading that began later."""
        digest, asked_at = digest_of(secret), time.monotonic()

        def is_served() -> bool:
            return digest in self._tokens and self._tokens[digest].era != RESTORED

        if asked_at - self._as_of > REREAD_S:
            self._read()
        try:
            async with asyncio.timeout(wire.HEARTBEAT_S * (1 if is_served() else 3)):
                while self._as_of < (time.monotonic() - TRUSTED_S if is_served() else asked_at):
                    await asyncio.shield(self._read())
        except TimeoutError:
            raise Unavailable(
                "the gateway gets no answer from the ledger or its coordinator", REREAD_S
            ) from None
        if token := self._tokens.get(digest):
            note_token(token)
            if token.era == RESTORED:
                raise SignedOut(AWAITING_CONFIRMATION)
            return token
        raise SignedOut("that token is not known, or was revoked; an operator can add a new one")

    def _read(self) -> asyncio.Future[None]:
        async def read() -> None:
            began = time.monotonic()
            with contextlib.suppress(ElasticError):
                tokens = await asyncio.to_thread(self._read_tokens)
                self._tokens, self._as_of = {each.digest: each for each in tokens}, began
                self._credit = {own: left for own, left in self._credit.items() if own in self._tokens}
            await asyncio.sleep(0.02)  # Strangers cannot load the ledger with more readings than these.

        if self._reading is None or self._reading.done():
            self._reading = asyncio.ensure_future(read())
        return self._reading

    @contextlib.contextmanager
    def place(self, token: Token) -> Iterator[None]:
        """Counts one call."""
        now_s = time.monotonic()
        left, as_of = self._credit.get(token.digest, (BURST, now_s))
        left = min(BURST, left + (now_s - as_of) * CALLS_A_SECOND)
        if left < 1 or self._under_way[token.digest] >= MOST_CALLS_A_TOKEN:
            raise Throttled(
                f"a token may make {CALLS_A_SECOND} calls a second, and {MOST_CALLS_A_TOKEN} at once", 1.0
            )
        if self._under_way.total() >= MOST_CALLS:
            raise Unavailable(f"the gateway has {MOST_CALLS:,} calls under way", 1.0)
        self._credit[token.digest] = left - 1, now_s
        leave = self.occupy(token)
        try:
            yield
        finally:
            leave()

    def occupy(self, token: Token) -> Callable[[], None]:
        """Takes one of its places, also past the bound. Returns what frees that."""

        def leave() -> None:
            self._under_way -= Counter([token.digest])

        self._under_way[token.digest] += 1
        return leave
