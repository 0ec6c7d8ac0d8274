"""Recomputes a result's loss from its factors and the input, in float64, without the fit's kernels."""

import functools
import itertools
import math
import os
import tempfile
import threading
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np

from elastic_cp import libraries
from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Baseline, Score
from elastic_cp.model.losses import Loss, loss_named
from elastic_cp.model.mask import Mask
from elastic_cp.model.null_model import LEAST_SHARE, MOST_SWEEPS, SETTLED
from elastic_cp.model.problem import EPSILON, Sampling, Settings
from elastic_cp.model.scoring.anchors import Anchors
from elastic_cp.model.scoring.baseline import null_needs_only_margins
from elastic_cp.model.scoring.zeros import (
    LEAST_BLOCK_SAMPLE,
    ZERO,
    AllCells,
    Cells,
    Guidance,
    beyond_absent,
    heavy_count,
)

MOST_MODES = 8
MOST_CELLS_SUMMED = 1 << 27
"""One by one, as a check of the sample. That takes a few seconds."""
_BlockCells = tuple[Callable[[], AllCells], tuple[slice, ...]]
Map = Callable[..., Iterable[Any]]
Terms = tuple[float, float, float]
"""For some cells: their own loss, what they cost beyond absent cells, and their term of the baseline."""


class SecondSum(NamedTuple):
    """The loss again, without the job's own sample of absent cells."""

    loss: float
    variance: float
    null_shift: float
    """What that adds to the null loss."""


class EntrySums:
    """What a loss needs of the nonzeros. Takes them in one pass, in any order."""

    def __init__(
        self,
        loss: Loss,
        factors: Sequence[Array],
        weights: Sequence[float] | Array,
        anchors: Anchors,
        mask: Mask | None = None,
        only_given: bool = False,
    ) -> None:
        if len(factors) > MOST_MODES or any(rows.shape[1] != len(weights) for rows in factors):
            raise ValueError("the factors and the weights do not make a model")
        self.nnz, self.total, self.anchors = 0, 0.0, anchors
        self.margins = [np.zeros(len(rows)) for rows in factors]
        self._loss, self._mask, self._only_given = loss, mask, only_given
        number = np.float32 if all(rows.dtype == np.float32 for rows in factors) else np.float64
        self.factors = [np.ascontiguousarray(rows, number) for rows in factors]
        self._weights = np.ascontiguousarray(weights, dtype=np.float64)
        self._margin_locks = [threading.Lock() for _ in factors]
        self._lock = threading.Lock()
        self._terms: list[Terms] = []
        self._kept: _KeptEntries | None = None

    def add(self, indices: Sequence[Array], values: Array) -> None:
        """Adds cells that no other call names. Several threads may call this at once."""
        cells, x = _nonzeros(indices, values, self._only_given)
        if not len(x):
            return
        for mode, rows in enumerate(cells):
            self._add_to_margin(mode, rows, x)
        loss = self._loss
        if loss.log_link:
            self.anchors.offer(cells)
        m = _evaluate(self.factors, self._weights, cells)
        own = float(loss.of_entries(x, m, observed := _observed(self._mask, cells)).sum())
        beyond = own if loss.positive else own - float(loss.of_entries(ZERO, m, observed).sum())
        reference = loss.of_entries(x, ZERO, observed) if loss.signed else loss.least_of_entries(x, observed)

        with self._lock:
            self.nnz += len(x)
            self.total += float(x.sum())
            self._terms.append((own, beyond, float(reference.sum())))
        if self._kept is not None:
            self._kept.add(x, cells)

    def terms(self) -> Terms:
        own, beyond, reference = (math.fsum(terms[i] for terms in self._terms) for i in range(3))
        return own, beyond, reference

    def _add_to_margin(self, mode: int, rows: Array, x: Array) -> None:
        margin, first, end = self.margins[mode], int(rows.min()), int(rows.max()) + 1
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


class Recomputation(EntrySums):
    """The sums over a whole tensor, and its loss. The rows of each factor are its layers, in order."""

    def __init__(
        self,
        settings: Settings,
        factors: Sequence[Array],
        weights: Sequence[float] | Array,
        grid: Sequence[int],
        slice_mode: int,
        layer_sizes: Sequence[Sequence[int]],
        expected_nnz: int = 0,
        epsilon: float = EPSILON,
        sampling: Sampling = "strata",
        mask: Mask | None = None,
        deviance: float | None = None,
    ) -> None:
        """`deviance` is the job's own, by which it chose the size of its sample."""
        super().__init__(
            loss_named(settings.loss, epsilon),
            factors,
            weights,
            Anchors(layer_sizes, expected_nnz),
            mask,
            settings.only_given,
        )
        self.null_at_entries: float | None = None
        """The `NullSums` of entries that were added elsewhere, if it `needs_entries_again`."""
        self._seed, self._sampling, self._deviance = settings.seed, sampling, deviance
        self._blocks = math.prod(grid)
        self._layers = [
            [slice(*ends) for ends in itertools.pairwise([0, *itertools.accumulate(sizes)])]
            for sizes in layer_sizes
        ]
        # The null loss may need the entries again once the margins are known.
        shape = [len(rows) for rows in factors]
        by_entry = settings.only_given or (mask and self._loss.binary)
        if not self._loss.signed and (
            by_entry or not null_needs_only_margins(self._loss, shape, expected_nnz)
        ):
            self._kept = _KeptEntries(shape)

    @property
    def needs_entries_again(self) -> bool:
        return self._kept is not None

    def add_sums(
        self,
        nnz: int,
        total: float,
        terms: Terms,
        margins: Sequence[tuple[Array | slice, Array]],
        anchors: Array,
    ) -> None:
        """Adds cells that were summed elsewhere. Each margin is some distinct rows, and their sums."""
        self.nnz, self.total = self.nnz + nnz, self.total + total
        self._terms.append(terms)
        self.anchors.add(anchors)
        for margin, (rows, sums) in zip(self.margins, margins, strict=True):
            margin[rows] += sums

    def null_model(self) -> tuple[list[Array], float]:
        """Each mode's shares, and the total. Call it after the last `add`."""
        total = float(self._null[0].sum())
        return [margin / total for margin in self._null], total

    def result(self, map_with: Map = map) -> tuple[Score, Baseline]:
        """Call it once, after the last `add`. `map_with` may be a thread pool's `map`."""
        loss = self._loss
        own, _, reference = self.terms()
        total = float(self._null[0].sum())
        blocks = self._all_cells(self._seed, LEAST_BLOCK_SAMPLE, self._sampling)
        shape = list(map(len, self.factors))
        dark = self._mask.dark_cells(shape) if self._mask else 0
        is_dense = self._only_given or self.nnz + dark == math.prod(shape)
        score = Score(own) if is_dense else self._score(blocks, map_with)
        if loss.signed:
            baseline = Baseline(reference, 0.0)
        else:
            self._null_if_absent = self._null_cost(blocks, map_with)
            baseline = Baseline(self._null_if_absent + self._null_at_nonzeros(total, map_with), reference)
        return baseline.possible(score), baseline

    def without_the_sample(self, map_with: Map = map) -> SecondSum:
        """From every cell if that is affordable, and otherwise from another sample. After `result`."""
        cells = math.prod(map(len, self.factors))
        blocks = self._all_cells(
            self._seed + 1, cells if cells <= MOST_CELLS_SUMMED else LEAST_BLOCK_SAMPLE, "strata"
        )
        null_shift = 0.0 if self._loss.signed else self._null_cost(blocks, map_with) - self._null_if_absent
        score = self._score(blocks, map_with)
        # No absent cell costs less than nothing, whatever peaks both samples have missed.
        return SecondSum(max(score.loss, self.terms()[0]), score.variance, null_shift)

    def _null_cost(self, blocks: list[_BlockCells], map_with: Map) -> float:
        if self._loss.positive or self._only_given:
            return 0.0
        total = float(self._null[0].sum())
        return float(sum(map_with(lambda block: block[0]().null_cost(self._loss, total), blocks)))

    @functools.cached_property
    def _null(self) -> list[Array]:
        """The margins of the null model over all cells. Under a mask, each is fitted in turn."""
        total, mask = self.margins[0].sum(), self._mask
        if self._only_given:
            total *= math.prod(map(len, self.margins)) / self.nnz
            return [np.full(len(margin), total / len(margin)) for margin in self.margins]
        if mask is None:
            return self.margins
        shares, cells = (
            [margin / total for margin in self.margins],
            dict(zip(mask.modes, mask.cells.T, strict=True)),
        )
        for _ in range(MOST_SWEEPS):
            before = list(shares)
            for mode, rows in cells.items():
                others = math.prod(shares[other][cells[other]] for other in cells if other != mode)
                lost = np.bincount(rows, (1 - mask.weights.astype(np.float64)) * others, len(shares[mode]))
                full = self.margins[mode] / np.maximum(1 - lost, LEAST_SHARE)
                total, shares[mode] = full.sum(), full / full.sum()
            if all(np.allclose(shares[mode], before[mode], SETTLED, 0) for mode in cells):
                break
        return [share * total for share in shares]

    def _all_cells(self, seed: int, least_draws: int, sampling: Sampling) -> list[_BlockCells]:
        """Each block's are made when they are needed, since they keep their sample."""
        fullness, total = self.nnz / math.prod(map(len, self.factors)), float(self._null[0].sum())

        def make(block: int, layers: tuple[slice, ...]) -> AllCells:
            margins = [margin[layer] for margin, layer in zip(self._null, layers, strict=True)]
            mask = self._mask
            for mode, layer in enumerate(layers):
                if mask and mode in mask.modes and len(self._layers[mode]) > 1:
                    mask = mask.taken(mode, np.arange(layer.start, layer.stop))
            guidance = Guidance(fullness, lambda: self.anchors.within(layers), self._deviance)
            heavy = heavy_count(margins, total, self.nnz, self._blocks) if sampling == "strata" else None
            return AllCells(
                seed, block, self._blocks, margins, least_draws, guidance=guidance, mask=mask, heavy=heavy
            )

        every = enumerate(itertools.product(*self._layers))
        return [(functools.partial(make, block, layers), layers) for block, layers in every]

    def _score(self, blocks: list[_BlockCells], map_with: Map) -> Score:
        def if_absent(block: _BlockCells) -> Score:
            cells, layers = block
            rows = [factor[layer] for factor, layer in zip(self.factors, layers, strict=True)]
            model = functools.partial(_evaluate, rows, self._weights)
            return cells().cost(self._loss, rows, self._weights, model)

        scores = list(map_with(if_absent, blocks))
        return Score(sum((each.loss for each in scores), self.terms()[1]), sum(e.variance for e in scores))

    def _null_at_nonzeros(self, total: float, map_with: Map) -> float:
        if (kept := self._kept) is None:
            own, null = np.concatenate(self.margins), np.concatenate(self._null)
            logs = np.log(null[own > 0] / total)
            return float(-self.margins[0].sum() * math.log(total) - own[own > 0] @ logs)
        sums = NullSums(self._loss, *self.null_model(), self._mask, self._only_given)
        with kept.file:
            list(map_with(lambda extent: sums.add(*kept.read(*extent)), kept.extents))
        return sums.total() + (self.null_at_entries or 0.0)


class NullSums:
    """What the null model costs at some cells, beyond absent ones. Several threads may add to it."""

    def __init__(
        self, loss: Loss, shares: Sequence[Array], total: float, mask: Mask | None, only_given: bool
    ) -> None:
        self._loss, self._shares, self._total = loss, shares, total
        self._mask, self._only_given = mask, only_given
        self._terms: list[float] = []

    def add(self, indices: Sequence[Array], values: Array) -> None:
        cells, x = _nonzeros(indices, values, self._only_given)
        mean = self._total * math.prod(share[rows] for share, rows in zip(self._shares, cells, strict=True))
        m = self._loss.model_for(np.asarray(mean))
        self._terms.append(beyond_absent(self._loss, x, m, self._only_given, _observed(self._mask, cells)))

    def total(self) -> float:
        return math.fsum(self._terms)


def _nonzeros(indices: Sequence[Array], values: Array, keeps_zeros: bool) -> tuple[list[Array], Array]:
    cells, x = (
        [np.ascontiguousarray(rows, np.int64) for rows in indices],
        np.ascontiguousarray(values, np.float64),
    )
    return (cells, x) if keeps_zeros or x.all() else ([rows[x != 0] for rows in cells], x[x != 0])


def _observed(mask: Mask | None, cells: Cells) -> Array | None:
    return mask.at([cells[mode] for mode in mask.modes]) if mask else None


class _KeptEntries:
    """Batches of entries in an unnamed temporary file. Several threads may add them, or read them."""

    def __init__(self, shape: Sequence[int]) -> None:
        self.file = tempfile.TemporaryFile()  # noqa: SIM115
        self.extents: list[tuple[int, int]] = []
        """Each batch's offset and length, in bytes."""
        self._modes = [f"mode{mode}" for mode in range(len(shape))]
        self._record = np.dtype(
            [("x", np.float64), *zip(self._modes, map(np.min_scalar_type, shape), strict=True)]
        )
        self._lock = threading.Lock()

    def add(self, x: Array, cells: Cells) -> None:
        records = np.rec.fromarrays([x, *cells], self._record)
        with self._lock:
            self.extents.append((self.file.tell(), records.nbytes))
            self.file.write(records.data)
            self.file.flush()

    def read(self, offset: int, length: int) -> tuple[Cells, Array]:
        records = np.frombuffer(os.pread(self.file.fileno(), length, offset), self._record)
        return [records[mode] for mode in self._modes], records["x"]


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
