"""Whose job starts next, and how many jobs of one submitter a node takes. See journal/fair-shares.md.

Submitters take turns: when a job starts or ends, its submitter's later jobs go to the back of the line, as
if they had just been submitted. That keeps their order, and happens at most twice for each job before them.
Jobs with priority come first, but pass any one job only a few times.
"""

import itertools
import math
from collections.abc import Iterable
from dataclasses import dataclass

from elastic_cp.protocol.core.ports import Party

PLACES_A_NODE = 6
"""For small jobs of about one size. One submitter gets half of them at most."""
SHARE_BESIDE_PRIORITY = 1 / 6
"""Of a node's time, for the other jobs, once one with priority has run for some seconds."""
MOST_PASSES = 3
FAR_SMALLER = 4
FIXED_ROWS = 100_000
"""What a job costs whatever its size, as so many rows."""


@dataclass
class Ticket:
    """A job's place in the line. Only the leader knows it, so a new one begins in the order of submission."""

    party: Party
    arrival: tuple[int, int]
    """The ledger's latest turn, and a number for what has happened at the leader since."""
    sent_back: tuple[int, int] = (0, 0)
    passes: int = 0
    """Jobs with priority that have started since it came or was sent back."""
    has_started: bool = False

    @property
    def is_urgent(self) -> bool:
        return self.party.priority or self.passes >= MOST_PASSES

    @property
    def order(self) -> tuple[bool, tuple[int, int], tuple[int, int]]:
        return not self.is_urgent, max(self.arrival, self.sent_back), self.arrival

    def follows(self, other: "Ticket") -> bool:
        return self.party == other.party and self.arrival > other.arrival


class Turns:
    def __init__(self) -> None:
        self._last_turn, self._moments = 0, itertools.count(1)

    def now(self) -> tuple[int, int]:
        """After every job that the leader knows of, and before the next."""
        return self._last_turn, next(self._moments)

    def enter(self, ticket: Ticket, line: list[Ticket]) -> None:
        """A job that comes late, from an upload or a stall, goes between its submitter's other jobs."""
        self._last_turn = max(self._last_turn, ticket.arrival[0])
        ticket.sent_back = max((each.sent_back for each in line if ticket.follows(each)), default=(0, 0))
        ticket.passes = max((each.passes for each in line if each.follows(ticket)), default=0)

    def start(self, ticket: Ticket, line: list[Ticket]) -> None:
        if ticket.has_started:
            return
        ticket.has_started = True
        for each in line:
            each.passes += ticket.party.priority
        self.send_back_after(ticket, line)

    def send_back_after(self, ticket: Ticket, line: Iterable[Ticket]) -> None:
        now = self.now()
        for each in line:
            if each.follows(ticket) and not each.has_started:
                each.sent_back, each.passes = now, 0


def is_smaller(rows: float, others: float, times: float = FAR_SMALLER) -> bool:
    """By so many times. A job of unknown size may be as small as any."""
    return times * (rows + FIXED_ROWS) <= others + FIXED_ROWS < math.inf


def are_alike(rows: float, others: float) -> bool:
    """Only such jobs wait for each other's places, so neither kind can keep the other out."""
    return not is_smaller(*sorted((rows, others)))


def has_place(own: int, taken: int) -> bool:
    """A submitter may have another of a node's places while more are free than they have."""
    return own < PLACES_A_NODE - taken
