"""What the ledger records of having gone back, and of the operator's consent to that."""

import msgspec
from msgspec.structs import replace

REMEMBERED_CONSENTS, REMEMBERED_TERMS = 64, 32


class Sight(msgspec.Struct, frozen=True, array_like=True):
    """The lease, as it once stood. Revisions and terms can be reached again, but an incarnation cannot."""

    revision: int = 0
    term: int = 0
    incarnation: str = ""

    def follows(self, earlier: "Sight") -> bool:
        """False if `earlier` cannot be of its past."""
        is_other = self.term == earlier.term and self.incarnation != earlier.incarnation
        return (
            self.revision >= earlier.revision
            and self.term >= earlier.term
            and not (earlier.term and is_other)
        )


class Accepted(msgspec.Struct, frozen=True):
    """The ledger as it stood at a consent."""

    versions: dict[str, int]
    """By the dataset's id."""
    kept: str
    """The token of `keep-files`."""
    tokens: tuple[str, ...] = ()
    """The `standing` of each of the gateway's."""


class Rollback(msgspec.Struct, frozen=True):
    """The consent may come before any node has noticed the loss, so each consent has a random token."""

    lost: str = ""
    """What the ledger was seen to lack. While this is set, no job runs and no file is deleted."""
    consents: tuple[str, ...] = ()
    state: Accepted | None = None
    """At the latest of them."""
    replaced: dict[int, Sight] = {}
    """For the latest terms, the lease that each has replaced."""

    def lacks(self, seen: Sight) -> bool:
        """Whether the term that came after it began from a lease that knew nothing of it."""
        return any(
            own.term <= seen.term < term and not own.follows(seen) for term, own in self.replaced.items()
        )

    def with_term(self, term: int, replaced: Sight) -> "Rollback":
        return replace(
            self, replaced=dict(sorted((self.replaced | {term: replaced}).items())[-REMEMBERED_TERMS:])
        )

    @property
    def reason(self) -> str:
        return (
            f"the ledger has gone back, and lacks {self.lost}; put back the ledger's newest disk, or give up"
            " what was lost with `elastic-cp cluster resume --lose-history`"
        )

    def noticed(self, lost: str, before: "Rollback") -> "Rollback":
        """`before` is this record as it was while the ledger was whole."""
        if self.lost or not set(self.consents) <= set(before.consents):
            return self
        return replace(self, lost=lost, state=None)

    def accepted(self, token: str, state: Accepted | None = None) -> "Rollback":
        if token in self.consents:
            return self
        return replace(self, lost="", consents=(*self.consents, token)[-REMEMBERED_CONSENTS:], state=state)
