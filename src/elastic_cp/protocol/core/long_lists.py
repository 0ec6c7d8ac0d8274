"""Keeps the long lists of `--leave-out`, `--unknown` and erasures out of a job's record in the ledger.

A record is written about a hundred times, and etcd keeps its last 5,000 writes in memory. So these lists are
written once, before the record, which has only their numbers. They are erased after the record is.

An entry holds up all others while it crosses the links between the ledger's hosts. So a list that would make
the job's entry of lists large is written before it, in pieces, and that entry has only its name.
"""

import base64
from collections.abc import Mapping

import xxhash
from msgspec.structs import replace

from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.tensor.source import InputOptions

LONG_BYTES = 4096
PIECE_BYTES = 16_000
"""At 1 Mbit/s it is committed before its writer would ask a second member, which sends it once more."""


def of(record: JobRecord) -> list[str]:
    return [each for each in _all_of(record) if len(each) >= LONG_BYTES]


def as_stored(lists: list[str]) -> tuple[list[str], dict[str, str]]:
    """The lists or their names, and by key the pieces of the named ones."""
    stored, pieces, room = [], dict[str, str](), PIECE_BYTES
    for listed in lists:
        if len(listed) <= room:
            room -= len(listed)
            stored.append(listed)
        else:
            stored.append(name := _name_of(listed))
            starts = range(0, len(listed), PIECE_BYTES)
            pieces |= {
                key: listed[at : at + PIECE_BYTES] for key, at in zip(_keys(name), starts, strict=True)
            }
    return stored, pieces


def keys_of_pieces(stored: list[str]) -> list[str]:
    return [key for each in stored if each.startswith("#") for key in _keys(each)]


def joined(stored: list[str], pieces: Mapping[str, str]) -> list[str] | None:
    """None if a piece has been erased, or is damaged."""
    named = (each for each in stored if each.startswith("#"))
    whole = {name: "".join(pieces.get(key, "") for key in _keys(name)) for name in named}
    is_sound = all(_name_of(listed) == name for name, listed in whole.items())
    return [whole.get(each, each) for each in stored] if is_sound else None


def extended(stored: list[str] | None, more: list[str]) -> list[str]:
    """With those that the job has since had from a dataset. Erased ones stay so."""
    new = [each for each in more if each not in (stored or ())]
    return new if stored is None else [*stored, *new] if stored and new else stored


def _name_of(listed: str) -> str:
    return f"#{xxhash.xxh3_128_hexdigest(listed.encode())}-{-(-len(listed) // PIECE_BYTES)}"


def _keys(name: str) -> list[str]:
    digest, _, count = name[1:].partition("-")
    return [f"{digest}/{number}" for number in range(int(count))]


def are_behind(lists: list[str], stored: JobRecord) -> bool:
    return any(each.startswith("#") and int(each[1:]) >= len(lists) for each in _all_of(stored))


def _all_of(record: JobRecord) -> list[str]:
    if record.spec is None:
        return []
    packed: list[str | None] = []
    for options in filter(None, [record.spec.options, record.said]):
        packed += (listed for _, listed in options.leave_out)
        packed += [options.unknown.packed] if options.unknown else []
        packed.append(options.unlisted)
    packed += (_as_text(digests) for _, digests in (record.spec.change.erases if record.spec.change else ()))
    return [each for each in dict.fromkeys(packed) if each]


def taken_out(record: JobRecord, lists: list[str]) -> JobRecord:
    return _exchanged(record, {listed: number for number, listed in _by_number(lists).items()})


def put_back(record: JobRecord, lists: list[str]) -> JobRecord:
    """Without them, the job has been deleted since the record was read."""
    return _exchanged(record, _by_number(lists)) if lists else record.erased()


def _by_number(lists: list[str]) -> dict[str, str]:
    """A list is in base 64, which has no `#`."""
    return {f"#{number}": listed for number, listed in enumerate(lists)}


def _as_text(digests: bytes) -> str:
    """A list's number is shorter than any digest."""
    is_a_number = len(digests) < 8 and digests.startswith(b"#")
    return (digests if is_a_number else base64.b64encode(digests)).decode()


def _as_bytes(text: str) -> bytes:
    return text.encode() if text.startswith("#") else base64.b64decode(text)


def _exchanged(record: JobRecord, texts: Mapping[str, str]) -> JobRecord:
    if (spec := record.spec) is None:
        return record

    def within(options: InputOptions) -> InputOptions:
        leave_out = tuple((mode, texts.get(listed, listed)) for mode, listed in options.leave_out)
        if (unknown := options.unknown) and unknown.packed:
            unknown = replace(unknown, packed=texts.get(unknown.packed, unknown.packed))
        return replace(
            options,
            leave_out=leave_out,
            unknown=unknown,
            unlisted=texts.get(options.unlisted, options.unlisted),
        )

    if (change := spec.change) and change.erases:
        written = ((name, _as_text(digests)) for name, digests in change.erases)
        erases = tuple((name, _as_bytes(texts.get(text, text))) for name, text in written)
        spec = replace(spec, change=replace(change, erases=erases))
    said = record.said and within(record.said)
    return replace(record, spec=replace(spec, options=within(spec.options)), said=said)
