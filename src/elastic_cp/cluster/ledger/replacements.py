"""Replacements of ledger hosts, as the ledger stores them."""

import zlib

import msgspec

from elastic_cp.protocol.core.ports import Entry


class Replacement(msgspec.Struct, frozen=True):
    """Of one ledger host by another, each as `host:port`."""

    old: str
    new: str


def encode(replacements: tuple[Replacement, ...]) -> bytes:
    text = msgspec.json.encode(replacements)
    return b"%08x%b" % (zlib.crc32(text), text)


def decode(entry: Entry | None) -> tuple[Replacement, ...]:
    """One member's damaged copy tells nothing."""
    if entry is None or entry.value[:8] != b"%08x" % zlib.crc32(entry.value[8:]):
        return ()
    return msgspec.json.decode(entry.value[8:], type=tuple[Replacement, ...])
