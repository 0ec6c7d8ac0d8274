"""What the search's samples have of a mask. Training then corrects what a trial has only approximated."""

import enum
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block, run_of_slices
from elastic_cp.model.losses import loss_of
from elastic_cp.model.null_model import full_margins
from elastic_cp.model.problem import Problem
from elastic_cp.model.solvers import ill_conditioning
from elastic_cp.model.solvers.chunks import slices_holding
from elastic_cp.model.solvers.steps import are_listed
from elastic_cp.model.training.imputation import filled
from elastic_cp.model.training.slice_rows import slice_totals

NEARLY_ALL = 0.95
"""Of the null model. Where so much of a sparse tensor was observed, the mask would cost a trial more than its
sample does."""


class Way(enum.Enum):
    FOLLOWED = enum.auto()
    """The trial has the mask. Annealing and the log links' short fits can use one."""
    FILLED = enum.auto()
    """The null model fills in a dense sample, for the trials by least squares."""
    LIFTED = enum.auto()
    """The trial takes the sample as it is, and each of its rows is raised to full exposure afterwards."""


def for_a_trial(problem: Problem, block: Block) -> Block:
    """Without the mask's cells, if no trial would look at them."""
    if block.mask is None or _usual_way(problem, block) is not Way.LIFTED:
        return block
    return replace(block, mask=block.mask.without_cells())


def way_for(problem: Problem, common: Block, margins: Sequence[Array]) -> Way:
    """By the sample that all searchers share. `margins` are the other modes', over the whole tensor."""
    if loss_of(problem).nonnegative and are_listed(problem.shape, problem.totals.nnz):
        leading = run_of_slices(common, 0, slices_holding(common, 0, ill_conditioning.CHUNK))
        if ill_conditioning.is_ill_conditioned(
            as_searched(Way.FILLED, leading, margins), _null(leading, margins)[1]
        ):
            return Way.FILLED
    return _usual_way(problem, common)


def as_searched(way: Way, sample: Block, margins: Sequence[Array]) -> Block:
    if way is not Way.FILLED:
        return sample if way is Way.FOLLOWED else replace(sample, mask=None)
    rows, shares = _null(sample, margins)
    return filled(sample, rows / (unit := rows.max(initial=0) or 1.0), shares, unit)


def lifts(way: Way, sample: Block) -> tuple[list[Array], list[Array]]:
    """What multiplies each other mode's margins before a trial, and what multiplies its rows afterwards."""
    own, none = shared_lifts(sample), shared_lifts(replace(sample, mask=None))
    return own if way is Way.FILLED else none, own if way is Way.LIFTED else none


def shared_lifts(block: Block) -> list[Array]:
    """`Mask.lifts`, for each mode but the slice mode."""
    own = dict(zip(block.mask.modes, block.mask.lifts, strict=True)) if block.mask else {}
    return [own.get(mode, np.ones(1)) for mode in range(len(block.sizes)) if mode != block.slice_mode]


def _null(sample: Block, margins: Sequence[Array]) -> tuple[Array, list[Array]]:
    own = sample.slice_mode
    null = full_margins(sample, [*margins[:own], slice_totals(sample), *margins[own:]])
    return null.pop(own)[:, None], [each[:, None] / each.sum() for each in null]


def _usual_way(problem: Problem, block: Block) -> Way:
    loss, is_dense = loss_of(problem), are_listed(problem.shape, problem.totals.nnz)
    is_worthwhile = is_dense or (block.mask is not None and block.mask.observed < NEARLY_ALL)
    if loss.log_link or (loss.nonnegative and not loss.positive and is_worthwhile):
        return Way.FOLLOWED
    return Way.FILLED if is_dense else Way.LIFTED
