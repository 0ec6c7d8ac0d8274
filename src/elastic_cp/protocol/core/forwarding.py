"""Calls to many nodes, by way of one node in each row of the mesh.

The way is only a shortcut. Whatever fails to get through on it is sent again directly, which every request
allows, so a cut is still reported by the caller and a lost node is still the coordinator's to give up.
"""

import contextlib
from collections.abc import Sequence
from typing import Any, TypeVar

from elastic_cp.protocol.core import codec, packing
from elastic_cp.protocol.core import messages as m
from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.ports import Request, Unreachable
from elastic_cp.protocol.core.tasks import every

T = TypeVar("T")


async def call_by_way_of(peers: Peers, hop: str, calls: Sequence[tuple[str, Request[T]]]) -> list[T]:
    """The replies of the addressed nodes. A request that goes to several travels to `hop` once."""
    if len(calls) == 1 and calls[0][0] == hop:  # Every step of a small cluster comes this way.
        return [await peers.insist(*calls[0])]
    if all(address == hop for address, _ in calls):
        return await every(peers.insist(*call) for call in calls)
    distinct = {id(request): request for _, request in calls}
    numbers = {key: number for number, key in enumerate(distinct)}
    bundle = m.Forward(
        tuple((type(each).__name__, packing.as_array(codec.dumps(each))) for each in distinct.values()),
        tuple((address, numbers[id(request)]) for address, request in calls),
    )
    try:
        replies = await peers.call(hop, bundle)
    except Unreachable:
        replies = {}
    missing = [index for index in range(len(calls)) if index not in replies]
    direct = dict(zip(missing, await every(peers.insist(*calls[index]) for index in missing), strict=True))
    return [
        direct[index] if index in direct else codec.loads(replies[index].data, request.reply_type)
        for index, (_, request) in enumerate(calls)
    ]


async def forward(peers: Peers, bundle: m.Forward) -> dict[int, Any]:
    """Ends at the first call that fails, since the others may be waiting for that one's work."""
    requests = [codec.loads(body.data, Request.kinds[kind]) for kind, body in bundle.requests]
    replies = {}

    async def call(index: int, address: str, number: int) -> None:
        replies[index] = packing.as_array(codec.dumps(await peers.call(address, requests[number])))

    with contextlib.suppress(Unreachable):
        await every(call(index, *target) for index, target in enumerate(bundle.targets))
    return replies
