"""Forgetting a machine, after which listings do without it. That must not shorten an input unnoticed."""

from elastic_cp.errors import InputError
from elastic_cp.protocol.access import finding
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.epochs.view import some
from elastic_cp.protocol.load.messages import ListInputs


async def forget(control: Control, name: str, *, lose_input: bool = False) -> None:
    """Refuses if a job that is kept has listed files that only this machine had, and no other has now."""
    if not lose_input and (lost := await _only_on(control, name)):
        raise InputError(
            f"only {name} had {some(sorted(lost), 1)}, of the input of job {lost[min(lost)]}, and later jobs "
            "would leave that out unnoticed. Put it on another machine under the same path, "
            "or add --lose-input to do without it"
        )
    await control.forget(name)


async def _only_on(control: Control, name: str) -> dict[str, str]:
    """By path, a job that listed it."""
    members, nodes = (await control.registry.roster()).members.values(), await control.nodes()
    staying = {each.machine for each in members if name not in (each.id, each.machine)}
    leaving = {each.machine for each in members} - staying
    if not leaving or any(node.alive and node.member.machine in leaving for node in nodes):
        return {}
    lost = {}
    for record in (await control.registry.readable_jobs())[0].values():
        if not record.deleted and (inputs := await control.inputs(record)):
            for source in inputs.sources:
                machines = set(source.machines or ())
                if machines & leaving and not machines & staying:
                    lost[source.file.path] = record.id
    if lost:
        found = await finding.take_census(control, nodes, ListInputs(tuple(lost), only_allowed=True))
        for source in found.sources:
            lost.pop(source.file.path, None)
    return lost
