"""The tokens that a gateway accepts. The ledger has only a hash of each secret."""

import hashlib
from typing import Literal, get_args

import msgspec

from elastic_cp.errors import InputError

Role = Literal["viewer", "analyst", "operator"]
ROLES: tuple[Role, ...] = get_args(Role)
"""Each may do all that those before it may."""
MOST_TOKENS = 2_000
RESTORED = "restored"
AWAITING_CONFIRMATION = (
    "the cluster was restored, which brings revoked tokens back, so no earlier token is served. With the "
    "cluster's keys, check `elastic-cp token list`, revoke any again, and run `elastic-cp token confirm`"
)


class Token(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    """It is the submitter of its holder's jobs."""
    role: Role
    private_labels: bool = False
    public: tuple[str, ...] = ()
    """The columns that name nobody, on the operator's word."""
    added_at: float
    digest: str
    era: str = ""
    """RESTORED until the operator has confirmed it after a restore, and then drawn anew."""

    @property
    def standing(self) -> str:
        return self.digest + self.era

    @property
    def sees_labels(self) -> bool:
        return self.private_labels or self.role == "operator"

    def has_role(self, role: Role) -> bool:
        return ROLES.index(self.role) >= ROLES.index(role)


def digest_of(secret: str) -> str:
    """A secret is 256 random bits, so it needs neither a salt nor a slow hash."""
    return hashlib.sha256(secret.encode(errors="replace")).hexdigest()


def with_token(new: Token, tokens: list[Token]) -> list[Token]:
    if any(each.name == new.name for each in tokens):
        raise InputError(f"there is a token named {new.name} already; revoke it first")
    if len(tokens) >= MOST_TOKENS:
        raise InputError(f"a cluster takes {MOST_TOKENS:,} tokens; revoke some first")
    return [*tokens, new]
