"""A result folder, read lazily."""

import contextlib
import copy
import math
import os
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from elastic_cp import objects
from elastic_cp.client.results.cells import as_cells
from elastic_cp.client.results.factor import Factor, damage_named
from elastic_cp.client.results.held import HeldFolder
from elastic_cp.client.results.layout import PARTS, PREVIOUS, SUMMARY, SUMS
from elastic_cp.client.results.mirror import Mirror
from elastic_cp.client.results.old_closed_dates import with_closed_dates_in_doubt
from elastic_cp.client.results.prediction import RowsByLabel, predict, predict_smoothed
from elastic_cp.client.results.sum_files import read_sums
from elastic_cp.client.results.summary import Summary
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.model.prediction.smoothed_model import smoothed_odds
from elastic_cp.model.problem import is_sparse
from elastic_cp.tensor.arrays import as_arrow, as_numpy
from elastic_cp.tensor.factor_files import LABEL, mode_folder
from elastic_cp.tensor.sums.tables import Sums

if TYPE_CHECKING:
    import pyttb
    import tensorly.cp_tensor

T = TypeVar("T")


class ResultFolder:
    """Weights and labelled factors. Opening one reads only `result.json`.

    The model at a cell is the sum over r of `weights[r]` times the product of the modes' columns `c<r>`.
    `labels`, `matrix` and `factor` give a mode's rows in the order of their labels, as `to_ktensor` does.
    """

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.location = objects.absolute(path)
        self._scratch = HeldFolder() if objects.is_url(path) else None
        self._mirror = Mirror(self.location, self._scratch.folder) if self._scratch else None
        self.path = self._mirror.folder if self._mirror else Path(path).absolute()
        """A folder of this machine. If `location` is a URL, it is a copy that is filled as needed."""
        self.as_opened = self._summary_bytes()
        """The bytes of `result.json`, by which a writer knows that it replaces this very result."""
        self.summary = with_closed_dates_in_doubt(Summary.read(self.path))
        """Everything in `result.json`."""
        self.modes = tuple(self.summary.modes)
        self.shape = tuple(self.summary.shape)
        self.rank = self.summary.rank
        self.weights: Array = np.array(self.summary.weights)
        self.converged = self.summary.converged
        self.loss = self.summary.loss
        self.fit = self.summary.fit
        self.predictive_interval = self.summary.predictive_interval
        self.components = tuple(f"c{number}" for number in range(self.rank))
        self.exported_modes = tuple(mode for mode in self.modes if mode not in self.summary.omitted_modes)
        self._orders: dict[str, pa.Array] = {}
        self._by_label: dict[str, RowsByLabel] = {}

    def __repr__(self) -> str:
        return f"<Result {self.location}: rank {self.rank}, fit {self.fit:.4f}, converged={self.converged}>"

    def __copy__(self) -> Self:
        twin = object.__new__(type(self))
        vars(twin).update(vars(self))
        return twin

    def __deepcopy__(self, memo: dict[int, object]) -> Self:
        """The files are shared, since nothing writes to them."""
        twin = copy.copy(self)
        twin.summary, twin.weights, twin._by_label = (
            copy.deepcopy(self.summary, memo),
            self.weights.copy(),
            {},
        )
        return twin

    def __getstate__(self) -> tuple[str, Summary, dict[Path, bytes]]:
        """Temporary files go along, since they end with this object."""
        paths = filter(Path.is_file, self.path.rglob("*")) if self._scratch and not self._mirror else ()
        return self.location, self.summary, {path.relative_to(self.path): path.read_bytes() for path in paths}

    def __setstate__(self, state: tuple[str, Summary, dict[Path, bytes]]) -> None:
        location, summary, files = state
        if files:
            scratch = HeldFolder()
            for name, content in files.items():
                (path := scratch.folder / "result" / name).parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(content)
            ResultFolder.__init__(self, scratch.folder / "result")
            self.hold(scratch)
        else:
            ResultFolder.__init__(self, location)
        self.summary = summary
        summary.check_unchanged(self.path)

    def hold(self, scratch: HeldFolder) -> None:
        """Keeps the temporary folder that the result lies in, for as long as it or a copy is in use."""
        self._scratch = scratch

    @property
    def nonnegative(self) -> bool:
        """Whether columns are shares that sum to 1. Otherwise they have length 1."""
        return loss_named(self.summary.loss_name).nonnegative

    def previous_factor(self, mode: str) -> pa.Table | None:
        """The factor that the job was warm-started from. A private long mode's is not kept."""
        path = previous_file(self.path, mode)
        try:
            with damage_named(path):
                # `read_table` would import Arrow's datasets, and pandas with them: a quarter of a second.
                table = pq.ParquetFile(path).read() if path.exists() else None
        finally:
            self.check_unchanged()
        if table is None:
            return None
        with contextlib.suppress(
            pa.ArrowException, InputError
        ):  # The nodes kept dates as text, and truths as integers.
            if (kind := self.stored(mode).label_type) in (pa.date32(), pa.bool_(), pa.uint64()):
                table = table.set_column(0, LABEL, table[LABEL].cast(kind))
        return table.take(pc.sort_indices(table[LABEL]))

    def sums(self, whose: str) -> Sums | None:
        """Its own sums by day and label, or the earlier ones, as `layout.py` names them."""
        if self._mirror:
            self._mirror.fetch(f"{SUMS}/{whose}")
        try:
            return read_sums(self.path, whose)
        finally:
            self.check_unchanged()

    def check_unchanged(self) -> None:
        """Raises InputError if `path` holds another result by now. Readers call it after they have read."""
        if self._mirror:
            self._mirror.check_unchanged()
        elif self._summary_bytes() != self.as_opened:
            self.summary.check_unchanged(self.path)

    def _summary_bytes(self) -> bytes:
        with contextlib.suppress(OSError):  # `Summary.read` says why.
            return (self.path / SUMMARY).read_bytes()
        return b""

    def is_at(self, place: str | os.PathLike[str]) -> bool:
        if self._mirror or objects.is_url(place):
            return objects.absolute(place) == self.location
        return Path(place).resolve() == self.path.resolve()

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
        return self.stored(mode).table(self._order(mode))

    def labels(self, mode: str) -> pa.Array:
        labels = self.stored(mode).labels()
        return labels.take(self._order(mode, labels))

    def matrix(self, mode: str) -> Array:
        """The factor as (rows, rank)."""
        return self.stored(mode).matrix(as_numpy(self._order(mode)))

    def _order(self, mode: str, labels: pa.Array | None = None) -> pa.Array:
        """The stored rows, by label."""
        if mode not in self._orders:
            labels = self.stored(mode).labels() if labels is None else labels
            are_integers = pa.types.is_integer(labels.type)  # NumPy sorts those several times as fast.
            self._orders[mode] = (
                as_arrow(np.argsort(as_numpy(labels))) if are_integers else pc.sort_indices(labels)
            )
        return self._orders[mode]

    def stored(self, mode: str) -> Factor:
        """The factor with its rows in the order of its files, which is that of the job's layers."""
        return Factor(self.path, self.summary, mode, self.files(mode), self.components)

    def parts(self, mode: str) -> Iterator[tuple[pa.Array, Array]]:
        """The labels and rows of a factor, a few tens of megabytes at a time, in no useful order."""
        return self._kept_for(self.stored(mode).parts())

    def map_parts(self, mode: str, work: Callable[[Array], T]) -> list[T]:
        """`work` of the rows of each part, on all cores."""
        return self.stored(mode).map_parts(work)

    def groups(self, mode: str) -> list[Iterator[tuple[pa.Array, Array]]]:
        """The same parts by row group, for threads to read side by side."""
        return [self._kept_for(group) for group in self.stored(mode).groups()]

    def predict(self, cells: Any) -> Array:
        """The model's value at each cell, or NaN where the result does not know a label.

        `cells` is a table or a dict with a column for each mode, or the timestamps that it was made from.
        """
        return predict(*self._asked(cells), self.weights)

    def predict_smoothed(self, cells: Any) -> Array:
        """As `predict`, from the model that the predictive fit scores, which suits counts not yet seen.

        It gives no label that has counts a rate of zero. Only non-negative factors are smoothed.
        """
        if not self.nonnegative or self.summary.only_given:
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
        table = as_cells(self.summary, cells)
        self.check_unchanged()
        for mode in self.modes:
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
        if (indices := self.indices(mode)) is None:
            return np.asfortranarray(self.matrix(mode), np.float64)
        whole = np.zeros((indices[1], self.rank), order="F")
        whole[as_numpy(self.labels(mode)) - indices[0]] = self.matrix(mode)
        return whole

    def indices(self, mode: str) -> tuple[int, int] | None:
        """Where a mode's labels are coordinates: the first, and how many there are."""
        if mode in self.summary.erased_indices or not pa.types.is_integer(self.stored(mode).label_type):
            return self.summary.erased_indices.get(mode)
        least, most = pc.min_max(labels := self.stored(mode).labels()).as_py().values()
        if (first := self.summary.first_index) is None:  # Data in memory has a row for every index.
            count = len(labels) + self.summary.erased_labels.get(mode, 0)
            return (0, count) if least >= 0 and most < count else None
        if self.summary.options.get("first_index") != 0:
            first = 1  # Format 2 gives 0 for every `sptensor`. One that does count from 0 has that label.
        return min(first, least), most + 1 - min(first, least)

    def _kept_for(self, parts: Iterator[T]) -> Iterator[T]:
        """The files may last only as long as this object."""
        yield from parts


def previous_file(result: Path, mode: str, kind: str = "") -> Path:
    return result / PREVIOUS / f"{Path(mode_folder(mode)).name}{kind}.parquet"
