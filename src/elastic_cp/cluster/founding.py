"""Decides whether a ledger host with an empty disk may help found the ledger, or must join the one there is.

Silence proves nothing, so the ledger is founded only when every ledger host says that it is blank. Each
empty disk gets a random mark. The first host collects the marks, and the list of them is the founding.
A host whose mark is in a founding has had the same disk since, so it has forgotten nothing.
"""

import asyncio
import secrets
from collections.abc import Sequence
from pathlib import Path

import msgspec

from elastic_cp.cluster import files, json_files
from elastic_cp.protocol.core.ports import Network, Refused, Request, Unreachable

FORMAT = 1
ASK_S = 5.0


class Standing(msgspec.Struct, frozen=True):
    """What a ledger host knows of the ledger's beginning. It is stored with etcd's data, and lost with it."""

    format: int
    mark: str
    founding: tuple[str, ...] = ()
    is_blank: bool = True
    """The host has neither founded nor joined a ledger."""


class AskStanding(Request[Standing], frozen=True):
    pass


def fresh(*, is_blank: bool) -> Standing:
    """With a mark that no founding names."""
    return Standing(FORMAT, secrets.token_hex(16), is_blank=is_blank)


def load(folder: Path) -> Standing:
    path = folder / "standing.json"
    if not path.exists():
        store(folder, fresh(is_blank=not has_log(folder)))
    return json_files.read(path, Standing, FORMAT, "is damaged, so delete it and start again")


def store(folder: Path, standing: Standing) -> None:
    files.make_folder(folder)
    files.write_durably(folder / "standing.json", json_files.encode(standing))


def has_log(folder: Path) -> bool:
    """Whether etcd will resume from the folder, which it decides in the same way."""
    return any(folder.glob("member/wal/*.wal"))


async def ask(network: Network, addresses: Sequence[str]) -> list[Standing | None]:
    """None for a host that does not answer."""

    async def ask_one(address: str) -> Standing | None:
        try:
            return await asyncio.wait_for(network.call(address, AskStanding()), ASK_S)
        except (Unreachable, Refused, TimeoutError):
            return None

    return await asyncio.gather(*map(ask_one, addresses))


def my_founding(mine: Standing, others: Sequence[Standing | None], *, is_first: bool) -> tuple[str, ...]:
    """The founding that this host is part of. Empty if there is none, or none yet."""
    known = [standing for standing in (mine, *others) if standing is not None]
    for standing in known:
        if mine.mark in standing.founding:
            return standing.founding
    if is_first and None not in others and all(standing.is_blank for standing in known):
        return tuple(standing.mark for standing in known)
    return ()
