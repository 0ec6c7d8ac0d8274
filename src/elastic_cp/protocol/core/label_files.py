"""The files that hold a job's or a dataset's labels, since the ledger's log keeps all that was ever written.

Rules:
- A record in the ledger is *bare*: each list of labels, or of their hashes, is replaced by `FILED`, and the
  record names the file that has them. Whoever needs the lists reads that file, and has the *whole* record.
- A path may have a label too. The ledger has it as `bare_paths.py` makes it, and the job's lists whole.
- A message that may quote the input is a *quote*. It lies in a file too, and its event has only a summary.
- A file is durable before a record names it, and never changes. It has random bytes, so that no guessed label
  can be tried against its checksum.
- A record without lists, quotes or such paths has no such file.
"""

import re
import secrets
from collections.abc import Mapping, Sequence
from typing import Generic, TypeVar

import msgspec
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.protocol.core import bare_paths, stored_format
from elastic_cp.protocol.core.backup_folders import REMOVES_ROWS
from elastic_cp.protocol.core.bare_paths import Known
from elastic_cp.protocol.core.records import Inputs, JobRecord, Source, Spec, Upload
from elastic_cp.tensor.input.lookups import Lookup
from elastic_cp.tensor.input.unknown.declared import Unknown
from elastic_cp.tensor.source import Filter, InputFile, InputOptions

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
    lookup: tuple[Lookup, ...] = ()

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
    patterns: tuple[str, ...] = ()
    moved: tuple[tuple[str, str], ...] = ()
    uploads: tuple[InputFile, ...] = ()
    listed: Inputs | None = None
    """Each of these four only if its paths are not bare."""
    add: Spec | None = None
    """The whole of a refresh's."""

    @staticmethod
    def of(
        spec: Spec,
        said: InputOptions | None = None,
        dataset: InputOptions | None = None,
        uploads: Sequence[InputFile] = (),
    ) -> "JobLists":
        erases, moved = (spec.change.erases, spec.change.moved) if spec.change else ((), ())
        known = spec.known_folders
        return JobLists(
            Lists.of(spec.options),
            Lists.of(said or spec.options),
            replace(Lists.of(dataset), unknown=None, unlisted="") if dataset else Lists(),
            erases if any(digests for _, digests in erases) else (),
            spec.change.salt if spec.change else b"",
            spec.notes.get(ORIGIN_NOTE),
            spec.inputs if _bare_paths(spec.inputs, known) != spec.inputs else (),
            moved if any(_bare_paths(pair, known) != pair for pair in moved) else (),
            tuple(uploads) if any(bare_paths.bare(own.path, known) != own.path for own in uploads) else (),
            add=spec.add,
        )

    def __bool__(self) -> bool:
        return self != JobLists()

    def put_in(self, record: JobRecord) -> JobRecord:
        if (spec := record.spec) is None:
            return record
        spec = replace(spec, options=self.options.put_in(spec.options), inputs=self.patterns or spec.inputs)
        spec = replace(spec, add=self.add or spec.add)
        if spec.change and self.moved:
            spec = replace(spec, change=replace(spec.change, moved=self.moved))
        if self.uploads and record.uploads:
            files = zip(record.uploads, self.uploads, strict=True)
            record = replace(record, uploads=tuple(replace(own, file=file) for own, file in files))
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
        tuple(replace(own, packed=FILED) for own in options.lookup),
    ).put_in(options)


def bare_spec(spec: Spec) -> Spec:
    known = spec.known_folders
    if change := spec.change:
        erases = tuple((name, b"") for name, _ in change.erases)
        moved = tuple(_bare_paths(pair, known) for pair in change.moved)
        change = replace(change, erases=erases, salt=b"", moved=moved)
    if spec.add:
        spec = replace(spec, add=bare_spec(spec.add))
    notes = {name: FILED if name == ORIGIN_NOTE else note for name, note in spec.notes.items()}
    return replace(
        spec, inputs=_bare_paths(spec.inputs, known), options=bare(spec.options), change=change, notes=notes
    )


def _bare_paths(paths: tuple[str, ...], known: Known) -> tuple[str, ...]:
    return tuple(bare_paths.bare(path, known) for path in paths)


def _bare_upload(upload: Upload, known: Known) -> Upload:
    return replace(upload, file=bare_paths.bare_file(upload.file, known))


def bare_inputs(inputs: Inputs, known: Known) -> Inputs:
    """The same object if its paths are bare. Otherwise it tells only which machines hold the files."""

    def bare_source(own: Source) -> Source:
        upload = own.upload and _bare_upload(own.upload, known)
        return replace(own, file=bare_paths.bare_file(own.file, known), upload=upload)

    plan = inputs.recognized
    paths = [own.file.path for own in inputs.sources]
    if plan:
        paths += [*plan.paths.values(), *(path for pair in plan.moves for path in pair)]
        paths += (file.path for file, _ in plan.compressed.values())
    if all(bare_paths.bare(path, known) == path for path in paths):
        return inputs
    return replace(inputs, sources=tuple(map(bare_source, inputs.sources)), recognized=None, is_bare=True)


def with_bare_paths(record: JobRecord, before: JobRecord | None = None) -> JobRecord:
    """For every write. The paths of its uploads, and those in its messages. `before` had only bare ones."""
    known, uploads = record.known_folders, record.uploads
    if not (before and uploads is before.uploads):
        uploads = tuple(_bare_upload(own, known) for own in uploads)
    events = (
        replace(own, text=bare_paths.bare_text(own.text, known)) if "/" in own.text else own
        for own in record.events
    )
    reason = record.reason and bare_paths.bare_text(record.reason, known)
    return replace(record, uploads=uploads, reason=reason, events=tuple(events))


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
