"""The rows that a node was ordered to read, a few batches at a time, with the stretches that they are."""

from collections.abc import Callable, Iterator, Sequence

from msgspec.structs import replace

from elastic_cp.protocol.core.watchdog import OnStep
from elastic_cp.protocol.load.messages import ReadOrder
from elastic_cp.tensor.days.counts import DayCounts
from elastic_cp.tensor.input import small_files
from elastic_cp.tensor.input.batch_reader import Joined
from elastic_cp.tensor.repeats.superseded import Superseded
from elastic_cp.tensor.scatter.placed import Placed, of_piece, of_run
from elastic_cp.tensor.scatter.receipts import Stretch, Unsent
from elastic_cp.tensor.source import Batch


class Bundle:
    def __init__(
        self,
        orders: Sequence[ReadOrder],
        read: Callable[[ReadOrder], Iterator[Batch]],
        read_joined: Callable[[Sequence[ReadOrder]], Joined | None],
        superseded: Superseded,
        *,
        sends_keys: bool,
    ) -> None:
        self.rows, self._is_full = 0, False
        self._all_rows = sum(order.source.file.rows // order.source.file.pieces for order in orders)
        self._unread = [
            (order, of_piece(read(order), order.number, order.piece)) for order in reversed(orders)
        ]
        self._read_joined, self._superseded, self._sends_keys = read_joined, superseded, sends_keys
        runs = small_files.runs(
            orders, lambda own: None if own.start or own.source.is_counted else own.source.file
        )
        self._runs = {run[0].number: run for run in runs if len(run) > 1}
        self._ahead: Placed | None = None
        self._reached, self._unsent = 0, Unsent()
        """In the piece that is being read."""

    @property
    def is_read(self) -> bool:
        return not self._unread

    @property
    def rows_left(self) -> int:
        """Roughly."""
        return self._all_rows - self.rows

    def take(self, rows: int, stretches: dict[int, Stretch], on_step: OnStep) -> Iterator[Placed]:
        """Notes in `stretches`, by piece, which rows these are. A few more may complete a piece."""
        enough, self._is_full = self.rows + rows, False
        while self._unread:
            order, batches = self._unread[-1]
            had = max(order.start, self._reached)
            start = stretches[order.number].start if order.number in stretches else had
            on_step(order.source.name)
            if not self._reached and (self._is_full or self.rows >= enough):
                break
            if (run := self._runs.pop(order.number, None)) and (joined := self._read_joined(run)):
                yield self._take_run(run, joined, stretches)
                continue
            placed, self._ahead = self._ahead or next(batches, None), None
            if placed is None:
                if order.source.is_counted:
                    self._unsent = replace(self._unsent, seen=replace(self._unsent.seen, counts=DayCounts()))
                stretches[order.number] = Stretch(order.number, start, self._reached, self._unsent)
                self._unread.pop()
                self._reached, self._unsent = 0, Unsent()
                continue
            # Only now, so that a piece's end needs no chunk of its own.
            if self._is_full or self.rows >= enough + rows // 4:
                self._ahead = placed
                break
            is_new = had == self._reached
            self._reached += placed.batch.rows_read
            placed, unsent = self._counting(placed)
            self._unsent += unsent
            if had < self._reached:
                yield placed if is_new else placed.only(placed.rows() >= had)
                stretches[order.number] = Stretch(order.number, start, self._reached)
                self.rows += self._reached - had
            del placed

    def keep_within(self, room: int, held: int) -> None:
        """Ends a `take` whose rows have turned out to need more bytes than it was meant to hold."""
        self._is_full = held >= room + room // 4

    def _take_run(self, run: Sequence[ReadOrder], joined: Joined, stretches: dict[int, Stretch]) -> Placed:
        numbers = [order.number for order in run]
        placed, unsent = self._counting(of_run(joined, numbers))
        for number, lines in zip(numbers, joined.lines, strict=True):
            stretches[number] = Stretch(number, 0, lines, Unsent())
        stretches[numbers[0]] = replace(stretches[numbers[0]], unsent=unsent)
        del self._unread[-len(run) :]
        self.rows += joined.batch.rows_read
        return placed

    def _counting(self, read: Placed) -> tuple[Placed, Unsent]:
        batch = (placed := self._superseded.removed_from(read)).batch
        sent = len(batch.keys[0] if self._sends_keys else batch.values)
        seen, incomplete = batch.seen, batch.incomplete
        stored = len(incomplete.at) if incomplete and incomplete.stored and not self._sends_keys else 0
        if self._sends_keys and incomplete and not incomplete.stored:
            seen = seen.without(incomplete.voids)  # The blocks count those that nothing supersedes.
        return placed, Unsent(batch.rows_read - sent, read.batch.rows_read - batch.rows_read, seen, stored)
