"""What a replica asks of a kind of local step, and the absent cells that every kind visits or draws."""

import math
from collections.abc import Callable, Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import loss_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.solvers.absent import EveryCell, Sampler, drop_nonzeros
from elastic_cp.model.solvers.cells import Cells
from elastic_cp.model.solvers.chunks import Chunk, other_sizes

LISTED_CELLS_PER_ENTRY = 8
LISTED_TENSOR_CELLS = 1 << 17
"""A block that is this dense, or part of a tensor this small, visits all its cells and samples none."""
POOLED_PER_LISTED, POOLED_SLICE_CELLS = 64, 1 << 15
"""A log link visits so many times as many cells, by matrix products, if its slices are at most this large."""
LEAST_DRAWS = 1 << 14
"""In a pass over the whole tensor. A small one can afford them, and would not converge with fewer."""
THOROUGH = 32
"""Steps that confirm convergence list a tensor so many times as large, or else make so many times those
draws.
"""
THOROUGH_POOLED_CELLS, THOROUGH_SLICE_CELLS = 1 << 25, 1 << 16
"""What a log link then visits by matrix products."""
JOINT_PACE = 1.2
"""Shared among the modes that move at once. Their steps can add up, and past 4/3 the momentum swings."""
LEAST_STEP = 1 / 8
"""That of `sync` too, whose passes define "converged"."""
NO_VALUE = np.zeros(1, np.float32)


class Steps:
    """Moves a replica's rows. A mini-batch is `begin`, then `refit` and `add` on each chunk, and `finish`."""

    full_refits = 8
    listing = 1
    """It visits all cells where they are up to so many times as many as usual."""
    pace: float
    """The part of the way to a mini-batch's own optimum that all modes can safely go at once."""
    replicated_pace = 1.0
    """The same for the slice mode, where blocks share its rows and it moves at once with the rest."""
    noisy = False
    """Whether sampled zeros make even a whole pass's gradient so noisy that steps must keep shrinking."""
    near_closed_form = True
    """Whether the loss's `near_zero`, if it has one, says anything of what the absent cells cost."""
    exact = False
    """Whether it takes whole passes with no bias and little noise, so that its step need never shrink."""
    knows_losses = False
    """Whether a refit tells the slices' losses in passing, so that a progress estimate needs no cells of its
    own.
    """
    momentum = 0.8
    """The largest part of the center's last move by which a period starts ahead of it."""
    fine_step = 0.0
    """From this step down, mini-batches are large. Private rows, which a visit takes only so far, then
    start ahead too."""

    slice_prior = 0.1
    """Where each slice has its own Hessian: the weight of the one that all share."""
    mean_cells: Sequence[Array] = ()
    """Only for steps that need `tilts`: each row's mean value over the whole tensor, the slice mode first."""
    tilts: Sequence[Array] = ()
    """What to add to each mode's gradient. See `training/consensus.py`."""
    slice_weights: Array | None = None
    """What the last refit divided the gradient by, beside `curvatures`: for each entry, or for each row."""
    fixed: Sequence[int] = ()
    """The places, among the other modes, of those that must not move."""
    check: Callable[[], object] = bool
    """Steps that are long over one chunk call it often. It raises to abandon them."""

    def __init__(self, ridge: float, block: Block, blocks: float, random: np.random.Generator) -> None:
        """The block gets one part in `blocks` of the cells that a small tensor may list or draw."""
        sizes = other_sizes(block)
        entries = len(block.values)
        self._block, self.dense = block, block.has_no_zeros_to_add
        self.listed = lists_its_cells(block, blocks, self.listing)
        self._ridge = ridge
        self._every_cell = EveryCell(sizes) if self.listed and not self.dense and entries else None
        self._mean_entries = entries / max(block.sizes[block.slice_mode], 1)
        self.least_draws_per_entry = LEAST_DRAWS / max(1, entries * blocks)
        self._random = random
        self._sampler: Sampler | None = None
        self._entries_served = 0
        self._rebuild_at = 0
        self.others: Sequence[Array] = ()
        self.other_weights: list[Array | None] = [None] * len(sizes)
        """As `slice_weights`, for the other modes' last step."""

    def begin(self, others: Sequence[Array]) -> None:
        """Starts a mini-batch, during which the other modes' rows stay as given."""
        self.others = others

    def refit(self, chunk: Chunk, rows: Array, step: float) -> Array:
        """The chunk's rows after one step toward their optimum."""
        raise NotImplementedError

    def refit_late(self, chunk: Chunk, rows: Array, step: float) -> Array:
        """The same, for what is left of a period when its time is up."""
        return self.refit(chunk, rows, step)

    def refit_efforts(self, final: bool) -> Sequence[int]:
        """For private rows, in a period that does nothing else: each round's cost, in ordinary refits."""
        return [1] * self.full_refits

    def refit_alone(self, chunk: Chunk, rows: Array, step: float, effort: int) -> Array:
        """One of those rounds."""
        return self.refit(chunk, rows, step)

    def start_replicated(self, chunk: Chunk, rows: Array, step: float) -> Array:
        """For rows that blocks share, in a period before training."""
        return self.refit(chunk, rows, step)

    def refit_hurriedly(self, chunk: Chunk, rows: Array, step: float, effort: int) -> Array:
        """For what is left of the first round when its time is up."""
        return self.refit_alone(chunk, rows, step, effort)

    def end_round(self, final: bool) -> bool:
        """After each round of a refit. Returns whether further ones would gain too little."""
        return False

    def refitted_losses(self, chunk: Chunk, rows: Array) -> Array | None:
        """If it `knows_losses`: each slice's, at the rows that were just refitted. None if it drew cells."""
        raise NotImplementedError

    def null_losses(self, chunk: Chunk, means: Sequence[Array]) -> Array:
        """The same under the null model, which is the product of these columns. Signed losses have zeros."""
        raise NotImplementedError

    def add(self, chunk: Chunk, rows: Array) -> None:
        """Adds the chunk that was just refitted to the gradients of the other modes."""
        raise NotImplementedError

    def finish(self, fraction: float, rate: float, scale_shares: Sequence[float]) -> list[Array]:
        """The full step of each other mode, of which the caller takes `rate`.

        The mini-batch held `fraction` of the block. Every mode sees the same error in a component's
        scale, so each corrects only its part of it, which `scale_shares` gives.
        """
        raise NotImplementedError

    def of_free_modes(self, moves: Sequence[Array]) -> list[Array]:
        """The other modes' moves, with zeros for the fixed ones."""
        return [np.zeros_like(move) if place in self.fixed else move for place, move in enumerate(moves)]

    def curvatures(self, rows: Array, others: Sequence[Array]) -> list[Array]:
        """How components trade off in the slice mode and each other mode: (rank, rank), or no rows.

        At the optimum only the sum of the blocks' gradients vanishes. So a block's move, times this and its
        weights, must give its gradient back, or the merged steps would converge somewhere else.
        """
        return [np.zeros((0, rows.shape[1]))] * (1 + len(others))

    def prior_costs(self, rows: Array) -> Array:
        """What each slice adds to its loss, where the steps minimise that under a prior."""
        return np.zeros(len(rows))

    def bounded(self, moved: Array, rows: Array | None) -> Array:
        """Where `rows` may go when a step would take them to `moved`. Without them, any allowed place."""
        return moved

    def extrapolate(self, rows: Array, before: Array, part: float) -> Array:
        """Carries on `part` of the way that led from `before` to `rows`."""
        return np.asarray(rows + part * (rows - before))

    def extrapolate_slices(self, rows: Array, before: Array, part: float) -> Array:
        """The same for the slice mode's rows."""
        return self.extrapolate(rows, before, part)

    def adapt(self, worse: bool, caution: float) -> None:
        """Called before each period, with whether the center has become markedly worse."""

    def soften(self, step: float) -> bool:
        """Before a period at this step, takes an easier loss if it needs one. Returns whether it has."""
        return False

    def forget_sampler(self) -> None:
        self._sampler = None

    def _guide(self, rows: Array) -> Array:
        """Turns a mode's rows into those of the model that the zeros are drawn from."""
        raise NotImplementedError

    def _guides(self) -> list[Array]:
        return [self._guide(other) for other in self.others]

    def _slice_guide(self, rows: Array, mass: Array) -> Array:
        """How each slice's draws are shared among the guide's components, whose totals are `mass`."""
        return np.asarray(self._guide(rows) * mass)

    def absent_cells(
        self, chunk: Chunk, rows: Array, draws_per_entry: float = 1.0
    ) -> tuple[Cells, Array] | None:
        """Cells that stand for the chunk's absent ones, and how many each stands for. None if none matter."""
        if self.dense:
            return None
        cells, stands_for = self._all_cells(chunk, rows, draws_per_entry)
        stands_for = np.broadcast_to(stands_for, len(cells.indices)).astype(np.float32)
        drop_nonzeros(cells, stands_for, chunk.nonzeros)
        return cells, stands_for

    def observed(self, chunk: Chunk, cells: Cells, numbers: Array) -> Array:
        """A number for each of some cells of the chunk's slices, times that cell's weight."""
        weights = self._block.observed_at(chunk.first, cells.starts, cells.indices)
        return numbers if weights is None else numbers * weights

    def lost_squares(self, chunk: Chunk, rows: Array) -> Array | float:
        """Of each slice, where no `absent_cells` show what was not observed."""
        return 0.0

    def _all_cells(self, chunk: Chunk, rows: Array, draws_per_entry: float) -> tuple[Cells, Array]:
        """Cells that stand for all those of the chunk, and how many each stands for."""
        if self.listed:
            cells = self._every_cell.cells(len(rows)) if self._every_cell else chunk.nonzeros
            return cells, np.ones(1, np.float32)
        sampler = self._current_sampler(len(chunk.x))
        draws_per_entry = max(draws_per_entry, self.least_draws_per_entry)
        counts = draws_per_entry * (np.diff(chunk.nonzeros.starts) + self._mean_entries) / 2
        return sampler.draw(self._slice_guide(rows, sampler.mass), counts)

    def _current_sampler(self, entries: int) -> Sampler:
        """For slices that hold this many entries."""
        if self._sampler is None or self._entries_served >= self._rebuild_at:
            self._sampler = Sampler(self._guides(), self._random)
            # The model changes fastest at first, so the first samplers are the shortest lived.
            self._rebuild_at = self._entries_served + min(self._entries_served // 4, 16 * self._sampler.size)
        self._entries_served += entries
        return self._sampler


def sharing_blocks(problem: Problem) -> float:
    """What `Steps` takes as `blocks`."""
    return problem.blocks / (THOROUGH if problem.thorough else 1)


def lists_its_cells(block: Block, blocks: float, listing: int = 1) -> bool:
    return block.has_no_zeros_to_add or are_listed(block.sizes, listing * len(block.values), blocks)


def takes_whole_passes(problem: Problem) -> bool:
    """Whether the settings leave a period to the steps, so that exact ones can make it one whole pass."""
    settings = problem.settings
    return not (settings.batch or settings.period or settings.method == "tied")


def pools_whole_slices(problem: Problem) -> bool:
    """Whether a log link sums every cell of a sparse tensor, which costs little more than its draws would."""
    cells, nnz = math.prod(problem.shape), problem.totals.nnz
    is_small = cells <= min(
        POOLED_PER_LISTED * LISTED_CELLS_PER_ENTRY * nnz,
        POOLED_SLICE_CELLS * problem.shape[problem.slice_mode],
    )
    if problem.thorough:
        is_small |= cells <= min(
            THOROUGH_POOLED_CELLS, THOROUGH_SLICE_CELLS * problem.shape[problem.slice_mode]
        )
    is_sparse = not (problem.settings.only_given or are_listed(problem.shape, nnz))
    return is_small and is_sparse and problem.has_private_slices and loss_of(problem).log_link


def samples_zeros(problem: Problem) -> bool:
    """Whether the steps do, so that their progress is noisy."""
    share = 1 if loss_of(problem).log_link else sharing_blocks(problem) / problem.blocks
    is_listed = are_listed(problem.shape, problem.totals.nnz, share) or pools_whole_slices(problem)
    return not (is_listed or loss_of(problem).closed_form)


def are_listed(sizes: Sequence[int], entries: int, blocks: float = 1) -> bool:
    return math.prod(sizes) <= max(LISTED_CELLS_PER_ENTRY * entries, LISTED_TENSOR_CELLS // blocks)
