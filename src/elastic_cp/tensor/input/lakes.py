"""Table formats whose folders keep superseded files, so that only their logs say which ones count."""

import os
import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from functools import cache

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp.errors import InputError
from elastic_cp.tensor.source import InputOptions

SNAPSHOT_KEY = b"elastic_cp.snapshot_of"
"""In the copy that a client makes of a table's current rows."""
_MARKS = {
    "_delta_log": "Delta Lake",
    ".hoodie": "Hudi",
    r"metadata/(v\d+|\d{5}-[-0-9a-f]+)(\.gz)?\.metadata\.json(\.gz)?": "Iceberg",
    r"snapshot/snapshot-\d+": "Paimon",
    r"_versions/\d+\.manifest": "Lance",
    "_spark_metadata": "Spark streaming",
}
_DUCKLAKE = re.compile(r"(.*)/(ducklake-[^/]*\.parquet)")
_NAMED_BY_A_LAKE = re.compile(r"(?!.*part-\d+-).*[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
"""Spark's plain exports have a UUID too, after `part-00000-`."""
_WRITE = re.compile(r"\btid-(\d+)-")
_HIVE = re.compile(r"(.*?)/((?:base|(?:delete_)?delta_\d{7,})_\d{7,}(?:_v?\d+)*)/")


def refuse_lake(
    folder: str, exists: Callable[[str], bool], names_in: Callable[[str], Collection[str]]
) -> None:
    """Raises InputError if the folder is the root of such a table."""
    for mark, kind in _MARKS.items():
        name, _, inner = mark.partition("/")
        path = os.path.join(folder, name)
        if exists(path) and (found := not inner or [n for n in names_in(path) if re.fullmatch(inner, n)]):
            raise _refusal(folder, kind, name if found is True else f"{name}/{max(found, key=_version)}")


def _version(name: str) -> tuple[int, str]:
    return int(re.findall(r"\d+", name)[0]), name


def check_snapshot(schema: pa.Schema, options: InputOptions) -> None:
    """Refuses what needs an order of the rows, or files that stay the same."""
    if not (table := (schema.metadata or {}).get(SNAPSHOT_KEY, b"").decode(errors="replace")):
        return
    if options.keeps_times:
        raise InputError(
            f"{table}: a dataset cannot tell which rows of this table it has, or follow its deletes; "
            "fit the table itself, or add its new rows as files or as a frame in Python"
        )
    if options.key:
        raise InputError(
            f"{table}: its rows have no order, so --key cannot tell which of two is the last; "
            "merge them in the table, or fit a sorted frame of it in Python"
        )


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


def shown_by_footer(path: str, footer: pq.FileMetaData, schema: pa.Schema) -> str | None:
    """Iceberg may keep its metadata anywhere. Its writers number the fields and name each file by a UUID.

    An export keeps those numbers, and Arrow also the footer's keys, so neither is a mark by itself.
    """
    name, keys = os.path.basename(path), footer.metadata or {}
    if b"iceberg.schema" in keys and b"ARROW:schema" not in keys:
        return _cause("Iceberg", "iceberg.schema in its footer")
    if _NAMED_BY_A_LAKE.match(name) and (
        b"iceberg.schema" in keys or all(b"PARQUET:field_id" in (field.metadata or {}) for field in schema)
    ):
        return _cause("Iceberg", "numbered fields, in files that are named by a UUID")
    return None


class Commits:
    """Databricks writes plain folders, but keeps the parts of failed and replaced writes in them for days.

    A part's name has its write's number. Files beside it say that the write began, and what it committed.
    """

    def __init__(self, names_in: Callable[[str], Collection[str]], content: Callable[[str], bytes]) -> None:
        self._names_in, self._content = names_in, content
        self._marks = cache(self._read_marks)

    def check(self, path: str) -> None:
        """Raises InputError for a part that does not count."""
        folder, name = os.path.split(path)
        if write := _WRITE.search(name):
            started, added, removed = self._marks(folder)
            is_committed = name in added[write[1]] if write[1] in added else write[1] not in started
            if name in removed or not is_committed:
                raise InputError(
                    f"{path}: this part is of a write that failed, is under way or was replaced, since the "
                    "folder's _committed_ files do not keep it. Run Databricks' VACUUM on the folder, or "
                    "name only the parts that count"
                )

    def _read_marks(self, folder: str) -> tuple[set[str], dict[str, set[str]], set[str]]:
        started, added, removed = set(), {}, set()
        for name in self._names_in(folder):
            if name.startswith("_started_"):
                started.add(name.removeprefix("_started_"))
            elif name.startswith("_committed_") and "." not in name:
                try:
                    commit = msgspec.json.decode(self._content(f"{folder}/{name}"), type=_Commit)
                except msgspec.DecodeError as error:
                    raise InputError(f"{folder}/{name}: does not say which parts count ({error})") from None
                added[name.removeprefix("_committed_")] = commit.added
                removed |= commit.removed
        return started, added, removed


class _Commit(msgspec.Struct):
    added: set[str] = set()
    removed: set[str] = set()


def _refusal(folder: str, kind: str, mark: str) -> InputError:
    return InputError(f"{folder}: {_cause(kind, mark, f'{folder}/{mark}')}")


def _cause(kind: str, mark: str, newest: str | None = None) -> str:
    if kind == "Delta Lake":
        advice = "Name the table's own folder and nothing else, with delta: before s3://, or export"
    elif kind == "Iceberg":
        which = f", which is {newest} unless that commit failed" if newest else ""
        advice = (
            "Only its catalog knows which count, so name it as iceberg:CATALOG.NAMESPACE.TABLE, or name its "
            f"current .metadata.json{which}. Or export"
        )
    else:
        advice = "Read it in Python and fit the table, or export"
    return (
        f"this is a table of {kind} (it has {mark}), whose files may hold deleted and superseded "
        f"rows. {advice} its current rows as plain Parquet"
    )
