"""Replacements of ledger hosts, as the ledger stores them."""

import zlib

import msgspec

from elastic_cp.protocol.core.ports import Entry

BESIDE = "beside "


class Replacement(msgspec.Struct, frozen=True):
    """Of one ledger host by another, each as `host:port`.

    A host that still serves is replaced by two entries. The first has `BESIDE` before its name, and only
    adds the new host. Earlier releases know no such name, and so go by the second alone.
    """

    old: str
    new: str


def hosts_after(first: tuple[str, ...], replacements: tuple[Replacement, ...]) -> tuple[str, ...]:
    hosts = first
    for each in replacements:
        if each.old.startswith(BESIDE):
            hosts = (*hosts, each.new)
        elif each.old in hosts:
            hosts = tuple(each.new if host == each.old else host for host in hosts if host != each.new)
    return hosts


def unfinished(replacements: tuple[Replacement, ...]) -> Replacement | None:
    """The entry that is due once an added host has its vote. Another may have taken that host's place."""
    due = None
    for each in replacements:
        if each.old.startswith(BESIDE):
            due = Replacement(each.old.removeprefix(BESIDE), each.new)
        elif each == due:
            due = None
        elif due and each.old == due.new:
            due = Replacement(due.old, each.new)
    return due


def encode(replacements: tuple[Replacement, ...]) -> bytes:
    text = msgspec.json.encode(replacements)
    return b"%08x%b" % (zlib.crc32(text), text)


def decode(entry: Entry | None) -> tuple[Replacement, ...]:
    """One member's damaged copy tells nothing."""
    if entry is None or entry.value[:8] != b"%08x" % zlib.crc32(entry.value[8:]):
        return ()
    return msgspec.json.decode(entry.value[8:], type=tuple[Replacement, ...])
