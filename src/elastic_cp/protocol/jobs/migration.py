"""The one-time move of the labels that formats up to 4 kept in the ledger into files.

Rules:
- What is due shows in a record itself, so a new leader goes on where the last stopped, also after a restore.
- A record is swapped only if what was moved is still what it has. Until then it is read as it stands.
- A job is coordinated only once it is bare. A dataset is moved under a claim, and keeps its version.
"""

import base64
import contextlib
import re
from collections.abc import Callable

import xxhash
from msgspec.structs import replace

from elastic_cp.errors import ElasticError
from elastic_cp.protocol.core import label_files
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.label_files import JobLists, Lists
from elastic_cp.protocol.core.ports import Epoch, Refused
from elastic_cp.protocol.core.records import Event, JobRecord
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.stored import Folder, Named
from elastic_cp.protocol.epochs.view import Cluster
from elastic_cp.protocol.jobs.catalog import Catalog
from elastic_cp.protocol.jobs.duties import Duties
from elastic_cp.protocol.storage import small_files
from elastic_cp.tensor.source import InputOptions

_MAY_QUOTE = re.compile(
    r"failed: |--unknown|stalled: .*(cannot take its place \(|Error|Exception)", re.DOTALL
)
_TOKEN = "<label "
"""Began what stood for a label in the filters of an add."""


def is_due(job: JobRecord) -> bool:
    return not (job.is_bare or job.deleted)


def _may_quote(event: Event) -> bool:
    return event.quote is None and bool(_MAY_QUOTE.match(event.text))


class Migration:
    def __init__(self, cluster: Cluster, catalog: Catalog, duties: Duties) -> None:
        self._cluster, self._catalog, self._duties = cluster, catalog, duties
        self._has_erased_strays = False

    async def until_moved(self, job: str) -> None:
        await self._catalog.changed.until(lambda: not is_due(self._catalog.job(job)))

    async def move_jobs(self) -> None:
        """Those that wait for it first. Without two machines that have room, the next turn tries again."""
        catalog, registry = self._catalog, self._cluster.registry
        if not (catalog.is_whole and self._cluster.members.settled()) or catalog.rollback.lost:
            return
        if not self._has_erased_strays and not all(job.is_bare for job in catalog.records.values()):
            waiting = {job.id for job in catalog.records.values() if is_due(job)}
            await registry.erase_long_lists(but_of={*waiting, *catalog.unreadable})
            self._has_erased_strays = True
        for job in sorted(filter(is_due, catalog.records.values()), key=lambda job: job.ended):
            await self._duties.turn(f"upgrading job {job.id}", self._move_job(job))

    async def _move_job(self, job: JobRecord) -> None:
        """Its other keys go second, since they may have the only copy of a list."""
        registry = self._cluster.registry
        with contextlib.suppress(Refused):
            if job.lists or job.quotes or await self._move_record(job):
                await registry.strip_inputs(self._catalog.job(job.id))
                await registry.erase_long_lists(job.id)
                self._cluster.learn(await registry.update_job(job.id, lambda old: replace(old, is_bare=True)))

    async def _move_record(self, old: JobRecord) -> bool:
        registry = self._cluster.registry
        if (whole := await with_long_lists(registry, old) if old.has_long_lists else old) is None:
            return False
        assert whole.spec is not None
        known = self._cluster.host.data_folders or (self._cluster.host.me.data_dir,)
        spec, inputs = replace(whole.spec, known_folders=known), await registry.inputs(old)
        read = whole.layout.dataset if whole.layout else inputs and inputs.dataset
        said = whole.said and _without_tokens(whole.said)
        lists = JobLists.of(
            replace(spec, options=_without_tokens(spec.options)),
            said,
            read.options if read else None,
            [own.file for own in old.uploads],
        )
        if inputs and label_files.bare_inputs(inputs, known) is not inputs:
            lists = replace(lists, listed=inputs)

        async def save(kind: str, content: JobLists | list[str]) -> Folder:
            # The nodes remove any other folder of a job that has ended, unless its record names it.
            path = f"{old.id}/{'~' * old.ended}{label_files.folder_name(kind, spec)}"
            data = await self._cluster.host.threads.quick(lambda: label_files.pack(content))
            stored = await small_files.save(self._cluster.peers, self._cluster.members, f"{path}/0", data)
            return Folder(path, (stored,))

        texts = [event.text for event in old.events if _may_quote(event)]
        of_lists = await save(label_files.LISTS, lists) if lists and not (old.ended and spec.change) else None
        of_quotes = await save(label_files.QUOTES, texts) if texts else None

        def moved(record: JobRecord) -> JobRecord:
            if record.is_bare or record.spec is None or _state(record) != _state(old):
                return record
            new = label_files.bare_job(replace(record, spec=replace(record.spec, known_folders=known)))
            new = replace(new, lists=of_lists, has_long_lists=False)
            new = _with_summaries(new, of_quotes) if of_quotes else new
            new = label_files.with_bare_paths(new)
            return record if new == record else new

        self._cluster.learn(new := await registry.update_job(old.id, moved))
        return _state(new) == _state(moved(old))

    async def move_dataset(self, name: str) -> None:
        """Within its sweep, which would otherwise end the claim."""
        catalog, cluster, known = self._catalog, self._cluster, self._catalog.datasets[name]
        if known.claimed_by or catalog.keeps_files or not label_files.has_labels(known.options):
            return
        holder = Epoch("migration", cluster.term)
        old = await catalog.update_dataset(name, lambda old: old if old.claimed_by else old.claimed(holder))
        if old.claimed_by != holder or not label_files.has_labels(old.options):
            return
        path, data = f"{old.claim_folder}/lists", label_files.pack(Lists.of(old.options))

        def moved(file: Named) -> Callable[[DatasetRecord], DatasetRecord]:
            own = {"options": label_files.bare(old.options), "lists": file, "claimed_by": None}
            claim = old.claim_folder, holder, old.options
            return lambda new: (
                replace(new, **own) if (new.claim_folder, new.claimed_by, new.options) == claim else new
            )

        with contextlib.suppress(Refused):
            stored = await small_files.save(cluster.peers, cluster.members, path, data)
            await catalog.update_dataset(name, moved(Named(path, stored)))


def _state(job: JobRecord) -> object:
    return (
        job.spec,
        job.said,
        job.run,
        job.ended,
        job.events,
        job.has_long_lists,
        job.lists and job.lists.path,
    )


def _without_tokens(options: InputOptions) -> InputOptions:
    """Such a filter keeps its hashes, as one of a list does."""
    where = (
        replace(own, labels=()) if any(label.startswith(_TOKEN) for label in own.labels) else own
        for own in options.where
    )
    return replace(options, where=tuple(where))


def _with_summaries(job: JobRecord, quotes: Folder) -> JobRecord:
    events, reason, count = [], job.reason, 0
    for event in job.events:
        if _may_quote(event):
            kind, summary = re.split("[: ]", event.text)[0], "an earlier release gave a message"
            reason = summary if event.text == f"{job.state}: {job.reason}" else reason
            event, count = replace(event, text=f"{kind}: {summary}", quote=(quotes.path, count)), count + 1
        events.append(event)
    return replace(job, events=tuple(events), reason=reason, quotes=(*job.quotes, quotes))


async def with_long_lists(registry: Registry, job: JobRecord) -> JobRecord | None:
    """With the lists in place of their numbers. None if the job has been moved or deleted meanwhile."""
    assert job.spec is not None
    if job.ended and job.spec.change:
        return job
    stored, pieces = await registry.long_lists(job.id)
    texts = {f"#{number}": _joined(each, pieces) for number, each in enumerate(stored)}

    def found(text: str) -> str:
        if text.startswith("#") and not texts.get(text):
            raise LookupError
        return texts.get(text, text)

    def within(options: InputOptions) -> InputOptions:
        if (unknown := options.unknown) and unknown.packed:
            unknown = replace(unknown, packed=found(unknown.packed))
        leave_out = tuple((mode, found(listed)) for mode, listed in options.leave_out)
        return replace(options, leave_out=leave_out, unknown=unknown, unlisted=found(options.unlisted))

    def digests(own: bytes) -> bytes:
        return base64.b64decode(found(own.decode())) if len(own) < 8 and own.startswith(b"#") else own

    try:
        if change := job.spec.change:
            change = replace(change, erases=tuple((name, digests(own)) for name, own in change.erases))
        spec = replace(job.spec, options=within(job.spec.options), change=change)
        return replace(job, spec=spec, said=job.said and within(job.said))
    except LookupError:
        if (now := await registry.job(job.id)) and now.has_long_lists and not now.deleted:
            raise ElasticError(f"a list of job {job.id} is damaged in the ledger") from None
        return None


def _joined(stored: str, pieces: dict[str, str]) -> str:
    """A list, or one that was named by its digest and its number of pieces. Empty if that is not whole."""
    if not stored.startswith("#"):
        return stored
    digest, _, count = stored[1:].partition("-")
    whole = "".join(pieces.get(f"{digest}/{number}", "") for number in range(int(count)))
    return whole if xxhash.xxh3_128_hexdigest(whole.encode()) == digest else ""
