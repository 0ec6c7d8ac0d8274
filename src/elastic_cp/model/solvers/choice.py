"""Chooses the kind of local step that suits a loss and a block. docs/losses.md has the table."""

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import FreeLoss, NonnegativeLoss, loss_named
from elastic_cp.model.problem import Problem
from elastic_cp.model.solvers.log_link import LogLinkSteps, SampledLogLinkSteps
from elastic_cp.model.solvers.multiplicative import MultiplicativeSteps
from elastic_cp.model.solvers.newton import NewtonSteps
from elastic_cp.model.solvers.pooled import PooledLogLinkSteps
from elastic_cp.model.solvers.squares import ExactGaussianSteps, GaussianSteps, SparseHuberSteps
from elastic_cp.model.solvers.steps import Steps, are_listed, lists_its_cells
from elastic_cp.model.solvers.units import ridge_in_units, unit_of

JOINT_PACE = 1.2
"""Shared among the modes that move at once. Their steps can add up, and past 4/3 the momentum swings."""


def can_converge(problem: Problem) -> bool:
    """Not where a log link takes short steps on sampled zeros, whose noise holds it short of any optimum."""
    short_steps = loss_named(problem.settings.loss).log_link and not problem.has_private_slices
    return not short_steps or are_listed(problem.shape, problem.totals.nnz)


def steps_for(problem: Problem, index: int, block: Block, margins: list[Array]) -> Steps:
    """They work on values that have been divided by the data's unit."""
    settings, unit = problem.settings, unit_of(problem)
    loss = loss_named(settings.loss).in_units(unit)
    private = problem.is_private(block.slice_mode)
    random = np.random.default_rng([settings.seed % 2**64, index, 1])
    common = ridge_in_units(problem), block, problem.blocks, random
    if isinstance(loss, NonnegativeLoss):
        return MultiplicativeSteps(loss, *common, replicated=not private)
    assert isinstance(loss, FreeLoss)
    if loss.quadratic and (
        settings.batch or settings.period or settings.method == "tied" or problem.blocks == 1
    ):
        return GaussianSteps(loss, *common)
    if loss.quadratic:
        exact = ExactGaussianSteps(loss, *common)
        exact.pace = exact.replicated_pace = min(1, JOINT_PACE / (len(problem.shape) - private))
        return exact
    listed = lists_its_cells(block, problem.blocks)
    if loss.robust:
        return NewtonSteps(loss, *common) if listed else SparseHuberSteps(loss, *common)
    if listed:
        return LogLinkSteps(loss, *common)
    kind = PooledLogLinkSteps if private else SampledLogLinkSteps
    return kind(loss, *common, [each for mode, each in enumerate(margins) if mode != block.slice_mode])
