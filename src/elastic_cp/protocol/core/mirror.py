"""The leader's copy of the ledger's jobs and datasets, through which it reads and writes them.

Rules:
- Whoever writes a mirrored key gives the key `head` a new random value in the same transaction.
- So the copy is current for as long as the head is the one that it knows, and one read shows that.
- The mirror's own transactions expect that head. Those that wait are sent as one, and only one is in flight.
- Any other head voids the copy, which is then compared with the ledger key by key.
- That can take long, so meanwhile single keys are read as they are needed, and transactions go on.

See journal/the-leader-serves-the-clients.md.
"""

import asyncio
import itertools
import math
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass

from elastic_cp.protocol.core.ports import PRESENT, Entry, Ledger, LedgerUnavailable
from elastic_cp.protocol.core.tasks import Scope, few_at_a_time, now

HEAD = "head"
LISTED = ("jobs/", "datasets/")
"""The mirror has all keys with these prefixes, and of the others those that were lately used."""
MIRRORED = (*LISTED, "deleted/", "turn", "unended", "timings")
MOST_OTHER_KEYS = 64
BATCH_KEYS, BATCH_BYTES = 120, 1 << 20
"""etcd takes 128 operations in a transaction."""
READS_AT_ONCE = 8
MOST_READ_AGAIN = 64
"""More keys are cheaper to compare with the ledger than to read."""
_TO_THE_MINUTE = len("jobs/20270115-0800")


@dataclass(eq=False)
class _Transaction:
    expected: Mapping[str, int]
    values: Mapping[str, bytes | None]
    generation: int | None
    has_landed: asyncio.Future[bool]


class Mirror:
    """Each method is one attempt, and may raise LedgerUnavailable."""

    def __init__(
        self,
        ledger: Ledger,
        new_head: Callable[[], bytes],
        on_write: Callable[[str, Entry | None], None],
        on_void: Callable[[], None],
    ) -> None:
        """`on_write` hears of its own writes, in their order. `on_void` hears that another has written."""
        self.generation = 0
        """Rises whenever the copy is voided."""
        self.has_gone_back = False
        """Whether the head has been seen at an earlier revision."""
        self.unconfirmed_since = math.inf
        """Since when the ledger has been asked for the head in vain."""
        self._ledger, self._new_head, self._on_write, self._on_void = ledger, new_head, on_write, on_void
        self._head: Entry | None = None
        self._knows_head = False
        self._moments, self._confirmed_at = itertools.count(1), 0
        self._listed: dict[str, dict[str, Entry]] = {prefix: {} for prefix in LISTED}
        self._voided_at = 0
        self._listed_at = dict.fromkeys(LISTED, 0)
        self._known_at: dict[str, int] = {}
        """The moments as of which each listing is known, and each key that was read or written since."""
        self._listing = {prefix: asyncio.Lock() for prefix in LISTED}
        self._others: dict[str, Entry | None] = {}
        self._waiting: list[_Transaction] = []
        self._turn = asyncio.Lock()
        """Held for a transaction, and for any change of the copy. A listing takes it only at its end."""
        self._scope = Scope()
        self._sending: asyncio.Task[None] | None = None
        self._confirming: asyncio.Task[None] | None = None

    def close(self) -> None:
        self._scope.close()
        self._fail(self._waiting, LedgerUnavailable("this node no longer leads"))

    def doubt(self) -> None:
        """After an outage. A ledger that has gone back gives the head's revision to another value."""
        self._knows_head = False

    def holds(self, key: str) -> bool:
        """Whether a listed key was there when the copy was last current."""
        return key in self._listed[_prefix(key)]

    def moment(self) -> int:
        """A number for the present, which rises with every call, as no clock is sure to."""
        return next(self._moments)

    async def confirm(self, since: int) -> None:
        """Returns once the copy has every write that ended before that moment. All share each read."""
        while self._confirmed_at < since:
            if self._confirming is None or self._confirming.done():
                self._confirming = self._scope.spawn(self._confirm())
            await asyncio.wait([confirming := self._confirming])
            if confirming.cancelled():
                raise LedgerUnavailable("this node no longer leads")
            confirming.result()

    async def peek(self, key: str) -> Entry | None:
        """The entry as of the last confirmation, or later."""
        if _prefix(key) in LISTED:
            return (await self.peek_all([key])).get(key)
        if key not in self._others:
            async with self._turn:
                await self._know_head()
                self._remember(key, await self._ledger.read(key))
        return self._others[key]

    async def peek_all(self, keys: Collection[str]) -> dict[str, Entry]:
        """Those of these listed keys that exist."""
        if not all(map(self._is_known, keys)):
            if self._listed_at[prefix := _prefix(min(keys))] and len(keys) > MOST_READ_AGAIN:
                await self.listing(prefix)
            else:
                async with self._turn:
                    await self._know_head()
                    found = await read_all(
                        self._ledger, unknown := [*itertools.filterfalse(self._is_known, keys)]
                    )
                    for key in unknown:
                        self._remember(key, found.get(key))
                    if len(found) < len(unknown):
                        self._forget_deletions()
        return {key: entry for key in keys if (entry := self._listed[_prefix(key)].get(key))}

    async def listing(self, prefix: str) -> Mapping[str, Entry]:
        """As `peek`, for one of LISTED. It changes with later writes."""
        voided_at = self._voided_at
        async with self._listing[prefix]:
            if self._listed_at[prefix] <= voided_at:
                await self._list_again(prefix)
        return self._listed[prefix]

    async def audit(self) -> None:
        """Voids the copy if a key has changed without the head, as by damage or an earlier release."""
        for prefix in LISTED:
            before = dict(await self.listing(prefix))
            found = await self._ledger.revisions(prefix)
            async with self._turn:
                known = self._listed[prefix]
                untouched = (key for key in {*found, *known} if before.get(key) is known.get(key))
                if any(found.get(key, 0) != _revision(known.get(key)) for key in untouched):
                    self._make_void()

    async def commit(
        self, expected: Mapping[str, int], values: Mapping[str, bytes | None], generation: int | None = None
    ) -> bool:
        """As the ledger's. If it is cancelled before its batch is sent, nothing is written.

        With a `generation` it also fails if another has written any key since the copy was of that.
        """
        if self._scope.closed:
            raise LedgerUnavailable("this node no longer leads")
        own = _Transaction(expected, values, generation, asyncio.get_running_loop().create_future())
        self._waiting.append(own)
        if self._sending is None or self._sending.done():
            self._sending = self._scope.spawn(self._send_all())
        return await own.has_landed

    async def _confirm(self) -> None:
        self.unconfirmed_since = min(self.unconfirmed_since, now())
        began, known, had_head = self.moment(), self._head, self._knows_head
        if not had_head or await self._ledger.read(HEAD) != known:
            async with self._turn:  # The head may be that of a transaction in flight.
                if self._confirmed_at < began:
                    await self._read_head()
        self._note_current(began)

    def _note_current(self, asked_at: int) -> None:
        self._confirmed_at, self.unconfirmed_since = max(self._confirmed_at, asked_at), math.inf

    async def _know_head(self) -> None:
        if not self._knows_head:
            await self._read_head()

    async def _read_head(self) -> None:
        began = self.moment()
        if (head := await self._ledger.read(HEAD)) != self._head:
            self.has_gone_back |= _revision(head) <= _revision(self._head)
            self._head = head
            self._make_void()
        self._knows_head = True
        self._note_current(began)

    def _make_void(self) -> None:
        self.generation += 1
        self._voided_at, self._others = self.moment(), {}
        self._on_void()

    def _forget_deletions(self) -> None:
        """A job that is found missing may have been deleted since its page was read."""
        self._others = {key: entry for key, entry in self._others.items() if not key.startswith("deleted/")}

    def _is_known(self, key: str) -> bool:
        return max(self._known_at.get(key, 0), self._listed_at[_prefix(key)]) > self._voided_at

    async def _list_again(self, prefix: str) -> None:
        """After the first time, only what has changed is fetched."""
        async with self._turn:
            await self._know_head()
        known, began = self._listed[prefix], self.moment()
        if known and self._listed_at[prefix] and not self.has_gone_back:
            revisions = await self._ledger.revisions(prefix)
            changed = [key for key, revision in revisions.items() if revision != _revision(known.get(key))]
            changed += known.keys() - revisions.keys()
            found = await read_all(self._ledger, [key for key in changed if key in revisions])
        else:
            found = await self._ledger.scan(prefix)
            changed = list(found | known)
        async with self._turn:
            for key in changed:
                if self._known_at.get(key, 0) < began:  # Otherwise the listing's may be the older one.
                    _put(known, key, found.get(key))
            self._listed_at[prefix] = began
            self._forget_deletions()
            self._known_at = {
                key: at for key, at in self._known_at.items() if at > self._listed_at[_prefix(key)]
            }

    async def _send_all(self) -> None:
        while self._waiting:
            async with self._turn:
                batch: list[_Transaction] = []
                try:
                    await self._know_head()
                    if batch := self._next_batch():
                        await self._send(batch)
                except Exception as error:
                    self._knows_head = False
                    self._fail(batch or self._waiting, error)
                finally:
                    self._fail(batch, LedgerUnavailable("this node no longer leads; the write may yet land"))

    def _next_batch(self) -> list[_Transaction]:
        """Refuses those that the copy shows to be out of date, so that they cannot fail the others."""
        batch, later = list[_Transaction](), list[_Transaction]()
        written, keys, size = set[str](), 0, 0
        for each in self._waiting:
            if each.has_landed.done():
                continue
            own = {*each.expected, *each.values}
            own_size = sum(len(value or b"") for value in each.values.values())
            if batch and (written & own or keys + len(own) > BATCH_KEYS or size + own_size > BATCH_BYTES):
                later.append(each)
            elif each.generation not in (None, self.generation) or not all(
                self._may_be_at(*pair) for pair in each.expected.items()
            ):
                each.has_landed.set_result(False)
            else:
                batch.append(each)
                written.update(each.values)
                keys, size = keys + len(own), size + own_size
        self._waiting = later
        return batch

    def _may_be_at(self, key: str, revision: int) -> bool:
        if (prefix := _prefix(key)) in LISTED:
            return self._is_known(key) and revision in (PRESENT, _revision(self._listed[prefix].get(key)))
        return key not in self._others or revision == _revision(self._others[key])

    async def _send(self, batch: list[_Transaction]) -> None:
        began, head = self.moment(), self._new_head()
        expected, values = {HEAD: _revision(self._head)}, dict[str, bytes | None]({HEAD: head})
        for each in batch:
            expected |= each.expected
            values |= each.values
        if (revisions := await self._ledger.commit(expected, values)) is None:
            generation = self.generation
            await self._read_head()
            if self.generation == generation:
                self._make_void()
        for each in batch:
            if not each.has_landed.done():
                each.has_landed.set_result(revisions is not None)
        if revisions is not None:
            self._head = Entry(head, revisions[HEAD])
            self._note_current(began)
            entries = {
                key: None if value is None else Entry(value, revisions[key])
                for key, value in values.items()
                if key.startswith(MIRRORED)
            }
            for key, entry in entries.items():
                self._remember(key, entry)
            for key, entry in entries.items():
                self._on_write(key, entry)

    def _remember(self, key: str, entry: Entry | None) -> None:
        if (prefix := _prefix(key)) not in LISTED:
            self._others.pop(key, None)
            self._others[key] = entry
            if len(self._others) > MOST_OTHER_KEYS:
                del self._others[next(iter(self._others))]
        else:
            _put(self._listed[prefix], key, entry)
            if self._listed_at[prefix] <= self._voided_at:
                self._known_at[key] = self.moment()

    @staticmethod
    def _fail(transactions: list[_Transaction], error: Exception) -> None:
        while transactions:
            if not (has_landed := transactions.pop(0).has_landed).done():
                has_landed.set_exception(error)


async def read_all(ledger: Ledger, keys: Collection[str]) -> dict[str, Entry]:
    """The jobs of one minute take one scan, which is far cheaper than a read of each."""
    found: dict[str, Entry] = {}

    async def scan(minute: str, near: list[str]) -> None:
        if len(near) > READS_AT_ONCE:
            entries = await ledger.scan(minute)
            found.update((key, entries[key]) for key in near if key in entries)

    async def read(key: str) -> None:
        if entry := await ledger.read(key):
            found[key] = entry

    minutes = itertools.groupby(sorted(keys), lambda key: key[:_TO_THE_MINUTE])
    await few_at_a_time((scan(minute, list(near)) for minute, near in minutes), READS_AT_ONCE)
    await few_at_a_time(map(read, [key for key in keys if key not in found]), READS_AT_ONCE)
    return found


def _put(entries: dict[str, Entry], key: str, entry: Entry | None) -> None:
    if entry:
        entries[key] = entry
    else:
        entries.pop(key, None)


def _prefix(key: str) -> str:
    return key[: key.find("/") + 1]


def _revision(entry: Entry | None) -> int:
    return entry.revision if entry else 0
