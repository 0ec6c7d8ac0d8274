"""Table formats whose folders keep superseded files, so that only their logs say which ones count."""

import os
import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable

from elastic_cp.errors import InputError

_MARKS = {
    "_delta_log": "Delta Lake",
    ".hoodie": "Hudi",
    r"metadata/(v\d+|\d{5}-[-0-9a-f]+)(\.gz)?\.metadata\.json(\.gz)?": "Iceberg",
    r"snapshot/snapshot-\d+": "Paimon",
    r"_versions/\d+\.manifest": "Lance",
    "_spark_metadata": "Spark streaming",
}
_DUCKLAKE = re.compile(r"(.*)/(ducklake-[^/]*\.parquet)")
_HIVE = re.compile(r"(.*?)/((?:base|(?:delete_)?delta_\d{7,})_\d{7,}(?:_v?\d+)*)/")


def refuse_lake(
    folder: str, exists: Callable[[str], bool], names_in: Callable[[str], Collection[str]]
) -> None:
    """Raises InputError if the folder is the root of such a table."""
    for mark, kind in _MARKS.items():
        name, _, inner = mark.partition("/")
        path = os.path.join(folder, name)
        if exists(path) and (found := not inner or [n for n in names_in(path) if re.fullmatch(inner, n)]):
            raise _refusal(folder, kind, name if found is True else f"{name}/{found[0]}")


def refuse_by_names(paths: Iterable[str]) -> None:
    """The same for formats that leave no mark but their files' names. A lone Hive base is current."""
    bases = defaultdict(set)
    for path in paths:
        if found := _DUCKLAKE.fullmatch(path):
            raise _refusal(found[1], "DuckLake", found[2])
        if found := _HIVE.match(path):
            bases[found[1]].add(found[2])
            if "delta" in found[2] or len(bases[found[1]]) > 1:
                raise _refusal(found[1], "Hive transactional", found[2])


def _refusal(folder: str, kind: str, mark: str) -> InputError:
    return InputError(
        f"{folder}: this is a table of {kind} (it has {mark}), whose files may hold deleted and superseded "
        "rows. Export its current rows as plain Parquet, or read it in Python and fit the table"
    )
