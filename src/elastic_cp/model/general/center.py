"""The center's first rows, and its steps, for every loss but Poisson."""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Proposal
from elastic_cp.model.losses import Loss, loss_named
from elastic_cp.model.problem import Problem

EVEN_WEIGHT = 1e-9
"""Of a component's mean curvature, given to every block so that the weights always have an inverse."""


def unit_of(loss: Loss, problem: Problem) -> float:
    """The size of a typical value, or 1 if the loss takes the values as they are."""
    return 1.0 if loss.degree is None else math.sqrt(problem.totals.squares / problem.totals.nnz)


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
    relative = margins * (problem.shape[mode] / problem.totals.absolute)
    if loss.signed:
        return np.asarray(np.sqrt(relative)[:, None] * (noise - 0.4))

    # The null model's logarithm is a sum with a term for each mode, and each term is a component.
    order = [problem.slice_mode, *(n for n in range(len(problem.shape)) if n != problem.slice_mode)]
    terms = min(len(order), max(problem.settings.rank // 2, 1))
    rows = (noise - 0.5) * (0.1 if mode == problem.slice_mode else 3.0)
    rows[:, :terms] = 1
    own = order.index(mode)
    if own < terms:
        rows[:, own] = np.log(relative + 0.01)
    if own == 0:
        rows[:, 0] += math.log(problem.totals.absolute) - math.log(math.prod(problem.shape))
    return rows


def pack_share(fraction: float, curvature: Array) -> Array:
    """A proposal's share: its block's fraction of the blocks that touch the rows, above its curvature."""
    return np.vstack([np.full(curvature.shape[1], fraction), curvature])


def merge_by_curvature(center: Array, proposals: Sequence[Proposal], rate: float) -> Array:
    """Moves the center toward the rows that suit the proposals best, by the part of the blocks that they are.

    A curvature is a row of weights, one a component, or a matrix that also says how components trade off.
    """
    fraction = rate * sum(float(proposal.share[0, 0]) for proposal in proposals)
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
