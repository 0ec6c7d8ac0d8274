"""Forgetting a machine, after which nothing waits for it. That must lose no input or saved file unnoticed."""

from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.access import input_discovery
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.core import label_files
from elastic_cp.protocol.core.folders import FolderRecord
from elastic_cp.protocol.core.records import Inputs, JobRecord, Mounts
from elastic_cp.protocol.core.wording import some
from elastic_cp.protocol.jobs.messages import NodeStatus
from elastic_cp.protocol.listing.messages import ListInputs
from elastic_cp.protocol.storage import small_files
from elastic_cp.protocol.storage.inventory import Inventory
from elastic_cp.tensor.input import search

LISTING_TIMEOUT_S = 30.0


async def forget(control: Control, name: str, *, lose_input: bool = False, lose_files: bool = False) -> None:
    """Refuses if a kept job or a dataset has input or saved files there that no running machine has."""
    if not lose_files and (owners := await _with_last_copies_on(control, name)):
        raise InputError(
            f"{name} has files of {owners} of which no running node has a copy. Start it, or another "
            "machine that has them, and wait until all nodes are up; or add --lose-files to do without them"
        )
    if not lose_input and (lost := await _only_on(control, name)):
        raise InputError(
            f"only {name} had {some(sorted(lost), 1)}, of the input of job {lost[min(lost)]}, and later jobs "
            "would leave that out unnoticed. Put it on another machine under the same path, "
            "or add --lose-input to do without it"
        )
    registry, leaving = control.registry, (await _machines(control, name))[0]
    if (
        leaving
    ):  # First, since a retry would no longer know the name. It means nothing for a machine that stays.
        await registry.change_folders(
            lambda old: replace(old, forgotten=tuple(sorted({*old.forgotten, *leaving})))
        )
    await control.forget(name)
    for machine in leaving:
        await registry.change_folders(partial(_without_stamps_of, machine))
        if await registry.mounts(machine) != Mounts():
            await registry.change_mounts(machine, lambda _: Mounts())


async def _machines(control: Control, name: str) -> tuple[set[str], set[str]]:
    """Those that go with this node or machine, and those that stay."""
    members = (await control.registry.roster()).members.values()
    staying = {each.machine for each in members if name not in (each.id, each.machine)}
    return {each.machine for each in members} - staying, staying


def _without_stamps_of(machine: str, record: FolderRecord) -> FolderRecord:
    findings = {
        path: replace(finding, ids={name: each for name, each in finding.ids.items() if name != machine})
        for path, finding in record.findings.items()
    }
    return replace(record, findings=findings)


async def _with_last_copies_on(control: Control, name: str) -> str:
    """Blocks and the models of a search are not counted, since a job makes them again."""
    members, alive = (await control.registry.roster()).members.values(), await control.alive()
    leaving = {each.id for each in members if name in (each.id, each.machine)}
    if any(each.id in leaving for each in alive):
        return ""
    jobs: dict[str, str] = {}
    for record in (await control.registry.readable_jobs())[0].values():
        needed = replace(record, searches={}, layout=record.layout and replace(record.layout, blocks=None))
        jobs |= {path: record.id for path, file in needed.files().items() if leaving & {*file.holders}}
    datasets: dict[str, str] = {}
    for each in (await control.registry.readable_datasets())[0].values():
        datasets |= {path: each.name for path, file in each.files().items() if leaving & {*file.holders}}
    found = await Inventory.for_files(control.network, alive, jobs | datasets, LISTING_TIMEOUT_S)
    return " and ".join(
        f"{kind} {some(lacking)}"
        for kind, owners in (("dataset", datasets), ("job", jobs))
        if (lacking := sorted({owner for path, owner in owners.items() if not found.of(path)}))
    )


def _holders(inputs: Inputs) -> set[str]:
    return set[str]().union(*inputs.by_holders())


async def _whole(control: Control, record: JobRecord, nodes: Sequence[NodeStatus]) -> Inputs | None:
    """If a running node has the job's lists. Those of an add go when it ends."""
    if (folder := record.lists) is None:
        return None
    alive = [node.member for node in nodes if node.alive]
    data = await small_files.read(control.network, alive, folder.name(0), folder.files[0], LISTING_TIMEOUT_S)
    return None if data is None else label_files.unpack(data, label_files.JobLists).listed


async def _only_on(control: Control, name: str) -> dict[str, str]:
    """By path, a job that listed it."""
    (leaving, staying), nodes = await _machines(control, name), await control.nodes()
    if not leaving or any(node.alive and node.member.machine in leaving for node in nodes):
        return {}
    lost: dict[tuple[str, str], str] = {}
    """By path, and for a bare one by content too."""
    for record in (await control.registry.readable_jobs())[0].values():
        for run in () if record.deleted else range(record.run + 1):  # A restart may be waiting to list.
            inputs = await control.inputs(replace(record, run=run))
            if inputs and inputs.is_bare and run == record.run and leaving & _holders(inputs):
                inputs = await _whole(control, record, nodes) or inputs
            for machines, files in inputs.by_holders().items() if inputs else ():
                if inputs and machines & leaving and not machines & staying:
                    lost |= {
                        (own.path, own.fingerprint * (inputs.is_bare and "*" in own.path)): record.id
                        for own in files
                    }
    alike: dict[str, list[str]] = {}
    if lost:
        patterns = tuple(dict.fromkeys(path for path, _ in lost))
        found = await input_discovery.find(control, nodes, ListInputs(patterns, only_allowed=True))
        for file in (source.file for source in found.sources):
            lost.pop((file.path, ""), None)
            alike.setdefault(file.fingerprint, []).append(file.path)
    return {
        path: job
        for (path, content), job in lost.items()
        if not any(search.matches(path, other) for other in alike.get(content, ()))
    }
