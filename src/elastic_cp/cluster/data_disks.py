"""Notices a disk that is mounted over a machine's data, or taken from under it.

Whatever runs then holds files that are hidden: etcd would go on with them, and a node refuses all its own.
"""

import asyncio
from collections.abc import Sequence
from pathlib import Path

from elastic_cp.cluster.storage import disk, mounts

LOOK_EVERY_S = 1.0


class DataDisks:
    """Make it before anything is read there. Other mounts within the directory do not count."""

    def __init__(self, paths: Sequence[Path], ledger: Sequence[Path] = ()) -> None:
        self._ledger = ledger
        table = mounts.table()
        # Links are followed only now, so that a node's disk that hangs does not stop the ledger member.
        self._others = [mounts.real(each) for each in paths]
        self._at_first = self._among(table)

    @classmethod
    def of_machine(cls, data_dir: Path, *, is_ledger_host: bool) -> "DataDisks":
        return cls([data_dir / "lock"], [data_dir / "etcd"] * is_ledger_host)

    @classmethod
    def of_nodes(cls, data_dir: Path) -> "DataDisks":
        return cls([data_dir / "nodes", *disk.node_folders(data_dir)])

    def have_changed(self) -> bool:
        return self._among(mounts.table()) != self._at_first

    async def until_changed(self) -> None:
        while not self.have_changed():
            await asyncio.sleep(LOOK_EVERY_S)

    def _among(self, table: Sequence[mounts.Mount]) -> set[mounts.Mount]:
        paths = [*self._others, *map(mounts.real, self._ledger)]
        within = tuple(f"{path}/" for path in paths)
        below = {each for each in table if str(each.point).startswith(within)}
        return below | {mounts.holding(path, table) for path in paths}
