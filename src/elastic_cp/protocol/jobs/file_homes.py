"""The nodes on which each of a dataset's files belongs, by the rules of `core/homes.py`."""

import asyncio
from collections.abc import Sequence

from elastic_cp.protocol.core import homes, placement
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.zones import Topology
from elastic_cp.protocol.storage.inventory import FILES_AT_A_TIME, targets

NODES_AT_A_TIME = 500


async def homes_by_file(
    record: DatasetRecord, known: Sequence[Member], leader: Member
) -> dict[str, tuple[Member, ...]]:
    """For the files of the current version."""
    replica_holders, topology, by_range = placement.replica_holders(known), Topology(known), []
    copies = placement.copy_count(known)
    for number, worker in enumerate(homes.in_order(known, known, leader), 1):
        nodes: list[Member] = []
        for node in targets(nodes, [worker, *replica_holders[worker.id]], copies, topology):
            nodes.append(node)
        by_range.append(tuple(nodes))
        if number % NODES_AT_A_TIME == 0:
            await asyncio.sleep(0)
    if not by_range:
        return {}
    found = {file.name: by_range[0] for file in record.note_files()}
    for number, tiles in enumerate(record.ranged_files()):
        own = by_range[homes.range_of(tiles.file.name, tiles.low, tiles.high, len(by_range))]
        found |= {file.name: own for file in tiles.named()}
        if number % FILES_AT_A_TIME == 0:
            await asyncio.sleep(0)
    return found
