"""What keeps a drained machine from being safe to stop. It is worked out whenever a client asks.

A job is in the way while it can still write there, while it may need input that lies there, and while the
machine may hold a file of it that has too few copies elsewhere. The last is judged by a count of the copies
that began after the job could last write there, and only holders that are usable now are believed.
"""

import functools
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass

from elastic_cp import objects
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.datasets import PREFIX, DatasetRecord
from elastic_cp.protocol.core.folders import DataFolder
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.tasks import now
from elastic_cp.protocol.core.zones import Topology
from elastic_cp.protocol.epochs.view import Cluster, some
from elastic_cp.protocol.jobs.catalog import Catalog
from elastic_cp.protocol.listing import last_mounts
from elastic_cp.protocol.storage.inventory import is_whole

LOOKING = "the leader is looking at the jobs"
ASK_AGAIN_S = 30.0
"""Whether a shared folder has been mounted on a machine that stays."""
LAST_COPIES = 2
"""A machine that has been told to stop waits only for so many. The third can be made without it."""


@dataclass(frozen=True)
class Closed:
    """The drained nodes to which a job can write no more."""

    drain_serial: int
    nodes: frozenset[str]


class Drains:
    def __init__(
        self, cluster: Cluster, catalog: Catalog, nodes_of: Callable[[str], Collection[str]]
    ) -> None:
        """`nodes_of` gives the ids of the nodes that a job has been given."""
        self._cluster, self._members, self._catalog, self._nodes_of = (
            cluster,
            cluster.members,
            catalog,
            nodes_of,
        )
        self._drained_in: tuple[int, list[Member]] = -1, []
        """A generation of the membership, and its drained nodes."""
        self._looked_at = -1
        """The `drain_serial` before the ledger was last read."""
        self._earlier: set[str] = set()
        """The jobs that it then held. A later one puts no file on a drained node."""
        self._begun: set[str] = set()
        """Those of them that may have been given nodes. The others get theirs after the drain."""
        self._folders: tuple[DataFolder, ...] = ()
        self._earlier_datasets: set[str] = set()
        self._changing: set[str] = set()
        """By name: those that it held or that those jobs make, and those that the jobs may still change."""
        self._inputs: dict[tuple[str, int], dict[frozenset[str], str]] = {}
        """By job and run: each set of machines that alone has some input files, with one of those."""
        self._last_to_mount: dict[tuple[str, ...], tuple[int, float, set[str]]] = {}
        """By the paths of jobs that have yet to list them: for which drain, until when, and the machines."""
        self._counts: dict[str, tuple[Closed, dict[str, set[frozenset[Member]]]]] = {}
        """By job, then by drained node: all the holders of each file that it may have."""
        self._loans: dict[str, tuple[float, set[str]]] = {}
        """By name: when each ends, and all the nodes that it has had."""

    def note_loan(self, name: str, seconds: float, nodes: Iterable[Member]) -> None:
        self._loans = {other: loan for other, loan in self._loans.items() if now() < loan[0]}
        _, earlier = self._loans.get(name, (0.0, set()))
        self._loans[name] = now() + seconds, earlier | {node.id for node in nodes}

    async def look(self) -> None:
        """Reads what the catalog does not hold."""
        if not self._drained():
            self._counts.clear()
            return
        if not self._catalog.is_whole:
            return
        if (serial := self._members.drain_serial) != self._looked_at:
            await self._catalog.scan()
            self._earlier = set(self._catalog.records)
            self._begun = {job for job, own in self._catalog.records.items() if own.epoch or own.uploading}
            # Its datasets may have been read before its jobs, so none is taken for settled yet.
            changes = (each.change for each in self._catalog.records.values())
            self._changing = {*self._catalog.datasets, *(each.dataset for each in changes if each)}
            self._earlier_datasets, self._looked_at = self._changing, serial
        if self._changing and (changing := self._may_be_changed()) != self._changing:
            await self._catalog.scan()
            self._changing = changing | self._may_be_changed()
        reading = {(r.id, r.run): r for r in self._catalog.unended.values() if _may_read_input(r)}
        if reading:
            changed = (await self._cluster.registry.folders()).changes
            self._folders = self._cluster.host.declared.changed_by(changed).folders
        self._inputs = {key: places for key, places in self._inputs.items() if key in reading}
        for key, record in reading.items():
            if key not in self._inputs and (inputs := await self._cluster.registry.inputs(record)):
                self._inputs[key] = {machines: own[-1].path for machines, own in inputs.by_holders().items()}

    def wants_mounts(self) -> set[tuple[str, ...]]:
        """The paths in shared folders of each job that came before the drain, and has yet to list them."""
        records = self._catalog.unended.values() if self._drained() else ()
        unlisted = (each for each in records if _may_read_input(each) and each.id in self._earlier)
        wanted = {self._shared_paths(each) for each in unlisted if (each.id, each.run) not in self._inputs}
        return wanted - {()}

    async def ask_for_mounts(self) -> None:
        """Apart from `look`, since a mount may hang."""
        members, wanted = self._members, self.wants_mounts()
        self._last_to_mount = {key: own for key, own in self._last_to_mount.items() if key in wanted}
        for paths in sorted(wanted):
            occasion, until, _ = self._last_to_mount.get(paths, (None, 0.0, None))
            if occasion != (asked_in := members.drain_serial) or now() > until:
                staying = [nodes[0] for nodes in placement.by_machine(members.usable())]
                drained = placement.by_machine(list(filter(members.is_alive, self._drained())))
                found = await last_mounts.needed(self._cluster, paths, [own[0] for own in drained], staying)
                self._last_to_mount[paths] = asked_in, now() + ASK_AGAIN_S, found

    @property
    def are_under_way(self) -> bool:
        return bool(self._drained())

    def closed_to(self, record: JobRecord | DatasetRecord) -> Closed:
        serial = self._members.drain_serial
        if not self._drained() or serial != self._looked_at or self._may_write_anywhere(record):
            return Closed(serial, frozenset())
        return Closed(serial, frozenset(node.id for node in self._drained()) - {*self._nodes_of(record.id)})

    def note_copies(
        self, job: str, closed: Closed, groups: set[frozenset[Member]], listed: list[Member]
    ) -> None:
        """`closed` is as it was before the job's or dataset's files were named, and the nodes asked."""
        if closed.nodes:
            answered = {node.id for node in listed if not node.lacks_disk}
            held = {node: set() if node in answered else groups for node in closed.nodes}
            for group in groups:
                for node in closed.nodes.intersection(member.id for member in group):
                    held[node].add(group)
            self._counts[job] = closed, held

    def obstacles(self) -> dict[str, tuple[str, ...]]:
        """By machine, for those with a drained node. It is stopped as a whole, so its nodes share them."""
        if not (drained := self._drained()):
            return {}
        if self._looked_at != self._members.drain_serial or not self._members.settled():
            return {node.machine: (LOOKING,) for node in drained}
        usable = set(self._members.usable())
        copies, others = placement.copy_count(self._members.staying()), {node.machine for node in usable}
        jobs: dict[str, dict[tuple[str, str], list[str]]] = {
            node.machine: defaultdict(list) for node in drained
        }
        nodes_of, topology = functools.cache(self._nodes_of), Topology(usable)
        for node in drained:
            for name, (until, lent) in self._loans.items():
                if node.id in lent and now() < until:
                    jobs[node.machine]["job", "is still using it"].append(name)
            for record in self._catalog.records.values():
                reason = self._use_by(record, node, nodes_of(record.id), others) or self._files_on(
                    record, node, usable, copies, topology
                )
                if reason:
                    jobs[node.machine]["job", reason].append(record.id)
            for name in self._changing:
                jobs[node.machine]["dataset", "may have files on it"].append(name)
            for name, dataset in self._catalog.datasets.items():
                if reason := self._files_on(dataset, node, usable, copies, topology):
                    jobs[node.machine]["dataset", reason].append(name)
        return {
            machine: tuple(
                f"{kind} {some(sorted({*ids}))} {reason}" for (kind, reason), ids in reasons.items()
            )
            for machine, reasons in jobs.items()
        }

    def _use_by(self, record: JobRecord, node: Member, used: Collection[str], others: set[str]) -> str | None:
        if record.ended:
            return None
        if node.id in used:
            return "is still using it"
        if self._may_write_anywhere(record):
            return "is being uploaded" if record.uploading else "is being taken over"
        if not _may_read_input(record) or node.machine in others:
            return None
        if (places := self._inputs.get((record.id, record.run))) is None:
            if node.incarnation in self._members.roster.leaving and record.state in ("queued", "stalled"):
                return None  # The machine stops either way, and a listing waits for it if it may have input.
            may_be_there = record.id in self._earlier and self._may_hold_input(node.machine, record)
            return "may have input on it" if may_be_there else None
        needed = (
            path for machines, path in places.items() if node.machine in machines and not machines & others
        )
        return next((f"has yet to load {path} from it" for path in needed), None)

    def _may_hold_input(self, machine: str, record: JobRecord) -> bool:
        """Of a job that has yet to list it. A local cluster declares no folders."""
        inputs = record.spec.inputs if record.spec else ()
        if all(each.startswith(PREFIX) or objects.is_url(each) for each in inputs):
            return False
        if not self._folders or any(each.is_assumed or machine in each.on for each in self._folders):
            return True
        if not (paths := self._shared_paths(record)):
            return False
        asked_in, _, machines = self._last_to_mount.get(paths, (None, 0.0, set()))
        return asked_in != self._members.drain_serial or machine in machines

    def _shared_paths(self, record: JobRecord) -> tuple[str, ...]:
        """Its inputs that may lie in a folder that is declared as shared."""
        folders = (each for each in self._folders if not objects.is_url(each.path))
        if not (record.spec and any(not (each.on or each.is_assumed) for each in folders)):
            return ()
        return tuple(
            each for each in record.spec.inputs if not (each.startswith(PREFIX) or objects.is_url(each))
        )

    def _files_on(
        self,
        record: JobRecord | DatasetRecord,
        node: Member,
        usable: set[Member],
        copies: int,
        topology: Topology,
    ) -> str | None:
        if node.incarnation in self._members.roster.leaving:
            copies = LAST_COPIES
        closed, held = self._counts.get(record.id, (None, {}))
        if closed and closed.drain_serial == self._looked_at and node.id in held:
            if all(is_whole(group & usable, copies, topology) for group in held[node.id]):
                return None
            reason = f"has files on it that are not yet on {copies} other machines"
            if all(len({each.machine for each in group & usable}) >= copies for group in held[node.id]):
                reason = "has files on it whose other copies share a zone, or are close in the order of names"
        elif record.id in self._earlier or (
            isinstance(record, DatasetRecord) and record.name in self._earlier_datasets
        ):
            reason = "may have files on it"
        else:
            return None
        return reason

    def _may_be_changed(self) -> set[str]:
        """By a job that had begun. Its commit may land after its end, for as long as its claim stands."""
        records = map(self._catalog.job, self._begun)
        changes = (each.change for each in records if not each.ended)
        claims = ((name, each.claimed_by) for name, each in self._catalog.datasets.items())
        claimed = {name for name, epoch in claims if epoch and epoch.job in self._begun}
        return claimed | {each.dataset for each in changes if each}

    def _may_write_anywhere(self, record: JobRecord | DatasetRecord) -> bool:
        """By a client that chose its nodes before the drain, or in an epoch of an earlier leader."""
        if isinstance(record, DatasetRecord):
            return record.name in self._changing
        if record.ended:
            return False
        return record.id in self._earlier if record.uploading else 0 < record.term < self._cluster.term

    def _drained(self) -> list[Member]:
        members = self._members
        if self._drained_in[0] != members.generation:
            self._drained_in = members.generation, list(filter(members.roster.is_drained, members.known()))
        return self._drained_in[1]


def _may_read_input(record: JobRecord) -> bool:
    return not (
        record.ended or record.uploading or record.uploads or (record.layout and record.layout.loaded)
    )
