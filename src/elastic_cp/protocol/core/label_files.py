"""The files that hold a job's or a dataset's labels, since the ledger's log keeps all that was ever written.

Rules:
- A record in the ledger is *bare*: each list of labels, or of their hashes, is replaced by `FILED`, and the
  record names the file that has them. Whoever needs the lists reads that file, and has the *whole* record.
- A message that may quote the input is a *quote*. It lies in a file too, and its event has only a summary.
- A file is durable before a record names it, and never changes. It has random bytes, so that no guessed label
  can be tried against its checksum.
- A record without lists or quotes has no such file.
"""

import re
import secrets
from collections.abc import Mapping
from typing import Generic, TypeVar

import msgspec
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.backup_folders import REMOVES_ROWS
from elastic_cp.protocol.core.records import JobRecord, Spec
from elastic_cp.tensor.input.unknown.declared import Unknown
from elastic_cp.tensor.source import Filter, InputOptions

T = TypeVar("T")

FILED = "filed"
"""It is no base 64, so bare options fail wherever they are applied, and never pass for an empty list."""
LISTS, QUOTES = "lists", "quotes"
"""In the names of a job's folders."""
ORIGIN_NOTE = "warm_start"
"""Among a job's notes. It has the earlier result's unobserved labels, and digests of its lists."""
_PLACE = re.compile(r"(?:/|\w+://)\S+?(?:, (?:line|row) \d+(?:,\d{3})*)?(?=[:,] )")


class Lists(msgspec.Struct, frozen=True):
    """The fields of `InputOptions` that may name a rider."""

    where: tuple[Filter, ...] = ()
    leave_out: tuple[tuple[str, str], ...] = ()
    unknown: Unknown | None = None
    unlisted: str = ""

    @staticmethod
    def of(options: InputOptions) -> "Lists":
        return Lists(*(getattr(options, field) for field in Lists.__struct_fields__))

    def put_in(self, options: InputOptions) -> InputOptions:
        return replace(options, **msgspec.structs.asdict(self))


class JobLists(msgspec.Struct, frozen=True):
    """All that a job's bare record lacks, but for its quotes."""

    options: Lists = Lists()
    said: Lists = Lists()
    dataset: Lists = Lists()
    """Those of the version that it fits, which its result records."""
    erases: tuple[tuple[str, bytes], ...] = ()
    salt: bytes = b""
    """These two of an erasure. The salt must not outlast the dataset, whose receipts do."""
    origin: str | None = None

    @staticmethod
    def of(spec: Spec, said: InputOptions | None = None, dataset: InputOptions | None = None) -> "JobLists":
        erases = spec.change.erases if spec.change else ()
        return JobLists(
            Lists.of(spec.options),
            Lists.of(said or spec.options),
            replace(Lists.of(dataset), unknown=None, unlisted="") if dataset else Lists(),
            erases if any(digests for _, digests in erases) else (),
            spec.change.salt if spec.change else b"",
            spec.notes.get(ORIGIN_NOTE),
        )

    def __bool__(self) -> bool:
        return self != JobLists()

    def put_in(self, record: JobRecord) -> JobRecord:
        if (spec := record.spec) is None:
            return record
        spec = replace(spec, options=self.options.put_in(spec.options))
        if self.origin:
            spec = replace(spec, notes=spec.notes | {ORIGIN_NOTE: self.origin})
        if spec.change and (self.erases or self.salt):
            spec = replace(
                spec, change=replace(spec.change, erases=self.erases or spec.change.erases, salt=self.salt)
            )
        if (layout := record.layout) and (read := layout.dataset):
            layout = replace(layout, dataset=replace(read, options=self.dataset.put_in(read.options)))
        return replace(record, spec=spec, said=record.said and self.said.put_in(record.said), layout=layout)


class _Salted(msgspec.Struct, Generic[T], frozen=True):
    salt: bytes
    content: T


def pack(content: Lists | JobLists | list[str]) -> Array:
    return stored_format.pack(_Salted(secrets.token_bytes(16), content))


def unpack(data: Array, kind: type[T]) -> T:
    return stored_format.unpack(data, _Salted[kind]).content  # type: ignore[valid-type]


def folder_name(kind: str, spec: Spec) -> str:
    """A new one within the job's. An erasure's may take the room that the nodes hold back for it."""
    return f"{kind}-{secrets.token_hex(4)}{REMOVES_ROWS if spec.change and not spec.inputs else ''}"


def bare(options: InputOptions) -> InputOptions:
    """The columns of each list stay, so that it is known what the file has."""
    unknown = options.unknown
    return Lists(
        tuple(replace(own, listed=FILED, labels=()) for own in options.where),
        tuple((mode, FILED) for mode, _ in options.leave_out),
        unknown and replace(unknown, packed=FILED, pruned="") if unknown and unknown.packed else unknown,
        options.unlisted and FILED,
    ).put_in(options)


def bare_spec(spec: Spec) -> Spec:
    if change := spec.change:
        change = replace(change, erases=tuple((name, b"") for name, _ in change.erases), salt=b"")
    notes = {name: FILED if name == ORIGIN_NOTE else note for name, note in spec.notes.items()}
    return replace(spec, options=bare(spec.options), change=change, notes=notes)


def bare_job(record: JobRecord) -> JobRecord:
    if (layout := record.layout) and (read := layout.dataset):
        layout = replace(layout, dataset=replace(read, options=bare(read.options)))
    spec, said = record.spec and bare_spec(record.spec), record.said and bare(record.said)
    return replace(record, spec=spec, said=said, layout=layout)


def has_labels(options: InputOptions) -> bool:
    return bare(options) != options


def lacks_labels(options: InputOptions) -> bool:
    """Whether they are bare, and have lists."""
    return Lists.of(options) != Lists() and not has_labels(options)


def summary_of_refusal(message: str) -> str:
    """Names only the file and the line, if the message begins with them."""
    return (
        f"the input was refused at {found[0]}"
        if (found := _PLACE.match(message))
        else "the input was refused"
    )


def with_quotes(record: JobRecord, files: Mapping[str, list[str]]) -> JobRecord:
    """`files` are by folder. An event whose file is not among them says so."""
    events, reason, prefix = [], record.reason, f"{record.state}: "
    for event in record.events:
        if event.quote:
            (path, index), is_reason = event.quote, event.text == f"{prefix}{record.reason}"
            why = "is on no running node" if path else "found no disk with room"
            text = files[path][index] if path in files else f"{event.text}; the whole message {why}"
            event, reason = replace(event, text=text), text.removeprefix(prefix) if is_reason else reason
        events.append(event)
    return replace(record, events=tuple(events), reason=reason)
