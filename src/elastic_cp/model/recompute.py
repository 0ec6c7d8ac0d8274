"""Recomputes a result's loss from its factors and the input, in float64 NumPy, without the native kernels."""

import functools
import itertools
import math
import tempfile
import threading
from collections.abc import Iterator, Sequence

import numpy as np

from elastic_cp.model.baseline import null_needs_only_margins
from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Baseline, Score
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Settings
from elastic_cp.model.zeros import ZERO, AllCells, Cells, beyond_absent

CHUNK_NUMBERS = 1 << 19
"""Cells times rank in one product. Smaller, and threads queue for the interpreter lock; larger, and it
leaves the cache."""
SHORT_MODE = 1 << 16
"""A mode with fewer rows is converted to float64 once. A longer one is converted as it is read."""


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
        self._factors = [rows.astype(np.float64) if len(rows) < SHORT_MODE else rows for rows in factors]
        self._weights = np.asarray(weights, dtype=np.float64)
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
        cells, x = list(indices), values.astype(np.float64)
        if not x.all():
            cells, x = [rows[x != 0] for rows in cells], x[x != 0]
        loss = self._loss
        m = _evaluate(self._factors, self._weights, cells)
        own = float(loss.value(x, m).sum())
        beyond = own if loss.positive else own - float(loss.value(ZERO, m).sum())
        reference = loss.value(x, ZERO) if loss.signed else loss.saturated(x)

        sizes = np.abs(x)
        for margin, lock, rows in zip(self._margins, self._margin_locks, cells, strict=True):
            if len(margin) <= len(rows):
                sums = np.bincount(rows.astype(np.intp, copy=False), sizes, len(margin))
                with lock:
                    margin += sums
            else:
                with lock:
                    np.add.at(margin, rows, sizes)
        with self._lock:
            self._nnz += len(x)
            self._terms.append((own, beyond, float(reference.sum())))
            if self._kept is not None:
                for column in (x, *cells):
                    np.save(self._kept, column, allow_pickle=False)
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
    m = np.empty(len(cells[0]))
    chunk = max(CHUNK_NUMBERS // len(weights), 1)
    for start in range(0, len(m), chunk):
        part = slice(start, start + chunk)
        product = factors[0].take(cells[0][part], axis=0).astype(np.float64, copy=False)
        for rows, indices in zip(factors[1:], cells[1:], strict=True):
            product *= rows.take(indices[part], axis=0)
        m[part] = np.einsum("ij,j->i", product, weights)  # BLAS would start threads under the callers'.
    return m
