"""Adding and revoking the tokens of a gateway."""

import re
import secrets
from collections.abc import Sequence
from functools import partial

from elastic_cp.errors import InputError
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.core.tokens import ROLES, Role, Token, digest_of, with_token

_NAME = re.compile(r"\w[\w.@+-]{0,99}")
_MOST_PUBLIC_LETTERS = 1_000


async def add(control: Control, name: str, role: Role, private_labels: bool, public: Sequence[str]) -> str:
    """Returns the secret."""
    if not _NAME.fullmatch(name):
        raise InputError(f"a token's name has up to 100 letters, digits and _.@+-, unlike {name!r}")
    if role not in ROLES:
        raise InputError(f"--role takes one of {', '.join(ROLES)}, not {role!r}")
    if len(",".join(public)) > _MOST_PUBLIC_LETTERS:
        raise InputError(f"--public takes up to {_MOST_PUBLIC_LETTERS:,} letters")
    secret = f"ecp_{secrets.token_hex(32)}"
    token = Token(
        name=name,
        role=role,
        private_labels=private_labels,
        public=tuple(each.strip().lower() for each in public),
        added_at=control.wall_clock(),
        digest=digest_of(secret),
    )
    await control.ledger_registry.change_tokens(partial(with_token, token))
    return secret


async def revoke(control: Control, name: str) -> None:
    if not (named := [each for each in await control.ledger_registry.tokens() if each.name == name]):
        raise InputError(f"there is no token named {name}")
    await control.ledger_registry.change_tokens(lambda tokens: [each for each in tokens if each not in named])
