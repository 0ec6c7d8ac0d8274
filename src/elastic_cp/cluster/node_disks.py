"""The folders of a machine's nodes. A node saves nothing while its recorded folder is missing.

A folder that was replaced needs no care here, since the leader sees which files a node lacks.
"""

import asyncio
import contextlib
import logging
import threading
from collections.abc import Sequence
from pathlib import Path

import msgspec

from elastic_cp.cluster.processes.launch import NodePlan
from elastic_cp.cluster.storage import disk_ids

RETRY_S = 1.0
STAMP_EVERY_S = 5.0

log = logging.getLogger(__name__)


class NodeDisks:
    def __init__(self, records: disk_ids.Records, nodes: Sequence[NodePlan]) -> None:
        """It may block on a disk."""
        disks = {node: records.of_node(Path(node.data_dir)) for node in nodes}
        missing, why = [disk for disk in disks.values() if disk.is_missing], ""
        if missing:
            folders = sorted({path.parent for disk in missing for path in disk.records})
            why = f"{missing[0].why_missing()}; {disk_ids.giving_up(folders)}"
            log.warning("nodes save no files: %s", why)
            missing += [disk for disk in disks.values() if not disk.records]  # A new node may belong there.
        for disk in missing:
            disk.mark_as_refused()
        self._in_use = [disk for disk in disks.values() if disk not in missing]
        self._unstamped, self._lock = list(self._in_use), threading.Lock()
        self.plans = [
            msgspec.structs.replace(node, lacks_disk=why if disk in missing else "")
            for node, disk in disks.items()
        ]

    async def keep_stamped(self) -> None:
        """Never returns. A disk that is full or has failed keeps no node from starting."""
        while self._unstamped:
            await asyncio.to_thread(self._stamp)
            await asyncio.sleep(RETRY_S)
        await asyncio.Future()

    async def release(self) -> None:
        """Once the nodes have ended. It outlasts a cancellation, or the next start would find half a copy."""
        releasing = asyncio.get_running_loop().run_in_executor(None, self._release)
        try:
            await asyncio.shield(releasing)
        finally:
            await asyncio.wait([releasing])

    def _release(self) -> None:
        with self._lock:
            self._unstamped = []
            for disk in self._in_use:
                disk.release()

    def _stamp(self) -> None:
        with self._lock:
            for disk in list(self._unstamped):
                with contextlib.suppress(OSError):
                    disk.stamp()
                    disk.keep_counting(STAMP_EVERY_S)
                    self._unstamped.remove(disk)
