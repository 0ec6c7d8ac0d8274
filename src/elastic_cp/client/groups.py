"""A name in `--by` that is no mode of the result, but a column of a `--lookup` of one."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from elastic_cp.client.options import Options, checked
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.factor_files import LABEL
from elastic_cp.tensor.input.columns.derived import column_with, looked_up
from elastic_cp.tensor.input.lookups import Lookup, giving
from elastic_cp.tensor.source import InputOptions, Mode


class Grouping(NamedTuple):
    name: str
    mode: str
    lookup: Lookup
    column: Mode
    reading: InputOptions

    def of(self, labels: pa.Array, is_due: Array | bool = True) -> Array:
        """Each label's group. Only one that is not due may have none, which is an empty text."""
        groups = np.array(looked_up(self.lookup, self.name, labels, self.column, self.reading).to_pylist())
        for at in np.flatnonzero(is_due & (groups == "")):
            raise InputError(self.lookup.lacking(labels[at].as_py(), self.name))
        return groups


def groupings(result: ResultFolder, by: Sequence[str], given: Any) -> dict[str, Grouping]:
    """By name. Without any `given` lookups, the result's own count."""
    reading = result.summary.reading()
    lookups = InputOptions.for_new_job(checked(result.rank, Options(lookup=given))).lookup or reading.lookup
    found = ((name, giving(name, lookups)) for name in by if name not in result.modes)
    modes = ((name, result.summary.names.called(own.column) or own.column, own) for name, own in found if own)
    return {name: Grouping(name, mode, own, _column(result, mode), reading) for name, mode, own in modes}


def _column(result: ResultFolder, mode: str) -> Mode:
    has_bytes = (result.summary.typed_modes or {}).get(mode) == "bytes"
    firsts = result.files(mode)[:1] if mode in result.exported_modes else []
    kind = next((pq.read_schema(path).field(LABEL).type for path in firsts), pa.string())
    return replace(column_with(pa.nulls(0, kind)), as_hex=has_bytes)


def modes_behind(by: Sequence[str], grouped: dict[str, Grouping]) -> list[str]:
    return [grouped[name].mode if name in grouped else name for name in by]
