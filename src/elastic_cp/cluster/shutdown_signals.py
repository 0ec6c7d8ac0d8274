"""When a machine's command ends: at once on SIGINT, and on SIGTERM once it has handed over what it has."""

import asyncio
import logging
import signal
from pathlib import Path

from elastic_cp.cluster.config import ClusterConfig, connect
from elastic_cp.cluster.storage import disk
from elastic_cp.errors import ElasticError
from elastic_cp.protocol.core.tasks import first
from elastic_cp.protocol.nodes.messages import Leave

ANSWER_S = 0.25

log = logging.getLogger(__name__)


async def until_stopped(config: ClusterConfig, data_dir: Path, grace_s: float) -> None:
    """A second signal ends the handing over."""
    signals = asyncio.Queue[int]()
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, signals.put_nowait, number)
    if await signals.get() == signal.SIGTERM and grace_s:
        await first(signals.get(), _hand_over(config, data_dir, grace_s))


async def _hand_over(config: ClusterConfig, data_dir: Path, grace_s: float) -> None:
    try:
        if not (own := [node for folder in disk.node_folders(data_dir) if (node := disk.occupant(folder))]):
            return
        log.info("handing over work and files, for at most %g s", grace_s)
        async with connect(config) as (network, _), asyncio.timeout(grace_s):
            in_the_way = await network.call(own[0].address, Leave(tuple(own), grace_s - ANSWER_S))
    except (ElasticError, OSError) as error:
        in_the_way = [str(error) or "its node does not answer"]
    if in_the_way:
        log.warning("stopping, although %s", "; ".join(in_the_way))
    else:
        log.info("all is handed over")
