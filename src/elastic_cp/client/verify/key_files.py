"""The Parquet file in which one machine tells the others its rows' keys, as digests salted by the job."""

import json
from collections.abc import Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp.client.results.staging_folder import check_file, replacing
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, as_numpy
from elastic_cp.tensor.input.formats import damage

FORMAT = 1
_MARK = b"elastic_cp.keys"
_SCHEMA = pa.schema({"high": pa.uint64(), "low": pa.uint64(), "file": pa.int64()})


class KeyFile:
    files: list[int]
    """The input files that it covers, by their numbers in the job's order."""

    def __init__(self, path: Path, job: str) -> None:
        self._path = path
        with self._damage_reported():
            self._footer = pq.read_metadata(path)
        if _MARK not in (marks := self._footer.metadata or {}):
            raise InputError(f"{path} was not written by `verify --save-keys`")
        said = json.loads(marks[_MARK])
        if (said["format"], said["job"]) != (FORMAT, job):
            raise InputError(f"{path} has the keys of another job, or is from another release")
        self.files, self.rows, self.groups = said["files"], self._footer.num_rows, self._footer.num_row_groups

    def group(self, number: int) -> Iterator[tuple[Array, Array]]:
        """Digests, each with the number of its file."""
        with (
            self._damage_reported(),
            pq.ParquetFile(self._path, metadata=self._footer, page_checksum_verification=True) as file,
        ):
            for batch in file.iter_batches(1 << 20, [number], use_threads=False):
                *digests, files = map(as_numpy, batch.columns)
                yield np.column_stack(digests), files

    def _damage_reported(self) -> AbstractContextManager[None]:
        return damage.reported(str(self._path), lambda: "cut off, or not written by `verify --save-keys`")


def write_keys(
    path: Path,
    job: str,
    files: Sequence[int],
    batches: Iterable[tuple[Array, int]],
    *,
    has_order: bool = False,
) -> None:
    check_file(path, _is_key_file, "file of keys")
    schema = _SCHEMA.insert(2, pa.field("order", pa.uint64())) if has_order else _SCHEMA
    schema = schema.with_metadata({_MARK: json.dumps({"format": FORMAT, "job": job, "files": files})})
    with suppress(OSError):  # `replacing` says what is wrong.
        path.parent.mkdir(parents=True, exist_ok=True)
    with replacing(path) as draft:
        options = {"compression": "none", "use_dictionary": ["file"], "write_page_checksum": True}
        with pq.ParquetWriter(draft, schema, **options) as writer:
            for digests, file in batches:
                columns = [*np.ascontiguousarray(digests.T), np.full(len(digests), file)]
                writer.write_table(pa.table(list(map(as_arrow, columns)), schema=schema))


def _is_key_file(path: Path) -> bool:
    with suppress(pa.ArrowException, OSError):
        return _MARK in (pq.read_metadata(path).metadata or {})
    return False
