"""The center's rows: where they start, and how an owner applies a step to them."""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Proposal, Rule
from elastic_cp.model.kernel import mixed
from elastic_cp.model.losses import loss_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.solvers import units
from elastic_cp.model.training import first_rows, merge_rule
from elastic_cp.model.training.assign_replica import fixed_rows

WARM_SMOOTHING = 1e-4
"""This much of the margins is mixed into a warm start, since EM cannot raise an entry from zero."""


def uniform_rows(hashes: Array, seed: int, rank: int) -> Array:
    """Uniform float32 numbers in [0, 1): a row for each hash, which depends on it and the seed alone."""
    keys = np.random.default_rng(seed % 2**64).integers(0, 2**64, rank, dtype=np.uint64)
    bits = hashes[:, None] ^ keys
    for multiplier in (0xBF58476D1CE4E5B9, 0x94D049BB133111EB):  # SplitMix64's mixing function
        bits ^= bits >> np.uint64(30)
        bits *= np.uint64(multiplier)
    return (bits >> np.uint64(40)).astype(np.float32) * np.float32(2**-24)


def initial_rows(problem: Problem, mode: int, margins: Array, hashes: Array, earlier: Array | None) -> Array:
    """The first center for some rows of a mode. `earlier` has a row of NaN for each new label."""
    if problem.assigning:
        return fixed_rows(problem, margins, earlier)
    loss = loss_of(problem)
    if loss.by_counts:
        return _nonnegative_rows(problem, mode, margins, hashes, earlier)
    if problem.settings.only_given:  # A margin then tells how often a label was observed, and not its size.
        margins = np.full(len(margins), problem.totals.absolute / problem.shape[mode])
        if loss.nonnegative and mode == problem.slice_mode:
            margins *= math.prod(problem.shape) / problem.totals.nnz
    if not loss.nonnegative:
        rows = first_rows.signed_rows(problem, mode, margins, _noise(problem, mode, hashes), earlier)
    elif mode == problem.slice_mode:
        rows = loss.model_for(
            np.repeat(margins[:, None] / problem.settings.rank, problem.settings.rank, axis=1)
        )
    else:
        rows = _nonnegative_rows(problem, mode, margins, hashes, earlier)
    return units.rescaled(problem, mode, rows)


def _noise(problem: Problem, mode: int, hashes: Array) -> Array:
    return uniform_rows(hashes, problem.settings.seed * len(problem.shape) + mode, problem.settings.rank)


def _nonnegative_rows(
    problem: Problem, mode: int, margins: Array, hashes: Array, earlier: Array | None
) -> Array:
    rank = problem.settings.rank
    if mode == problem.slice_mode:
        even = np.broadcast_to((margins / rank).astype(np.float32)[:, None], (len(margins), rank))
        return even if problem.has_private_slices else even.copy()  # Those are replaced whole.
    if mode in problem.fixed and earlier is not None:
        return earlier
    shares = (margins / problem.totals.absolute).astype(np.float32)[:, None]
    if earlier is not None:
        known = np.where(np.isnan(earlier), shares, earlier)
        return np.asarray((1 - WARM_SMOOTHING) * known + WARM_SMOOTHING * shares, np.float32)
    return around(shares, _noise(problem, mode, hashes))


def around(shares: Array, noise: Array) -> Array:
    """Positive rows to start from. `noise` is uniform in [0, 1)."""
    return np.asarray(shares * (0.05 - 0.95 * np.log1p(-noise)), np.float32)


def merge(problem: Problem, rule: Rule, mode: int, center: Array, proposals: Sequence[Proposal]) -> Array:
    """Applies one step to some rows of a mode. Writes none of its inputs."""
    if mode in problem.fixed or not (proposals or (rule.mass is not None and mode != problem.slice_mode)):
        return center
    if not proposals:  # Their counts stay, and the totals that those are shares of have changed.
        assert rule.mass is not None
        return mixed((center, rule.mass[0] / rule.mass[1]), threads=problem.threads)
    by_counts = loss_of(problem).by_counts
    if problem.is_private(mode) and (mode == problem.slice_mode or not by_counts):
        return proposals[0].rows
    if by_counts:
        return _merge_counts(problem, rule, mode, center, _sum_of_counts(proposals))
    if loss_of(problem).nonnegative:
        return merge_rule.merge_by_entry(center, proposals, rule.rate)
    return merge_rule.merge_by_curvature(center, proposals, rule.rate)


def combine(problem: Problem, rule: Rule, proposals: Sequence[Proposal]) -> list[Proposal]:
    """As few proposals of shared rows as can take the place of these."""
    if len(proposals) == 1:
        return list(proposals)
    if not (loss := loss_of(problem)).by_counts:
        return merge_rule.combined(proposals, loss.nonnegative)
    return [Proposal(_sum_of_counts(proposals))]


def _sum_of_counts(proposals: Sequence[Proposal]) -> Array:
    """For every row. It is the proposal's own array if there is only one, and that is whole."""
    first, *others = proposals
    if first.subset:
        rows, others = np.zeros((first.subset.size, first.rows.shape[1]), np.float32), list(proposals)
    else:
        rows = np.array(first.rows) if others else first.rows
    for proposal in others:
        if proposal.subset:
            proposal.subset.add_to(rows, proposal.rows)
        else:
            rows += proposal.rows
    return rows


def _merge_counts(problem: Problem, rule: Rule, mode: int, center: Array, added: Array) -> Array:
    if mode != problem.slice_mode:
        assert rule.mass is not None
        before, after = rule.mass
        kept = None if rule.anew else (center, before / after)
        return mixed((added, 1 / after), kept, least=0, threads=problem.threads)
    # With a ridge, a row of the slice mode stands for more counts than it holds.
    ridge = units.ridge_for_counts(problem)
    counts = added if rule.anew else np.maximum(added + center * (1 + 2 * ridge * center if ridge else 1), 0)
    return np.asarray(counts * (2 / (1 + np.sqrt(1 + 8 * ridge * counts)))) if ridge else counts
