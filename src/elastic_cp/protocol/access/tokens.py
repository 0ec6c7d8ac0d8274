"""Adding and revoking the tokens of a gateway."""

import re
import secrets
from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.core.tokens import RESTORED, ROLES, Role, Token, digest_of, with_token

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
    if control.meant == "":
        raise InputError("a new token's secret is made from its ticket, so that must be a gateway's own")
    ticket = await control.once()
    secret = "ecp_" + digest_of(f"{control.meant or secrets.token_hex(32)} {ticket.id}")  # A repeat's too.
    token = Token(
        name=name,
        role=role,
        private_labels=private_labels,
        public=tuple(each.strip().lower() for each in public),
        added_at=control.wall_clock(),
        digest=digest_of(secret),
    )
    await control.ledger_registry.change_tokens(partial(with_token, token), ticket)
    return secret


async def confirm(control: Control) -> None:
    era = secrets.token_hex(6)
    await control.ledger_registry.change_tokens(
        lambda tokens: [replace(each, era=era) if each.era == RESTORED else each for each in tokens],
        await control.once(),
    )


async def digest_named(control: Control, name: str) -> str:
    return next((each.digest for each in await control.ledger_registry.tokens() if each.name == name), "")


async def revoke(control: Control, name: str) -> None:
    digest = await digest_named(control, name) if control.meant is None else control.meant

    def change(tokens: list[Token]) -> list[Token]:
        if not any((each.name, each.digest) == (name, digest) for each in tokens):
            raise InputError(f"there is no token named {name}" + " any more" * bool(digest))
        return [each for each in tokens if each.digest != digest]

    await control.ledger_registry.change_tokens(change, await control.once())
