"""How a client learns which input files the machines have."""

import sys
from collections.abc import Callable, Sequence

from elastic_cp.errors import InputError
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member, Refused, Unreachable
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import every, first
from elastic_cp.protocol.jobs.messages import NodeStatus
from elastic_cp.protocol.listing import census, late_mounts
from elastic_cp.protocol.listing.messages import Listing, ListInputs, ListShare, Trouble
from elastic_cp.protocol.nodes.roll_call import RollCall
from elastic_cp.tensor.input.search import Manifest

OBJECT_TIMEOUT_S = 60.0


async def take_census(
    control: Control,
    nodes: Sequence[NodeStatus],
    request: ListInputs,
    is_enough: Callable[[Listing], bool] | None = None,
) -> census.Census:
    """Asks one node of each machine. If the first one's answer `is_enough`, it stands for all."""
    roll_call, answers = RollCall(control.alive), dict[str, Listing]()

    async def hear(node: Member) -> None:
        async def call() -> None:
            try:
                answers[node.machine] = await control.network.call(node.address, request)
            except Unreachable:
                pass
            except Refused as refusal:
                if refusal.code == "input":
                    raise InputError(str(refusal)) from None
                answers[node.machine] = Listing(trouble=Trouble(str(refusal)))

        await first(call(), roll_call.until_lost(node.incarnation))

    asked = _one_a_machine([node.member for node in nodes if node.alive])
    if is_enough and asked:
        await hear(ahead := asked.pop(0))
        if any(map(is_enough, answers.values())):
            return census.take(request.patterns, answers, [ahead])
    await every(map(hear, asked))
    # A new leader may not have heard of every machine yet.
    known = [*(node.member for node in nodes), *(await control.registry.roster()).members.values()]
    seen = await late_mounts.as_last_seen(control.registry, known, answers)
    return census.take(request.patterns, dict(sorted(answers.items())), *seen)


async def whole_input(
    control: Control, patterns: Sequence[str], nodes: Sequence[NodeStatus], faulty: set[str]
) -> tuple[list[Source], set[Manifest]]:
    """Adds to `faulty` the machines that the input can do without, and that cannot read it."""
    if not any(node.alive for node in nodes):
        raise Unreachable("no node of the cluster is running")
    found = await take_census(control, nodes, ListInputs(tuple(patterns)))
    if (sources := found.whole()) is None:  # Their files would pass for an outage.
        state = "cannot tell which files it has" if found.unknown[0] in found.troubles else "is down"
        raise Unreachable(f"{found.unknown[0]} {state}, and may hold input files{found.why()}")
    faulty.update(found.troubles, found.bare)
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
