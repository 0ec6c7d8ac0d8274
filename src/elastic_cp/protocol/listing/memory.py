"""What the ledger remembers of the data folders: it is read before a listing, and added to after it."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import TYPE_CHECKING, Self

from msgspec.structs import replace

from elastic_cp import objects
from elastic_cp.protocol.core.folders import ALL, Finding, FolderRecord
from elastic_cp.protocol.core.records import Mounts
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.tasks import both, every
from elastic_cp.protocol.listing import union
from elastic_cp.protocol.listing.messages import Briefing, Listing, ListInputs
from elastic_cp.protocol.listing.mount_watch import forget_mounts, note_mounts

if TYPE_CHECKING:
    from elastic_cp.protocol.epochs.view import View


@dataclass(frozen=True)
class Memory:
    record: FolderRecord = field(default_factory=FolderRecord)
    mounts: Mapping[str, Mounts] = field(default_factory=dict)
    """By machine."""

    @classmethod
    async def read(cls, registry: Registry) -> Self:
        return cls(*await both(registry.folders(), registry.noted_mounts()))

    def briefed(self, request: ListInputs, machine: str) -> ListInputs:
        findings = self.record.findings.items()
        stamped = tuple(
            (path, name) for path, each in findings for name in (ALL, machine) if name in each.ids
        )
        own = tuple(self.mounts.get(machine, Mounts()).sources)
        return replace(request, briefing=Briefing(self.record.changes, stamped, own, self._points))

    @cached_property
    def _points(self) -> tuple[str, ...]:
        return tuple(sorted({point for note in self.mounts.values() for point in note.sources}))

    async def conclude(
        self,
        registry: Registry,
        patterns: Sequence[str],
        answers: Mapping[str, Listing],
        machines: Collection[str],
    ) -> union.Found:
        """Nothing is concluded from a stamp before it is recorded, so two listings cannot adopt two."""
        found = union.of(patterns, answers, machines, self.record)

        def learned(record: FolderRecord) -> FolderRecord:
            nonlocal found
            found = union.of(patterns, answers, machines, record)
            return replace(record, findings=record.findings | found.verdict.findings)

        if any(
            self.record.findings.get(path, Finding()) != new for path, new in found.verdict.findings.items()
        ):
            await registry.change_folders(learned)
        points = {
            machine: set(answer.points) - self.mounts.get(machine, Mounts()).sources.keys()
            for machine, answer in answers.items()
        }
        await every(note_mounts(registry, machine, new) for machine, new in points.items() if new)
        await every(
            forget_mounts(registry, machine, answer.removed_points)
            for machine, answer in answers.items()
            if answer.removed_points and machine not in found.verdict.troubles  # Or they are on a lost disk.
        )
        return found


def is_in_data_folders(view: "View") -> bool:
    """Otherwise the job's input is objects, or on a local cluster, and nothing is declared of it."""
    return view.cluster.host.data_folders is not None and not all(map(objects.is_url, view.spec.inputs))


async def recall(view: "View") -> Memory:
    return await Memory.read(view.cluster.registry) if is_in_data_folders(view) else Memory()
