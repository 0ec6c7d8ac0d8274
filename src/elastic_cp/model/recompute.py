"""Recomputes a result's loss from its factors and the input, in float64, without the fit's kernels."""

import functools
import itertools
import math
import tempfile
import threading
from collections.abc import Iterator, Sequence

import numpy as np

from elastic_cp import libraries
from elastic_cp.model.baseline import null_needs_only_margins
from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Baseline, Score
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Settings
from elastic_cp.model.zeros import ZERO, AllCells, Cells, beyond_absent

MOST_MODES = 8


class Recomputation:
    """Takes the entries in one pass, in any order. The rows of each factor are its layers, in order."""

    def __init__(
        self,
        settings: Settings,
        factors: Sequence[Array],
        weights: Sequence[float] | Array,
        grid: Sequence[int],
        slice_mode: int,
        layer_sizes: Sequence[Sequence[int]],
        expected_nnz: int = 0,
    ) -> None:
        self._loss = loss_named(settings.loss)
        self._seed = settings.seed
        if len(factors) > MOST_MODES or any(rows.shape[1] != len(weights) for rows in factors):
            raise ValueError("the factors and the weights do not make a model")
        number = np.float32 if all(rows.dtype == np.float32 for rows in factors) else np.float64
        self._factors = [np.ascontiguousarray(rows, number) for rows in factors]
        self._weights = np.ascontiguousarray(weights, dtype=np.float64)
        self._blocks = math.prod(grid)
        self._layers = [
            [slice(*ends) for ends in itertools.pairwise([0, *itertools.accumulate(sizes)])]
            for sizes in layer_sizes
        ]
        self._margins = [np.zeros(len(rows)) for rows in factors]
        self._margin_locks = [threading.Lock() for _ in factors]

        self._lock = threading.Lock()
        self._nnz = 0
        self._terms: list[tuple[float, float, float]] = []
        """For each batch: its own cells' loss, what they cost beyond absent cells, and its baseline term."""
        # The null loss may need the entries again once the margins are known.
        shape = [len(rows) for rows in factors]
        needs_second_pass = not (
            self._loss.signed or null_needs_only_margins(self._loss, shape, expected_nnz)
        )
        self._kept = tempfile.TemporaryFile() if needs_second_pass else None  # noqa: SIM115
        self._kept_batches = 0

    def add(self, indices: Sequence[Array], values: Array) -> None:
        """Adds cells that no other call names. Several threads may call this at once."""
        cells = [np.ascontiguousarray(rows, np.int64) for rows in indices]
        x = np.ascontiguousarray(values, np.float64)
        if not x.all():
            cells, x = [rows[x != 0] for rows in cells], x[x != 0]
        if not len(x):
            return
        for mode, rows in enumerate(cells):
            self._add_to_margin(mode, rows, x)
        loss = self._loss
        m = _evaluate(self._factors, self._weights, cells)
        own = float(loss.value(x, m).sum())
        beyond = own if loss.positive else own - float(loss.value(ZERO, m).sum())
        reference = loss.value(x, ZERO) if loss.signed else loss.saturated(x)

        with self._lock:
            self._nnz += len(x)
            self._terms.append((own, beyond, float(reference.sum())))
            if self._kept is not None:
                np.save(self._kept, x, allow_pickle=False)
                for rows, factor in zip(cells, self._factors, strict=True):
                    np.save(self._kept, rows.astype(np.min_scalar_type(len(factor))), allow_pickle=False)
                self._kept_batches += 1

    def result(self) -> tuple[Score, Baseline]:
        """Call it once, after the last `add`."""
        loss = self._loss
        own, beyond, reference = (math.fsum(terms[i] for terms in self._terms) for i in range(3))
        dense = self._nnz == math.prod(len(rows) for rows in self._factors)
        total = float(self._margins[0].sum())

        value, variance, null = own if dense else beyond, 0.0, 0.0
        for index, layers in enumerate(itertools.product(*self._layers)):
            margins = [margin[layer] for margin, layer in zip(self._margins, layers, strict=True)]
            cells = AllCells(self._seed, index, self._blocks, margins)
            if not dense:
                rows = [factor[layer] for factor, layer in zip(self._factors, layers, strict=True)]
                score = cells.cost(
                    loss, rows, self._weights, functools.partial(_evaluate, rows, self._weights)
                )
                value += score.loss
                variance += score.variance
            if not (loss.signed or loss.positive):
                null += cells.null_cost(loss, total)

        if loss.signed:
            return Score(value, variance), Baseline(reference, 0.0)
        return Score(value, variance), Baseline(null + self._null_at_nonzeros(total), reference)

    def _add_to_margin(self, mode: int, rows: Array, x: Array) -> None:
        margin, first, end = self._margins[mode], int(rows.min()), int(rows.max()) + 1
        if first < 0 or end > len(margin) or len(rows) != len(x):
            raise IndexError("a cell lies outside the factors")
        if end - first > len(rows):
            with self._margin_locks[mode]:
                _call("add_magnitudes", margin, 0, rows, x, len(x))
            return
        sums = np.zeros(end - first)
        _call("add_magnitudes", sums, first, rows, x, len(x))
        with self._margin_locks[mode]:
            margin[first:end] += sums

    def _null_at_nonzeros(self, total: float) -> float:
        if self._kept is None:
            used = np.concatenate([margin[margin > 0] for margin in self._margins])
            return -total * math.log(total) - float(used @ np.log(used / total))
        shares = [margin / total for margin in self._margins]
        null = 0.0
        for x, cells in self._kept_entries():
            mean = np.asarray(
                total * math.prod(share[rows] for share, rows in zip(shares, cells, strict=True))
            )
            null += beyond_absent(self._loss, x, self._loss.model_for(mean))
        return null

    def _kept_entries(self) -> Iterator[tuple[Array, Cells]]:
        assert self._kept is not None
        with self._kept as kept:
            kept.seek(0)
            for _ in range(self._kept_batches):
                yield np.load(kept), [np.load(kept) for _ in self._factors]


def _evaluate(factors: Sequence[Array], weights: Array, cells: Cells) -> Array:
    """The model at cells that lie within the factors, which are contiguous."""
    indices = [np.ascontiguousarray(rows, np.int64) for rows in cells]
    structs = [
        (libraries.address(rows), libraries.address(of_cells))
        for rows, of_cells in zip(factors, indices, strict=True)
    ]
    m, shape = np.empty(len(indices[0])), (len(factors), factors[0].itemsize)
    _call("evaluate", np.array(structs, np.uint64), *shape, weights, len(weights), len(m), m)
    return m


def _call(name: str, *arguments: object) -> None:
    libraries.call(libraries.load("model", "recompute"), name, *arguments)
