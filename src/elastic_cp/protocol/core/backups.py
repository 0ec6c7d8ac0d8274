"""What the ledger records while running machines are backed up. `jobs/backups.py` has the rules."""

from collections.abc import Iterable

import msgspec

from elastic_cp.protocol.core.datasets import DatasetRecord


class FilesKept(msgspec.Struct, frozen=True):
    token: str = ""
    """Of the latest `dataset keep-files`. While there is one, no dataset's file leaves a disk."""
    datasets: tuple[str, ...] | None = None
    """Those that existed by then, once read. A restore leaves them until every dataset is whole."""

    def is_in_force(self, datasets: Iterable[DatasetRecord]) -> bool:
        """Format 3 has it in each dataset's record."""
        return bool(self.token) or any(each.keeps_files for each in datasets)

    def restored(self) -> "FilesKept":
        """After the ledger has gone back to this record. The backup that it served is over."""
        return FilesKept("", self.datasets) if self.token else self

    def began_before(self, dataset: str) -> bool:
        return self.datasets is not None and dataset not in self.datasets
