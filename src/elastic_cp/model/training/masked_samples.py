"""What the search's samples have of a mask. Training then corrects what a trial has only approximated.

- A log link's trial is a short fit, and has the whole mask.
- A dense sample is filled in from the null model.
- On a sparse one that has lost much, annealing follows the mask.
- Otherwise a trial takes the sample as it is, and each of its rows is raised to full exposure afterwards.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import loss_of
from elastic_cp.model.null_model import full_margins
from elastic_cp.model.problem import Problem
from elastic_cp.model.solvers.steps import are_listed
from elastic_cp.model.training.filling import filled
from elastic_cp.model.training.slice_rows import slice_totals

NEARLY_ALL = 0.95
"""Of the null model. Where so much was observed, the mask would cost a trial more than its sample does."""


def for_a_trial(problem: Problem, block: Block) -> Block:
    """Without the mask's cells, if no trial would look at them."""
    if block.mask is None or _is_filled(problem) or _is_followed(problem, block):
        return block
    return replace(block, mask=block.mask.without_cells())


def as_searched(problem: Problem, sample: Block, margins: Sequence[Array]) -> Block:
    """`margins` are those of the modes other than the slice mode, over the whole tensor."""
    if sample.mask is None or _is_followed(problem, sample):
        return sample
    if not _is_filled(problem):
        return replace(sample, mask=None)
    own = sample.slice_mode
    null = full_margins(sample, [*margins[:own], slice_totals(sample), *margins[own:]])
    unit = problem.totals.absolute / problem.totals.nnz
    return filled(sample, null.pop(own)[:, None] / unit, [each[:, None] / each.sum() for each in null], unit)


def lifts(problem: Problem, sample: Block) -> tuple[list[Array], list[Array]]:
    """What multiplies each other mode's margins before a trial, and what multiplies its rows afterwards."""
    own, none = shared_lifts(sample), shared_lifts(replace(sample, mask=None))
    return (
        (none, none) if _is_followed(problem, sample) else (own, none) if _is_filled(problem) else (none, own)
    )


def shared_lifts(block: Block) -> list[Array]:
    """`Mask.lifts`, for each mode but the slice mode."""
    own = dict(zip(block.mask.modes, block.mask.lifts, strict=True)) if block.mask else {}
    return [own.get(mode, np.ones(1)) for mode in range(len(block.sizes)) if mode != block.slice_mode]


def _is_filled(problem: Problem) -> bool:
    return are_listed(problem.shape, problem.totals.nnz)


def _is_followed(problem: Problem, block: Block) -> bool:
    loss, has_lost_much = loss_of(problem), block.mask is not None and block.mask.observed < NEARLY_ALL
    return loss.log_link or (
        loss.nonnegative and not loss.positive and has_lost_much and not _is_filled(problem)
    )
