"""Chooses the kind of local step that suits a loss and a block. docs/losses.md has the table."""

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.general.log_link import LogLinkSteps, SampledLogLinkSteps
from elastic_cp.model.general.multiplicative import MultiplicativeSteps
from elastic_cp.model.general.newton import NewtonSteps
from elastic_cp.model.general.pooled import PooledLogLinkSteps
from elastic_cp.model.general.squares import GaussianSteps, SparseHuberSteps
from elastic_cp.model.general.steps import Steps, lists_its_cells
from elastic_cp.model.general.units import ridge_in_units, unit_of
from elastic_cp.model.losses import FreeLoss, NonnegativeLoss, loss_named
from elastic_cp.model.problem import Problem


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
    if loss.quadratic:
        return GaussianSteps(loss, *common)
    listed = lists_its_cells(block, problem.blocks)
    if loss.robust:
        return NewtonSteps(loss, *common) if listed else SparseHuberSteps(loss, *common)
    if listed:
        return LogLinkSteps(loss, *common)
    kind = PooledLogLinkSteps if private else SampledLogLinkSteps
    return kind(loss, *common, [each for mode, each in enumerate(margins) if mode != block.slice_mode])
