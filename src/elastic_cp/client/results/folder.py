"""A result folder, read lazily."""

import contextlib
import math
import os
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from elastic_cp import objects
from elastic_cp.client.results.factor import Factor, damage_named
from elastic_cp.client.results.layout import PARTS, PREVIOUS
from elastic_cp.client.results.mirror import Mirror
from elastic_cp.client.results.prediction import RowsByLabel, as_cells, predict, predict_smoothed
from elastic_cp.client.results.summary import Summary
from elastic_cp.client.scratch import finalize, working_folder
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.model.prediction.smoothing import is_sparse, smoothed_odds
from elastic_cp.resources import work_folder
from elastic_cp.tensor.arrays import as_numpy
from elastic_cp.tensor.factor_files import mode_folder

if TYPE_CHECKING:
    import pyttb
    import tensorly.cp_tensor

T = TypeVar("T")


class ResultFolder:
    """Weights and labelled factors. Opening one reads only `result.json`.

    The model at a cell is the sum over r of `weights[r]` times the product of the modes' columns `c<r>`.
    `labels`, `matrix` and `factor` give a mode's rows in the same, otherwise arbitrary, order.
    """

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.location = objects.absolute(path)
        self._mirror = None
        if objects.is_url(path):
            cleanup = contextlib.ExitStack()
            finalize(self, cleanup.close)
            self._mirror = Mirror(self.location, cleanup.enter_context(working_folder(work_folder())))
        self.path = self._mirror.folder if self._mirror else Path(path).absolute()
        """A folder of this machine. If `location` is a URL, it is a copy that is filled as needed."""
        self.summary = Summary.read(self.path)
        """Everything in `result.json`."""
        self.modes = tuple(self.summary.modes)
        self.shape = tuple(self.summary.shape)
        self.rank = self.summary.rank
        self.weights: Array = np.array(self.summary.weights)
        self.converged = self.summary.converged
        self.loss = self.summary.loss
        self.fit = self.summary.fit
        self.predictive_fit = self.summary.predictive_fit
        self.components = tuple(f"c{number}" for number in range(self.rank))
        self.exported_modes = tuple(mode for mode in self.modes if mode not in self.summary.omitted_modes)
        self._by_label: dict[str, RowsByLabel] = {}

    def __repr__(self) -> str:
        return f"<Result {self.location}: rank {self.rank}, fit {self.fit:.4f}, converged={self.converged}>"

    @property
    def nonnegative(self) -> bool:
        """Whether columns are shares that sum to 1. Otherwise they have length 1."""
        return loss_named(self.summary.loss_name).nonnegative

    def previous_factor(self, mode: str) -> pa.Table | None:
        """The factor that the job was warm-started from. A result keeps all but the long mode's."""
        path = previous_file(self.path, mode)
        try:
            with damage_named(path):
                # `read_table` would import Arrow's datasets, and pandas with them: a quarter of a second.
                return pq.ParquetFile(path).read() if path.exists() else None
        finally:
            self.check_unchanged()

    def check_unchanged(self) -> None:
        """Raises InputError if `path` holds another result by now. Readers call it after they have read."""
        self.summary.check_unchanged(self.path)

    def mode_index(self, mode: str) -> int:
        if mode not in self.modes:
            raise InputError(f"{self.location} has no mode {mode!r}; its modes are {', '.join(self.modes)}")
        return self.modes.index(mode)

    def files(self, mode: str) -> list[Path]:
        """The Parquet files of a mode's factor, in the order of its rows."""
        self.mode_index(mode)
        if mode not in self.exported_modes:
            raise InputError(f"{self.location} was exported without the mode {mode!r}")
        if self._mirror:
            self._mirror.fetch(mode_folder(mode))
        files = sorted((self.path / mode_folder(mode)).glob(PARTS))
        self.check_unchanged()
        return files

    def factor(self, mode: str) -> pa.Table:
        """The columns `label` and `c0`, `c1`, ... Use `.to_pandas()` or `polars.from_arrow` to convert it."""
        return self.stored(mode).table()

    def labels(self, mode: str) -> pa.Array:
        return self.stored(mode).labels()

    def matrix(self, mode: str) -> Array:
        """The factor as (rows, rank)."""
        factor = self.stored(mode)
        whole = factor.empty_matrix()
        factor.fill(whole)
        return whole

    def stored(self, mode: str) -> Factor:
        """The factor with its rows in the order of its files, which is that of the job's layers."""
        return Factor(self.path, self.summary, mode, self.files(mode), self.components)

    def parts(self, mode: str) -> Iterator[tuple[pa.Array, Array]]:
        """The labels and rows of a factor, a few tens of megabytes at a time."""
        return self._kept_for(self.stored(mode).parts())

    def map_parts(self, mode: str, work: Callable[[Array], T]) -> list[T]:
        """`work` of the rows of each part, on all cores."""
        return self.stored(mode).map_parts(work)

    def groups(self, mode: str) -> list[Iterator[tuple[pa.Array, Array]]]:
        """The same parts by row group, for threads to read side by side."""
        return [self._kept_for(group) for group in self.stored(mode).groups()]

    def predict(self, cells: Any) -> Array:
        """The model's value at each cell, or NaN where the result does not know a label.

        `cells` is a table or a dict with a column of labels for each mode. What is read stays in memory.
        """
        return predict(*self._asked(cells), self.weights)

    def predict_smoothed(self, cells: Any) -> Array:
        """As `predict`, from the model that `predictive_fit` scores, which suits counts not yet seen.

        It gives no label that has counts a rate of zero. Only non-negative factors are smoothed.
        """
        if not self.nonnegative:
            return self.predict(cells)
        loss, nnz = loss_named(self.summary.loss_name), self.summary.nnz
        if loss.binary and not is_sparse(nnz, self.shape):
            return smoothed_odds(self.predict(cells), nnz / math.prod(self.shape))
        total = nnz if loss.binary else self.summary.total
        mean_nonzero = float(self.weights.sum() if total is None else loss.model_for(np.array(total))) / nnz
        ones = nnz if loss.binary else None
        return predict_smoothed(
            *self._asked(cells), self.weights, self.summary.slice_mode, mean_nonzero, ones
        )

    def _asked(self, cells: Any) -> tuple[pa.Table, list[RowsByLabel]]:
        table = as_cells(cells)
        for mode in self.modes:
            if mode not in table.column_names:
                raise InputError(f"the cells have no column {mode!r}; they need {', '.join(self.modes)}")
            if mode not in self._by_label:
                self._by_label[mode] = RowsByLabel(mode, self.stored(mode), self.summary.reading())
        return table, [self._by_label[mode] for mode in self.modes]

    def to_ktensor(self) -> "pyttb.ktensor":
        """For pyttb. Rows are in the order of their labels, and coordinates keep their indices."""
        import pyttb

        return pyttb.ktensor(self._sorted_matrices(), self.weights.copy())

    def to_cp_tensor(self) -> "tensorly.cp_tensor.CPTensor":
        """For TensorLy, with rows as in `to_ktensor`."""
        import tensorly

        factors = [tensorly.tensor(matrix) for matrix in self._sorted_matrices()]
        return tensorly.cp_tensor.CPTensor((tensorly.tensor(self.weights), factors))

    def _sorted_matrices(self) -> list[Array]:
        return [self._sorted_matrix(mode) for mode in self.modes]

    def _sorted_matrix(self, mode: str) -> Array:
        """An unused index has no label, and gets a row of zeros."""
        labels, matrix, first = self.labels(mode), self.matrix(mode), self.summary.first_index
        if first is None or not pa.types.is_integer(labels.type):
            return np.asfortranarray(matrix[as_numpy(pc.sort_indices(labels))], np.float64)
        rows = as_numpy(labels) - min(first, pc.min(labels).as_py())
        whole = np.zeros((rows.max() + 1, self.rank), order="F")
        whole[rows] = matrix
        return whole

    def _kept_for(self, parts: Iterator[T]) -> Iterator[T]:
        """The files may last only as long as this object."""
        yield from parts


def previous_file(result: Path, mode: str) -> Path:
    return result / PREVIOUS / f"{Path(mode_folder(mode)).name}.parquet"
