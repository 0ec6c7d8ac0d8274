"""What a block would cost if all its cells were absent. A loss is that, plus a correction at each nonzero.

The sum is exact where it has a closed form, or the tensor is small or mostly nonzero. Otherwise the
heaviest cells are summed (`heavy.py`), and the rest are estimated from a sample, which follows the margins
for the null model, and the fitted model (`guides.py`) for that. A recomputation from the export finds the
same cells, also from parts.
"""

import functools
import math
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import Score
from elastic_cp.model.losses import Loss, NearZero
from elastic_cp.model.mask import Mask
from elastic_cp.model.null_model import full_margins, full_total
from elastic_cp.model.problem import Problem
from elastic_cp.model.scoring import anchors, guides
from elastic_cp.model.scoring.coverage import Coverage, coverage
from elastic_cp.model.scoring.heavy import HeavyCells, LightCells
from elastic_cp.model.solvers.arithmetic import row_chances

Cells = list[Array]
"""Indices within a block's layers, one array a mode."""

TENSOR_SAMPLE = 1 << 20
LEAST_BLOCK_SAMPLE = 1 << 15
EXACT_TENSOR_CELLS = 1 << 23
"""A tensor with no more cells is summed cell by cell."""
EXACT_CELLS_PER_ENTRY = 2
"""Nor one so full. What its few absent cells cost would be lost in the noise of a sum over all cells."""
HEAVY_CELLS_PER_ENTRY = 2
"""One would do for a block whose own nonzeros were counted. A verification in parts knows only their sum."""
PRECISION = 1e-3
"""Of the deviance. A score with a larger standard error is taken again, from more samples or all cells."""
SAMPLES = (1, 4, 16)
MOST_ANCHORED_SAMPLES = 4
"""Under a log link, where every draw is weighed against hundreds of anchors."""
EXACT_CELLS_PER_DRAW = 8
"""So many are summed in the time that one is drawn."""
CHUNK = 1 << 15
"""Entries handled at a time, so that the temporary arrays stay in the cache."""
ZERO = np.zeros(1)


def beyond_absent(
    loss: Loss, x: Array, m: Array, dense: bool = False, observed: Array | None = None
) -> float:
    """The nonzeros' part of a loss. Where no cell is absent, that is the whole of it."""
    own = loss.of_entries(x, m, observed)
    return float((own if dense or loss.positive else own - loss.of_entries(ZERO, m, observed)).sum())


class Guidance(NamedTuple):
    """What a sample that follows the model needs to know of the entries."""

    fullness: float
    """The whole tensor's share of nonzeros."""
    witnesses: Callable[[], anchors.Witnesses]
    """The block's. Only a log link asks for them."""
    deviance: float | None = None


def heavy_count(margins: Sequence[Array], total: float, nnz: int, blocks: int) -> int:
    """How many of a block's cells are summed. One that holds a giant may hold most of the nonzeros too."""
    share = math.prod(float(margin.sum()) / total for margin in margins)
    return HEAVY_CELLS_PER_ENTRY * max(nnz // blocks, min(round(nnz * share), EXACT_TENSOR_CELLS))


class AllCells:
    """Sums over every cell of one block."""

    def __init__(
        self,
        seed: int,
        index: int,
        blocks: int,
        margins: Sequence[Array],
        least_draws: int = LEAST_BLOCK_SAMPLE,
        *,
        guidance: Guidance | None = None,
        mask: Mask | None = None,
        heavy: int | None = None,
    ) -> None:
        """Without `guidance`, the sample of any model follows the margins, which are the null model's."""
        self._guidance, self._mask, self._heavy_count = guidance, mask, heavy
        self._entropy = [seed % 2**64, index]
        self._margins, self._blocks = margins, blocks
        self._sizes = [len(margin) for margin in margins]
        self._count = math.prod(self._sizes)
        self._draws = max(TENSOR_SAMPLE // blocks, least_draws)
        self._small = self._count <= max(EXACT_TENSOR_CELLS // blocks, self._draws, heavy or 0)
        self._small |= guidance is not None and guidance.fullness * EXACT_CELLS_PER_ENTRY >= 1

    @classmethod
    def of_block(cls, problem: Problem, index: int, block: Block, margins: Sequence[Array]) -> "AllCells":
        nnz = problem.totals.nnz
        chance = anchors.chance(problem.shape, problem.grid, nnz)
        witnesses = functools.cache(lambda: anchors.of_block(block, chance))
        guidance = Guidance(nnz / math.prod(problem.shape), witnesses, problem.deviance)
        margins = full_margins(block, margins, problem)
        heavy = heavy_count(margins, full_total(problem, block), nnz, problem.blocks)
        return cls(
            problem.settings.seed,
            index,
            problem.blocks,
            margins,
            guidance=guidance,
            mask=block.mask,
            heavy=heavy if problem.sampling == "strata" else None,
        )

    def cost(
        self, loss: Loss, factors: Sequence[Array], weights: Array, model: Callable[[Cells], Array]
    ) -> Score:
        """Of the CP model with these rows and weights, which `model` evaluates in float64."""
        guidance, cost = self._guidance, functools.partial(loss.of_entries, ZERO)
        deviance, covered = guidance.deviance if guidance else None, Coverage(1, self._draws)
        if guidance and deviance and loss.log_link and self._heavy_count is not None and not self._small:
            witnesses, plain = guidance.witnesses(), list(map(row_chances, self._margins))
            cells, allowed = list(witnesses.cells.T), PRECISION * deviance / self._blocks
            if len(witnesses.cells):
                costs = cost(model(cells), self._observed(cells))
                covered = coverage(
                    loss, factors, weights, plain, witnesses, costs, self._draws, self._blocks, allowed
                )

        def sample(number: int) -> tuple[Cells, Array]:
            if guidance is None:
                return self._sample
            chances = list(map(row_chances, self._margins))
            near = guidance.witnesses().anchors(covered.multiple) if loss.log_link else np.zeros(0)
            entropy = [*self._entropy, 3, number] if number else self._entropy
            return guides.sample(
                loss, factors, weights, chances, near, covered.draws, entropy, self._light(loss)
            )

        most = max(MOST_ANCHORED_SAMPLES // covered.multiple, 1) if loss.log_link else SAMPLES[-1]
        return self._estimate(cost, loss.near_zero, factors, weights, model, sample, deviance, covered, most)

    def null_cost(self, loss: Loss, total: float) -> float:
        """Of the product of the margins, for a tensor whose values add up to `total`."""
        shares = [margin / total for margin in self._margins]

        def mean(cells: Cells) -> Array:
            return np.asarray(total * math.prod(share[i] for share, i in zip(shares, cells, strict=True)))

        def cost(means: Array, observed: Array | None) -> Array:
            return loss.of_entries(ZERO, loss.model_for(means), observed)

        def sample(_: int) -> tuple[Cells, Array]:
            if (light := self._light(loss)) is None:
                return self._sample
            cells = light.drawn(self._draws, self._entropy)
            return cells, 1 / light.chances(cells)[None]

        columns = [share[:, None] for share in shares]
        weights = np.array([total])
        return self._estimate(cost, loss.null_near_zero, columns, weights, mean, sample).loss

    def _estimate(
        self,
        cost: Callable[[Array, Array | None], Array],
        near_zero: NearZero | None,
        factors: Sequence[Array],
        weights: Array,
        model: Callable[[Cells], Array],
        sample: Callable[[int], tuple[Cells, Array]],
        deviance: float | None = None,
        covered: Coverage | None = None,
        most_samples: int = 1,
    ) -> Score:
        """A sample's weights have a column for each of its independent rounds."""
        if self._count == 0:
            return Score(0.0)
        if near_zero is not None and math.isinf(near_zero.reach):
            return Score(self._closed_form(near_zero, factors, weights))

        def exactly() -> Score:
            return Score(
                math.fsum(cost(model(cells), self._observed(cells)).sum() for cells in self._every_cell())
            )

        multiple, _, missed = covered or Coverage(1, self._draws)
        if self._small or (multiple > 1 and self._count <= multiple * self._draws * EXACT_CELLS_PER_DRAW):
            return exactly()
        if near_zero is not None and not typical_size(factors, weights, near_zero.power) < near_zero.reach:
            near_zero = None

        def beyond_closed_form(cells: Cells) -> Array:
            m, observed = model(cells), self._observed(cells)
            if near_zero is None:
                return cost(m, observed)
            known = near_zero.coefficient * m**near_zero.power * (1 if observed is None else observed)
            return np.asarray(cost(m, observed) - known)

        def of_light_cells(number: int) -> Score:
            cells, stands_for = sample(number)
            chunks = ([i[start : start + CHUNK] for i in cells] for start in range(0, stands_for.size, CHUNK))
            terms = np.concatenate(
                [np.where(heavy.include(each), 0, beyond_closed_form(each)) for each in chunks]
            )
            terms = (terms.reshape(stands_for.shape) * stands_for).mean(axis=0)
            with np.errstate(over="ignore"):
                return Score(float(terms.mean()), min(float(terms.var(ddof=1)) / len(terms), 1e300))

        heavy = self._heavy
        scores = [of_light_cells(0)]
        if (count := min(self._samples_needed(scores[0], deviance), most_samples)) > 1:
            if self._count <= count * self._draws * EXACT_CELLS_PER_DRAW:
                return exactly()
            # Without the first, which was chosen for its large error.
            scores = [of_light_cells(1)]
            # Beside an error of the whole deviance, further samples would tell the fit no better.
            while len(scores) < count and deviance and math.sqrt(scores[-1].variance) < deviance:
                scores.append(of_light_cells(1 + len(scores)))
            count = len(scores)
        summed = math.fsum(beyond_closed_form(cells).sum() for cells in heavy.chunks(CHUNK))
        summed += self._closed_form(near_zero, factors, weights) if near_zero else 0.0
        return Score(
            missed.loss + summed + sum(each.loss for each in scores) / count,
            missed.variance + sum(each.variance for each in scores) / count**2,
        )

    def _samples_needed(self, first: Score, deviance: float | None) -> int:
        """In few steps, so that an export's rounding hardly ever changes the choice."""
        if not deviance:
            return 1
        allowed = PRECISION * max(deviance / math.sqrt(self._blocks), abs(first.loss))
        return next((n for n in SAMPLES if not math.sqrt(first.variance / n) > allowed), SAMPLES[-1])

    @functools.cached_property
    def _heavy(self) -> HeavyCells:
        return HeavyCells(self._margins, self._heavy_count or 0)

    def _light(self, loss: Loss) -> LightCells | None:
        return None if self._heavy_count is None else LightCells(self._heavy, loss.absent_powers[-1])

    def _observed(self, cells: Cells) -> Array | None:
        return self._mask.at([cells[mode] for mode in self._mask.modes]) if self._mask else None

    def _closed_form(self, near_zero: NearZero, factors: Sequence[Array], weights: Array) -> float:
        lost = _lost_powers(self._mask, factors, weights, near_zero.power) if self._mask else 0.0
        return near_zero.coefficient * (sum_of_powers(factors, weights, near_zero.power) - lost)

    def _every_cell(self) -> Iterator[Cells]:
        for start in range(0, self._count, CHUNK):
            yield list(np.unravel_index(np.arange(start, min(start + CHUNK, self._count)), self._sizes))

    @functools.cached_property
    def _sample(self) -> tuple[Cells, Array]:
        """Cells drawn with replacement, and the inverse of each one's chance."""
        random = np.random.default_rng(self._entropy)
        cells, stands_for = [], np.ones(self._draws)
        for margin in self._margins:
            chances = row_chances(margin)
            # Searching for sorted points and shuffling afterwards is several times faster than the reverse.
            rows = np.searchsorted(np.cumsum(chances)[:-1], np.sort(random.random(self._draws)))
            rows = random.permutation(rows.astype(np.uint32))
            cells.append(rows)
            stands_for /= chances[rows]
        return cells, stands_for[None]


def sum_of_powers(factors: Sequence[Array], weights: Array, power: int) -> float:
    """The sum over all cells of the model (power 1) or of its square (power 2)."""
    if power == 1:
        return float(weights @ math.prod(rows.sum(axis=0, dtype=np.float64) for rows in factors))
    grams = math.prod(sum(part.T @ part for part in in_float64(rows)) for rows in factors)
    return float(weights @ grams @ weights)


def _lost_powers(mask: Mask, factors: Sequence[Array], weights: Array, power: int) -> float:
    """The part of that sum that was not observed."""
    terms = weights if power == 1 else np.outer(weights, weights)
    for rows in (rows for mode, rows in enumerate(factors) if mode not in mask.modes):
        terms = terms * sum(part.sum(axis=0) if power == 1 else part.T @ part for part in in_float64(rows))
    total = 0.0
    for run in (slice(start, start + 4096) for start in range(0, len(mask.cells), 4096)):
        pairs = zip(mask.modes, mask.cells[run].T, strict=True)
        products = np.asarray(math.prod(factors[mode][rows].astype(np.float64) for mode, rows in pairs))
        lost = 1 - mask.weights[run].astype(np.float64)
        total += float((terms * ((lost if power == 1 else products.T * lost) @ products)).sum())
    return total


def typical_size(factors: Sequence[Array], weights: Array, power: int) -> float:
    """The size of a component at the cells that make up most of `sum_of_powers`."""
    mass = np.abs(weights) ** power
    size = mass.copy()
    for rows in factors:
        first, second = np.zeros((2, len(weights)))
        for part in in_float64(rows):
            powers = np.abs(part) ** power
            first += powers.sum(axis=0)
            second += (powers * powers).sum(axis=0)
        mass *= first
        size *= second / np.where(first > 0, first, 1)
    return float(size @ (mass / mass.sum())) ** (1 / power) if mass.any() else 0.0


def in_float64(rows: Array, at_once: int = 4096) -> Iterator[Array]:
    for start in range(0, len(rows), at_once):
        yield rows[start : start + at_once].astype(np.float64)
