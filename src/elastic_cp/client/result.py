"""A result folder, read lazily."""

import contextlib
import os
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from elastic_cp.client.lookup import ABSENT, RowLookup
from elastic_cp.client.staging import PREVIOUS, REPORT, write_whole
from elastic_cp.client.summary import Summary
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.tensor.arrays import as_numpy
from elastic_cp.tensor.factor_files import LABEL, mode_folder

if TYPE_CHECKING:
    import pyttb
    import tensorly.cp_tensor

_PART_NUMBERS = 1 << 23


class Result:
    """Weights and labelled factors. Opening one reads only `result.json`.

    The model at a cell is the sum over r of `weights[r]` times the product of the modes' columns `c<r>`.
    `labels`, `matrix` and `factor` give a mode's rows in the same, otherwise arbitrary, order.
    """

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(path).absolute()
        self.summary = Summary.read(self.path)
        """Everything in `result.json`."""
        self.modes = tuple(self.summary.modes)
        self.shape = tuple(self.summary.shape)
        self.rank = self.summary.rank
        self.weights: Array = np.array(self.summary.weights)
        self.converged = self.summary.converged
        self.loss = self.summary.loss
        self.fit = self.summary.fit
        self.components = tuple(f"c{number}" for number in range(self.rank))
        self.exported_modes = tuple(mode for mode in self.modes if mode not in self.summary.omitted_modes)
        self._loaded: dict[str, tuple[RowLookup, pa.DataType, Array]] = {}

    def __repr__(self) -> str:
        return f"<Result {self.path}: rank {self.rank}, fit {self.fit:.4f}, converged={self.converged}>"

    @property
    def nonnegative(self) -> bool:
        """Whether columns are shares that sum to 1. Otherwise they have length 1."""
        return loss_named(self.summary.loss_name).nonnegative

    def previous_factor(self, mode: str) -> pa.Table | None:
        """The factor that the job was warm-started from. A result keeps all but the long mode's."""
        path = previous_file(self.path, mode)
        with _damage_named(path):
            return pq.read_table(path) if path.exists() else None

    def mode_index(self, mode: str) -> int:
        if mode not in self.modes:
            raise InputError(f"{self.path} has no mode {mode!r}; its modes are {', '.join(self.modes)}")
        return self.modes.index(mode)

    def files(self, mode: str) -> list[Path]:
        """The Parquet files of a mode's factor, in the order of its rows."""
        self.mode_index(mode)
        if mode not in self.exported_modes:
            raise InputError(f"{self.path} was exported without the mode {mode!r}")
        return sorted((self.path / mode_folder(mode)).glob("*.parquet"))

    def factor(self, mode: str) -> pa.Table:
        """The columns `label` and `c0`, `c1`, ... Use `.to_pandas()` or `polars.from_arrow` to convert it."""
        return pa.Table.from_batches(list(self._batches(mode, [LABEL, *self.components])))

    def labels(self, mode: str) -> pa.Array:
        parts = [batch.column(LABEL) for batch in self._batches(mode, [LABEL])]
        if sum(part.nbytes for part in parts) >= 2**31 and parts[0].type == pa.string():
            parts = [part.cast(pa.large_string()) for part in parts]
        return pa.concat_arrays(parts)

    def matrix(self, mode: str) -> Array:
        """The factor as (rows, rank)."""
        whole, start = np.empty(0), 0
        for _, part in self.parts(mode):
            if not start:
                whole = np.empty((self.shape[self.mode_index(mode)], self.rank), part.dtype)
            whole[start : start + len(part)] = part
            start += len(part)
        return whole

    def parts(self, mode: str) -> Iterator[tuple[pa.Array, Array]]:
        """The labels and rows of a factor, a few tens of megabytes at a time."""
        for batch in self._batches(mode, [LABEL, *self.components]):
            yield batch.column(LABEL), np.stack([as_numpy(batch.column(c)) for c in self.components]).T

    def predict(self, cells: Any) -> Array:
        """The model's value at each cell, or NaN where the result does not know a label.

        `cells` is a table or a dict with a column of labels for each mode. The factors stay in memory.
        """
        table = pa.table(cells)
        rows = {}
        for mode in self.modes:
            if mode not in table.column_names:
                raise InputError(f"the cells have no column {mode!r}; they need {', '.join(self.modes)}")
            lookup, label_type, _ = self._load(mode)
            if table[mode].null_count:
                raise InputError(f"the column {mode!r} has an empty label")
            try:
                labels = table[mode].combine_chunks().cast(label_type)
            except pa.ArrowException as error:
                raise InputError(f"the labels of {mode!r} are of type {label_type}: {error}") from None
            rows[mode] = lookup.rows(_comparable(labels))

        values = np.empty(table.num_rows)
        step = _PART_NUMBERS // self.rank
        for start in range(0, len(values), step):
            part = slice(start, start + step)
            product = self.weights
            for mode in self.modes:
                product = product * self._load(mode)[2][rows[mode][part]]
            values[part] = product.sum(axis=1)
        values[np.any([found == ABSENT for found in rows.values()], axis=0)] = np.nan
        return values

    def to_ktensor(self) -> "pyttb.ktensor":
        """For pyttb. Each mode's rows are in the order of their labels, so index i is the i-th smallest."""
        import pyttb

        return pyttb.ktensor(self._sorted_matrices(), self.weights.copy())

    def to_cp_tensor(self) -> "tensorly.cp_tensor.CPTensor":
        """For TensorLy, with rows as in `to_ktensor`."""
        import tensorly

        factors = [tensorly.tensor(matrix) for matrix in self._sorted_matrices()]
        return tensorly.cp_tensor.CPTensor((tensorly.tensor(self.weights), factors))

    def report(
        self,
        path: str | os.PathLike[str] | None = None,
        *,
        show: Sequence[str] = (),
        hide: Sequence[str] = (),
    ) -> Path:
        """Writes the HTML report, by default into the result. The long mode is left out unless shown."""
        from elastic_cp.client.report import report_page

        target = self.path / REPORT if path is None else Path(path)
        write_whole(target, report_page(self, show, hide))
        return target

    def _sorted_matrices(self) -> list[Array]:
        orders = {mode: as_numpy(pc.sort_indices(self.labels(mode))) for mode in self.modes}
        return [np.asfortranarray(self.matrix(mode)[order], np.float64) for mode, order in orders.items()]

    def _load(self, mode: str) -> tuple[RowLookup, pa.DataType, Array]:
        if mode not in self._loaded:
            labels = self.labels(mode)
            self._loaded[mode] = RowLookup(_comparable(labels)), labels.type, self.matrix(mode)
        return self._loaded[mode]

    def _batches(self, mode: str, columns: list[str]) -> Iterator[pa.RecordBatch]:
        files, rows, size = self.files(mode), 0, self.shape[self.mode_index(mode)]
        if Summary.read(self.path).identity != self.summary.identity:
            raise InputError(f"{self.path} was overwritten after it was opened; open it again")
        for path in files:
            with _damage_named(path), pq.ParquetFile(path) as file:
                if missing := set(columns).difference(file.schema_arrow.names):
                    raise InputError(f"{path} is damaged: it has no column {min(missing)}")
                rows += file.metadata.num_rows
                if rows <= size and file.metadata.num_rows:
                    yield from file.iter_batches(_PART_NUMBERS // self.rank, columns=columns)
        if rows != size:
            raise InputError(f"{self.path} is damaged: the mode {mode!r} has {rows:,} rows, not {size:,}")


def previous_file(result: Path, mode: str) -> Path:
    return result / PREVIOUS / f"{Path(mode_folder(mode)).name}.parquet"


def _comparable(labels: pa.Array) -> pa.Array:
    return labels.cast(pa.int64() if pa.types.is_signed_integer(labels.type) else pa.large_string())


@contextlib.contextmanager
def _damage_named(path: Path) -> Iterator[None]:
    try:
        yield
    except (OSError, pa.ArrowInvalid) as error:
        raise InputError(f"{path} cannot be read: {error}") from error
