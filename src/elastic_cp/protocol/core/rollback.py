"""What the ledger records of having gone back, and of the operator's consent to that."""

import msgspec

REMEMBERED_CONSENTS = 64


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
        return Rollback(lost, self.consents)

    def accepted(self, token: str, state: Accepted | None = None) -> "Rollback":
        if token in self.consents:
            return self
        return Rollback("", (*self.consents, token)[-REMEMBERED_CONSENTS:], state)
