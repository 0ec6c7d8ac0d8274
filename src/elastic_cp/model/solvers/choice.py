"""Chooses the kind of local step that suits a loss and a block. docs/losses.md has the table."""

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import FreeLoss, Huber, NegativeBinomial, NonnegativeLoss, PoissonLog, loss_named
from elastic_cp.model.problem import Problem
from elastic_cp.model.solvers import ill_conditioning
from elastic_cp.model.solvers.giant_rows import giants_of
from elastic_cp.model.solvers.given import GivenCellSteps
from elastic_cp.model.solvers.ill_conditioned_steps import IllConditionedSteps
from elastic_cp.model.solvers.large_odds import LARGE_ODDS, LargeOddsSteps
from elastic_cp.model.solvers.log_link import LogLinkSteps
from elastic_cp.model.solvers.multiplicative import MultiplicativeSteps
from elastic_cp.model.solvers.robust import ListedHuberSteps, MaskedHuberSteps, SparseHuberSteps
from elastic_cp.model.solvers.squares import GaussianSteps, MaskedGaussianSteps
from elastic_cp.model.solvers.steps import Steps, lists_its_cells, sharing_blocks, takes_whole_passes
from elastic_cp.model.solvers.thresholds import NEAR
from elastic_cp.model.solvers.units import ridge_in_units, thinning, values_unit

UNAIDED_DRAWS = 8
"""Without a closed form to lean on, thorough steps draw so many times as often again."""


def _is_ill_conditioned(problem: Problem, block: Block, margins: list[Array]) -> bool:
    if block.mask or block.only_given or not (len(block.values) and lists_its_cells(block, problem.blocks)):
        return False
    shares = [(each / each.sum())[:, None] for mode, each in enumerate(margins) if mode != block.slice_mode]
    return ill_conditioning.is_ill_conditioned(block, shares)


def steps_for(problem: Problem, index: int, block: Block, margins: list[Array]) -> Steps:
    """They work on values that have been divided by the data's unit."""
    settings, unit = problem.settings, values_unit(problem)
    loss = loss_named(settings.loss).in_units(unit)
    private = problem.is_private(block.slice_mode)
    random = np.random.default_rng([settings.seed % 2**64, index, 1])
    common = ridge_in_units(problem), block, sharing_blocks(problem), random
    if isinstance(loss, NonnegativeLoss):
        odds = (
            problem.totals.total / problem.totals.nnz / loss.parameter
            if isinstance(loss, NegativeBinomial)
            else 0
        )
        kind = LargeOddsSteps if odds > LARGE_ODDS else MultiplicativeSteps
        if not loss.binary and _is_ill_conditioned(problem, block, margins):
            kind = IllConditionedSteps
        giants = giants_of(block, margins[block.slice_mode])
        steps = kind(loss, *common, replicated=not private, thinning=thinning(problem), giants=giants)
        if problem.thorough and loss.near_zero is None:
            steps.least_draws_per_entry *= UNAIDED_DRAWS
        return steps
    assert isinstance(loss, FreeLoss)
    if block.only_given:
        return GivenCellSteps(loss, problem, block, random)
    if loss.quadratic:
        squares = (MaskedGaussianSteps if block.mask else GaussianSteps)(loss, *common)
        squares.knows_losses = private
        if takes_whole_passes(problem):
            squares.make_exact(len(problem.shape) - private)
        if isinstance(squares, MaskedGaussianSteps):
            squares.private = private
        return squares
    if loss.robust:
        assert isinstance(loss, Huber)
        is_far = problem.totals.largest / unit > NEAR**2 * loss.parameter or NEAR * loss.parameter <= 1
        if block.mask and is_far:
            return MaskedHuberSteps(loss, *common, unit)
        if lists_its_cells(block, sharing_blocks(problem)):
            return ListedHuberSteps(loss, *common, unit)
        robust = SparseHuberSteps(loss, *common, unit)
        robust.may_list = robust.knows_losses = private and takes_whole_passes(problem) and not block.mask
        return robust
    assert isinstance(loss, PoissonLog)
    return LogLinkSteps(loss, problem, block, margins, random)
