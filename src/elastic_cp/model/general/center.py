"""The center's first rows, and its steps, for every loss but Poisson."""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Proposal
from elastic_cp.model.losses import Loss, loss_named
from elastic_cp.model.problem import Problem, Totals

EVEN_WEIGHT = 1e-9
"""Of a component's mean curvature, given to every block so that the weights always have an inverse."""


def unit_of(loss: Loss, problem: Problem) -> float:
    """The size of a typical value, or 1 if the loss takes the values as they are."""
    return 1.0 if loss.degree is None else math.sqrt(problem.totals.squares / problem.totals.nnz)


def in_unit(problem: Problem) -> Problem:
    """The problem whose values have been divided by their unit."""
    unit, totals = unit_of(loss_named(problem.settings.loss), problem), problem.totals
    divided = totals.total / unit, totals.absolute / unit, totals.squares / unit**2, totals.largest / unit
    return replace(problem, totals=Totals(totals.nnz, *divided))


def poisson_scale(problem: Problem, mode: int) -> float:
    """The center's rows over those of a Poisson fit to `in_unit(problem)`."""
    loss = loss_named(problem.settings.loss)
    scale = np.array(unit_of(loss, problem) ** (1 / len(problem.shape)))
    return float(loss.model_for(scale) if mode == problem.slice_mode else scale)


def scaled(numbers: Array, scale: float) -> Array:
    """A float32 copy. The scale itself may be beyond float32."""
    if 1e-30 < scale < 1e30 and numbers.dtype != np.float64:
        return np.asarray(np.multiply(numbers, scale, dtype=np.float32))
    return np.asarray(numbers * np.float64(scale), dtype=np.float32)


def rescaled(problem: Problem, mode: int, rows: Array) -> Array:
    """Rows whose slice mode alone carries the data's unit, with that spread over all modes to fit float32."""
    unit = unit_of(loss_named(problem.settings.loss), problem)
    power = 1 / len(problem.shape) - (mode == problem.slice_mode)
    return np.asarray(rows * np.float64(unit**power), np.float32)


def signed_rows(problem: Problem, mode: int, margins: Array, noise: Array, earlier: Array | None) -> Array:
    """The first rows for a loss whose factors take either sign. `noise` is uniform in [0, 1)."""
    loss = loss_named(problem.settings.loss)
    if earlier is not None:
        # Under a logarithmic link a row of zeros means a rate of 1, so a new label starts as the mean one.
        known = ~np.isnan(earlier[:, 0])
        new = earlier[known].mean(axis=0) if known.any() and not loss.signed else 0
        return np.where(known[:, None], earlier, new)
    if mode == problem.slice_mode and (loss.signed or problem.warm):
        return np.zeros_like(noise)  # The replicas solve for these.
    if loss.signed:
        return random_signed_rows(problem, mode, margins, noise)

    # The null model's logarithm is a sum with a term for each mode, and each term is a component.
    order = [problem.slice_mode, *(n for n in range(len(problem.shape)) if n != problem.slice_mode)]
    terms = min(len(order), max(problem.settings.rank // 2, 1))
    rows = (noise - 0.5) * (0.1 if mode == problem.slice_mode else 3.0)
    rows[:, :terms] = 1
    own = order.index(mode)
    if own < terms:
        rows[:, own] = np.log(_relative(problem, mode, margins) + 0.01)
    if own == 0:
        rows[:, 0] += math.log(problem.totals.absolute) - math.log(math.prod(problem.shape))
    return rows


def random_signed_rows(problem: Problem, mode: int, margins: Array, noise: Array) -> Array:
    return np.asarray(np.sqrt(_relative(problem, mode, margins))[:, None] * (noise - 0.4))


def _relative(problem: Problem, mode: int, margins: Array) -> Array:
    """Margins, against the mode's mean one."""
    return np.asarray(margins * (problem.shape[mode] / problem.totals.absolute))


def pack_share(fraction: float, curvature: Array) -> Array:
    """A proposal's share: its block's fraction of the blocks that touch the rows, above its curvature."""
    return np.vstack([np.full(curvature.shape[1], fraction), curvature])


def merge_by_entry(center: Array, proposals: Sequence[Proposal], rate: float) -> Array:
    """As `merge_by_curvature`, for proposals in which each row is followed by a weight for each entry."""
    fraction, rank = _fraction(proposals, rate), center.shape[1]
    total = sum(proposal.rows[:, rank:] for proposal in proposals)
    mean = sum(proposal.rows[:, rank:] / total * proposal.rows[:, :rank] for proposal in proposals)
    return np.asarray(max(1 - fraction, 0) * center + fraction * mean)


def _fraction(proposals: Sequence[Proposal], rate: float) -> float:
    return rate * sum(float(proposal.share[0, 0]) for proposal in proposals)


def merge_by_curvature(center: Array, proposals: Sequence[Proposal], rate: float) -> Array:
    """Moves the center toward the rows that suit the proposals best, by the part of the blocks that they are.

    A curvature is a row of weights, one a component, or a matrix that also says how components trade off.
    """
    fraction = _fraction(proposals, rate)
    curvatures = np.array([proposal.share[1:] for proposal in proposals])
    curvatures /= np.abs(curvatures).max() or 1
    is_matrix = curvatures.shape[1] > 1
    mean = curvatures.mean(axis=0)
    sizes = np.diag(mean) if is_matrix else mean[0]
    sizes = np.maximum(sizes, 1e-30)

    step = np.zeros_like(center)
    if is_matrix:
        curvatures += np.diag(EVEN_WEIGHT * sizes)
        lengths = np.sqrt(sizes)
        outer = np.outer(lengths, lengths)
        inverse = np.linalg.inv(curvatures.sum(axis=0) / outer) / outer
        for proposal, curvature in zip(proposals, curvatures, strict=True):
            step += (proposal.rows - center) @ (fraction * curvature @ inverse).astype(np.float32)
        return np.asarray(center + step)
    curvatures += EVEN_WEIGHT * sizes
    for proposal, weights in zip(proposals, curvatures / curvatures.sum(axis=0), strict=True):
        step += proposal.rows * (fraction * weights).astype(np.float32)
    return np.asarray(max(1 - fraction, 0) * center + step)
