"""A machine forgets the nodes that it no longer runs, or every erasure would wait for them.

Only the machine can tell that they hold nothing: it runs a node for each of its folders that has files.
"""

import asyncio
import contextlib
from collections.abc import Sequence
from pathlib import Path

from elastic_cp.cluster.config import ClusterConfig, connect
from elastic_cp.cluster.processes.launch import NodePlan
from elastic_cp.cluster.storage import disk, disk_ids
from elastic_cp.errors import ElasticError
from elastic_cp.protocol.access.control import Control

RETRY_S = 5.0


async def forget(config: ClusterConfig, records: disk_ids.Records, running: Sequence[NodePlan]) -> None:
    """Never returns. The ledger is asked only if the disk records name such a node."""
    if removed := await asyncio.to_thread(_removed, records, running):
        async with connect(config) as (network, ledger):
            while not await _try_to_forget(Control(network, ledger), removed, running[0]):
                await asyncio.sleep(RETRY_S)
    await asyncio.Future()


def _removed(records: disk_ids.Records, running: Sequence[NodePlan]) -> set[str]:
    """Their folders. One whose disk is not mounted may have files on it."""
    in_use = {Path(node.data_dir) for node in running}
    others = records.node_folders(min(in_use).parent) - in_use
    return {str(folder) for folder in others if not records.of_node(folder).is_missing}


async def _try_to_forget(control: Control, folders: set[str], running: NodePlan) -> bool:
    """Not before this machine has been taken in, since another may have its name."""
    with contextlib.suppress(ElasticError, OSError):
        members = (await control.registry.roster()).members.values()
        own = await asyncio.to_thread(disk.occupant, Path(running.data_dir))
        if own and own in members:
            for node in members:
                if node.machine == own.machine and node.data_dir in folders:
                    await control.forget(node.id)
            return True
    return False
