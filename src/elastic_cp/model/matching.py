"""Pools the components that blocks found on their own, by what they are and not by their numbers.

From a random start, every block finds components of its own, and gives the same number to different ones.
Adding them up by number mixes them, which takes many exchanges to undo, or is never undone. So in the first
period some blocks are *scouts*: they report a small sketch of each component. The controller clusters the
sketches, and the owners add each scout's components to their clusters.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import TypeAlias

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Plan, Proposal, Report
from elastic_cp.model.problem import Problem

Numbers: TypeAlias = dict[int, tuple[int, ...]]

SKETCH_FLOATS = 256
MOST_SCOUTS = 128
SCOUT_PASSES = 2
"""A scout with a shorter period takes larger steps."""
LEAST_PASSES = 0.5
"""A block that got less far has found no components yet."""
TURNOUT = 0.75
"""Without this part of the scouts, too many of the tensor's components could be missing."""
CLUSTERED = 512
"""Components that are clustered pair by pair, unless the rank needs more. The rest join the nearest."""
REFINEMENTS = 2


def _scout_stride(problem: Problem) -> int:
    return math.ceil(problem.grid[problem.slice_mode] / MOST_SCOUTS)


def may_scout(problem: Problem, index: int) -> bool:
    return int(np.unravel_index(index, problem.grid)[problem.slice_mode]) % _scout_stride(problem) == 0


def scout_plan(problem: Problem, plan: Plan) -> Plan:
    """A scout is to find components of its own, so the spring does not hold it to the center."""
    step = plan.step * max(1, SCOUT_PASSES / plan.passes)
    return replace(plan, step=step, pull=problem.settings.pull or 0.0)


def sketch(counts: Sequence[Array]) -> Array:
    """(rank, SKETCH_FLOATS) from a block's shared rows: points about as far apart as the components are.

    The distance is Hellinger's, summed over the modes. Rows are folded together with random signs, which
    keeps distances however many rows there are.
    """
    roots = np.concatenate([np.sqrt(rows / (rows.sum(axis=0) + np.float32(1e-30))) for rows in counts])
    roots *= np.random.default_rng(0).choice(np.array([-1, 1], np.float32), (len(roots), 1))
    folds = np.pad(roots, ((0, -len(roots) % SKETCH_FLOATS), (0, 0)))
    return np.asarray(folds.reshape(-1, SKETCH_FLOATS, roots.shape[1]).sum(axis=0).T, np.float16)


def match(problem: Problem, reports: Mapping[int, Report]) -> tuple[Numbers, Array] | None:
    """Each scout's new number for each of its components, and the new masses.

    None if too few scouts reported. Only sketches of the same shared rows can be compared.
    """
    groups = defaultdict(list)
    for block in sorted(reports):
        if reports[block].sketch is not None:
            layers = np.unravel_index(block, problem.grid)
            groups[layers[: problem.slice_mode] + layers[problem.slice_mode + 1 :]].append(block)
    scouts: list[int] = max(groups.values(), key=len, default=[])
    if len(scouts) < max(2, TURNOUT * problem.grid[problem.slice_mode] / _scout_stride(problem)):
        return None
    rank = problem.settings.rank
    points = np.concatenate([np.asarray(reports[block].sketch, np.float32) for block in scouts])
    masses = np.concatenate([np.asarray(reports[block].mass, np.float64)[1] for block in scouts])
    clusters = _cluster(points, masses / masses.sum() + 1e-12, rank)
    numbers = dict(zip(scouts, map(tuple, clusters.reshape(-1, rank).tolist()), strict=True))
    return numbers, np.bincount(clusters, masses, rank) * (problem.totals.total / masses.sum())


def _cluster(points: Array, weights: Array, count: int) -> Array:
    """A cluster for each point. None is left empty."""
    size = min(len(points), max(CLUSTERED, 3 * count))
    drawn = np.random.default_rng(0).choice(len(points), size, replace=False, p=weights / weights.sum())
    clusters = np.full(len(points), -1)
    clusters[drawn] = _join_cheapest(points[drawn], weights[drawn], count)
    for _ in range(REFINEMENTS if size < len(points) else 0):
        members = [np.flatnonzero(clusters == cluster) for cluster in range(count)]
        means = np.array([np.average(points[own], 0, weights[own]) for own in members], np.float32)
        clusters = _distances(points, means).argmin(axis=1)
        clusters[[own[weights[own].argmax()] for own in members]] = range(count)
    return clusters


def _distances(left: Array, right: Array) -> Array:
    """Squared."""
    products = left @ right.T
    return np.asarray(np.square(left).sum(axis=1)[:, None] + np.square(right).sum(axis=1) - 2 * products)


def _join_cheapest(points: Array, weights: Array, count: int) -> Array:
    """Ward's method: joins the clusters whose union adds the least variance, until `count` are left."""
    means, weights, clusters = points.copy(), weights.astype(np.float32), np.arange(len(points))
    while len(means) > count:
        places = np.arange(len(means))
        costs = _distances(means, means) / (1 / weights[:, None] + 1 / weights)
        costs = np.maximum(costs, costs.T)  # Rounding must not leave a ring of nearest clusters.
        np.fill_diagonal(costs, np.inf)
        nearest = costs.argmin(axis=1)
        # Clusters that are each other's nearest would be joined sooner or later, so many can be at once.
        kept = np.flatnonzero((nearest[nearest] == places) & (places < nearest))
        kept = kept[np.argsort(costs[kept, nearest[kept]])[: math.ceil((len(means) - count) / 2)]]
        gone = nearest[kept]
        weights[kept] += weights[gone]
        means[kept] += (means[gone] - means[kept]) * (weights[gone] / weights[kept])[:, None]
        places[gone] = kept
        left, places = np.unique(places, return_inverse=True)
        means, weights, clusters = means[left], weights[left], places[clusters]
    return clusters


def pool(problem: Problem, numbers: Numbers, masses: Array, proposals: Sequence[Proposal]) -> Array:
    """The proposals' counts by their new numbers.

    What other blocks counted in a row is shared out as the scouts' counts in it are, or else by `masses`.
    """
    rank = len(masses)
    counts, unmatched = np.zeros_like(proposals[0].rows), np.zeros(len(proposals[0].rows), np.float32)
    for proposal in proposals:
        if proposal.block not in numbers:
            unmatched += proposal.rows.sum(axis=1)
        else:
            renumbering = np.eye(rank, dtype=np.float32)[list(numbers[proposal.block])]
            counts += proposal.rows @ renumbering
    one_entry = (masses / problem.totals.nnz).astype(np.float32)
    likely = counts + one_entry
    return np.asarray(counts + likely * (unmatched / likely.sum(axis=1))[:, None])
