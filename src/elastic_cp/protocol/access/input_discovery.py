"""How a client learns which input files the machines have."""

import sys
from collections.abc import Callable, Sequence

from elastic_cp.errors import InputError
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member, Refused, Unreachable
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import both, every, first
from elastic_cp.protocol.jobs.messages import NodeStatus
from elastic_cp.protocol.listing import union
from elastic_cp.protocol.listing.memory import Memory
from elastic_cp.protocol.listing.messages import Listing, ListInputs, ListShare, Trouble
from elastic_cp.protocol.nodes.roll_call import RollCall
from elastic_cp.tensor.input.search import Manifest

OBJECT_TIMEOUT_S = 60.0


async def find(
    control: Control,
    nodes: Sequence[NodeStatus],
    request: ListInputs,
    is_enough: Callable[[Listing], bool] | None = None,
) -> union.Found:
    """Asks one node of each machine. If the first one's answer `is_enough`, it stands for all."""
    roll_call, answers = RollCall(control.alive), dict[str, Listing]()
    memory, roster = await both(Memory.read(control.registry), control.registry.roster())

    async def hear(node: Member) -> None:
        async def call() -> None:
            try:
                answers[node.machine] = await control.network.call(
                    node.address, memory.briefed(request, node.machine)
                )
            except Unreachable:
                pass
            except Refused as refusal:
                if refusal.code == "input":
                    raise InputError(str(refusal)) from None
                answers[node.machine] = Listing(trouble=Trouble(str(refusal)))

        await first(call(), roll_call.until_lost(node.incarnation))

    asked = _one_a_machine([node.member for node in nodes if node.alive])
    if is_enough and asked:
        await hear(asked.pop(0))
        if any(map(is_enough, answers.values())):
            return union.of(request.patterns, answers, answers, memory.record)
    await every(map(hear, asked))
    # A new leader may not have heard of every machine yet.
    machines = {each.machine for each in (*(node.member for node in nodes), *roster.members.values())}
    return await memory.conclude(control.registry, request.patterns, dict(sorted(answers.items())), machines)


async def whole_input(
    control: Control, patterns: Sequence[str], nodes: Sequence[NodeStatus], faulty: set[str]
) -> tuple[list[Source], set[Manifest]]:
    """Adds to `faulty` the machines that the input can do without, and that cannot read it."""
    if not any(node.alive for node in nodes):
        raise Unreachable("no node of the cluster is running")
    found = await find(control, nodes, ListInputs(tuple(patterns)))
    if (sources := found.whole()) is None:  # Their files would pass for an outage.
        machine = min(found.waited_for(), default="another machine")
        state = "cannot tell which files it has" if machine in found.verdict.troubles else "is down"
        raise Unreachable(f"{machine} {state}, and may hold input files{found.why()}")
    faulty.update(found.verdict.troubles)
    return sources, found.manifests


async def sees_objects(control: Control, url: str) -> bool | None:
    """Whether any node may read, and finds, an object for the pattern. None if a silent one might."""

    async def finds(node: Member) -> bool | None:
        try:
            share = await ask(
                control.network, node.address, ListShare((url,), 0, sys.maxsize), OBJECT_TIMEOUT_S
            )
        except InputError:
            return False
        return None if share is None else bool(share[1])

    asked = _one_a_machine(await control.alive())
    answers = await every(map(finds, asked[:1]))
    if not any(answers):
        answers += await every(map(finds, asked[1:]))
    return any(answers) or (None if None in answers or not asked else False)


def _one_a_machine(members: Sequence[Member]) -> list[Member]:
    return [nodes[0] for nodes in placement.by_machine(members)]
