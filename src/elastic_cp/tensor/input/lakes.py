"""Table formats whose folders keep superseded files, so that only their logs say which ones count."""

import fnmatch
import os
from collections.abc import Callable, Collection

from elastic_cp.errors import InputError

_MARKS = {
    "_delta_log": "Delta Lake",
    ".hoodie": "Hudi",
    "metadata/*.metadata.json": "Iceberg",
    "snapshot/snapshot-*": "Paimon",
    "_versions/*.manifest": "Lance",
    "_spark_metadata": "Spark streaming",
}
_NAMES = {"ducklake-*.parquet": "DuckLake", "delta_[0-9]*_[0-9]*": "Hive transactional"}


def refuse_lake(
    folder: str, exists: Callable[[str], bool], names_in: Callable[[str], Collection[str]]
) -> None:
    """Raises InputError if the folder is the root of such a table."""
    for mark, kind in _MARKS.items():
        name, _, inner = mark.partition("/")
        path = os.path.join(folder, name)
        if exists(path) and (not inner or fnmatch.filter(names_in(path), inner)):
            raise _refusal(folder, kind, mark)


def refuse_lake_names(folder: str, names: Collection[str]) -> None:
    """The same for the formats that leave no mark but the names in a folder."""
    for pattern, kind in _NAMES.items():
        for name in fnmatch.filter(names, pattern):
            if kind == "DuckLake" or name.replace("_", "").removeprefix("delta").isdigit():
                raise _refusal(folder, kind, name)


def _refusal(folder: str, kind: str, mark: str) -> InputError:
    return InputError(
        f"{folder}: this is a table of {kind} (it has {mark}), whose files may hold deleted and superseded "
        "rows. Export its current rows as plain Parquet, or read it in Python and fit the table"
    )
