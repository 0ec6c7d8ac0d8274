"""Tickets, by which the ledger lets a call take effect once, however late or often it arrives.

Rules:
- The write that decides a call spends its ticket, in the same transaction. A spent ticket writes no more.
- A client numbers its attempts. Once one has made a job, or has been refused, earlier ones write no more.
- The ledger has PAGES pages, each with the stubs of its latest STUBS_A_PAGE tickets. A ticket says how many
  stubs its page had ever had, and is void once its own could have been dropped. So no clock is needed.

See journal/tickets.md.
"""

import msgspec

from elastic_cp.errors import InputError

PAGES, STUBS_A_PAGE = 1024, 64
OUT_OF_DATE = "the call's ticket is out of date, so see whether the call has taken effect, and else repeat it"


class Ticket(msgspec.Struct, frozen=True, kw_only=True):
    id: str
    page: int
    issued: int
    """Its page's `count` at that time."""
    attempt: int = 0
    holder: str = ""
    """The `standing` of the token that makes the call, which must still be valid. Empty with the keys."""
    spends: bool = True
    """Not for a write that only prepares the deciding one, or whose repeat does nothing anyway."""


class Stub(msgspec.Struct, frozen=True, array_like=True):
    attempt: int = 0
    """The first that may write."""
    job: str = ""
    """The latest that was made for the ticket."""
    is_spent: bool = False


class Page(msgspec.Struct, frozen=True):
    count: int = 0
    stubs: dict[str, Stub] = {}
    """By the ticket's id, oldest first."""

    def stub(self, ticket: Ticket) -> Stub:
        if not 0 <= self.count - ticket.issued <= STUBS_A_PAGE:
            raise InputError(OUT_OF_DATE)
        return self.stubs.get(ticket.id, Stub())

    def require_open(self, ticket: Ticket) -> None:
        if (stub := self.stub(ticket)).is_spent or stub.attempt > ticket.attempt:
            raise InputError("this call has been answered before; repeat it as a new one")

    def with_stub(self, ticket: Ticket, stub: Stub) -> "Page":
        stubs = self.stubs | {ticket.id: stub}
        return Page(self.count + len(stubs) - len(self.stubs), dict([*stubs.items()][-STUBS_A_PAGE:]))


def key_of(page: int) -> str:
    return f"tickets/{page % PAGES}"
