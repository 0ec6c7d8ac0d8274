"""How an owner merges proposals into the center: each counts as firmly as its block holds the rows."""

from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Plan, Proposal
from elastic_cp.model.problem import Problem

EVEN_WEIGHT = 1e-9
"""Of a component's mean curvature, added so that the weights always have an inverse."""


def center_rate(problem: Problem, plan: Plan) -> float:
    """The part of the way to the proposals' mean that the center goes."""
    is_tied = problem.settings.method == "tied" and not plan.refit
    return min(1.0, plan.pull * problem.blocks) if is_tied else float(plan.passes > 0)


def pack_share(fraction: float, curvature: Array) -> Array:
    """A proposal's share: its block's fraction of the blocks that touch the rows, above its curvature."""
    return np.vstack([np.full(curvature.shape[1], fraction), curvature])


def combined(proposals: Sequence[Proposal], by_entry: bool) -> list[Proposal]:
    """One proposal that merges as these do. There is none if both curvatures and rows have weights."""
    first, share = proposals[0].rows, np.sum(list(map(_share, proposals)), axis=0)
    rank, whole_way = share.shape[1], 1 / _fraction(proposals, 1.0)
    if by_entry:
        weights = sum(proposal.rows[:, rank:] for proposal in proposals)
        return [Proposal(np.hstack([merge_by_entry(first[:, :rank], proposals, whole_way), weights]), share)]
    if any(proposal.rows.shape[1] > rank for proposal in proposals):
        return list(proposals)
    return [
        Proposal(
            merge_by_curvature(np.zeros_like(first, np.float64), proposals, whole_way).astype(np.float32),
            share,
        )
    ]


def merge_by_entry(center: Array, proposals: Sequence[Proposal], rate: float) -> Array:
    """As `merge_by_curvature`, for proposals in which each row is followed by a weight for each entry."""
    fraction, rank = _fraction(proposals, rate), center.shape[1]
    total = sum(proposal.rows[:, rank:] for proposal in proposals)
    mean = sum(proposal.rows[:, rank:] / total * proposal.rows[:, :rank] for proposal in proposals)
    return np.asarray(max(1 - fraction, 0) * center + fraction * mean)


def _share(proposal: Proposal) -> Array:
    assert proposal.share is not None
    return proposal.share


def _fraction(proposals: Sequence[Proposal], rate: float) -> float:
    return rate * sum(float(_share(proposal)[0, 0]) for proposal in proposals)


def merge_by_curvature(center: Array, proposals: Sequence[Proposal], rate: float) -> Array:
    """Moves the center toward the rows that suit the proposals best, by the part of the blocks that they are.

    A curvature says how components trade off. Each row may be followed by a weight of its own.
    """
    fraction, rank = _fraction(proposals, rate), center.shape[1]
    curvatures = np.array([_share(proposal)[1:] for proposal in proposals])
    curvatures /= np.abs(curvatures).max() or 1
    sizes = np.maximum(np.diag(curvatures.mean(axis=0)), 1e-30)
    # That weight goes to the center. A block that hardly holds a component may propose anything for it.
    outer = np.sqrt(np.outer(sizes, sizes))
    inverse = np.linalg.inv((curvatures.sum(axis=0) + np.diag(EVEN_WEIGHT * sizes)) / outer) / outer
    step, total = np.zeros_like(center), np.zeros((len(center), 1), np.float32)
    parts = curvatures @ inverse
    says = np.maximum(np.trace(parts, axis1=1, axis2=2), 1e-30)
    for proposal, part, say in zip(proposals, parts, says / says.sum(), strict=True):
        weights = proposal.rows[:, rank:].prod(axis=1, keepdims=True)
        step += weights * ((proposal.rows[:, :rank] - center) @ (fraction * part).astype(center.dtype))
        total += weights * np.float32(say)
    return np.asarray(center + step / np.maximum(total, np.float32(1e-30)))
