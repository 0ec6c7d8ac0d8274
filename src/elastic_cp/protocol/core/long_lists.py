"""Keeps the long lists of `--leave-out` and `--unknown` out of a job's record in the ledger.

A record is written about a hundred times, and etcd keeps its last 5,000 writes in memory. So these lists are
written once, before the record, which has only their numbers. They are erased after the record is.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.tensor.source import InputOptions

LONG_BYTES = 4096


def of(record: JobRecord) -> list[str]:
    return [each for each in _all_of(record) if len(each) >= LONG_BYTES]


def extended(lists: list[str] | None, record: JobRecord) -> list[str]:
    """With those that the job has since had from a dataset. Erased ones stay so."""
    new = [each for each in of(record) if each not in (lists or ())]
    return new if lists is None else [*lists, *new] if lists and new else lists


def are_behind(lists: list[str], stored: JobRecord) -> bool:
    return any(each.startswith("#") and int(each[1:]) >= len(lists) for each in _all_of(stored))


def _all_of(record: JobRecord) -> list[str]:
    if record.spec is None:
        return []
    packed: list[str | None] = []
    for options in filter(None, [record.spec.options, record.said]):
        packed += (listed for _, listed in options.leave_out)
        packed += [options.unknown.packed] if options.unknown else []
    return [each for each in dict.fromkeys(packed) if each]


def taken_out(record: JobRecord, lists: list[str]) -> JobRecord:
    return _exchanged(record, {listed: number for number, listed in _by_number(lists).items()})


def put_back(record: JobRecord, lists: list[str]) -> JobRecord:
    """Without them, the job has been deleted since the record was read."""
    return _exchanged(record, _by_number(lists)) if lists else record.erased()


def _by_number(lists: list[str]) -> dict[str, str]:
    """A list is in base 64, which has no `#`."""
    return {f"#{number}": listed for number, listed in enumerate(lists)}


def _exchanged(record: JobRecord, texts: Mapping[str, str]) -> JobRecord:
    if (spec := record.spec) is None:
        return record

    def within(options: InputOptions) -> InputOptions:
        leave_out = tuple((mode, texts.get(listed, listed)) for mode, listed in options.leave_out)
        if (unknown := options.unknown) and unknown.packed:
            unknown = replace(unknown, packed=texts.get(unknown.packed, unknown.packed))
        return replace(options, leave_out=leave_out, unknown=unknown)

    said = record.said and within(record.said)
    return replace(record, spec=replace(spec, options=within(spec.options)), said=said)
