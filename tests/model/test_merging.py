"""What relays make of several proposals must merge as those do."""

import numpy as np
import pytest

from elastic_cp.model.exchange import Proposal
from elastic_cp.model.training import merge_rule

BLOCKS, ROWS, RANK = 7, 20, 4


def proposal(rng, by_entry, scales, has_all):
    rows, scales = rng.gamma(1, 1, (ROWS, RANK)) / scales, scales * [has_all, 1, 1, 1]
    if by_entry:
        rows, curvature = np.hstack([rows, rng.gamma(1, 1, rows.shape) * scales + 1e-30]), np.zeros((0, RANK))
    else:
        slices = rng.normal(1, 1, (10, RANK)) * scales
        curvature = slices.T @ slices
    return Proposal(rows.astype(np.float32), merge_rule.pack_share(1 / BLOCKS, curvature))


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("by_entry", [False, True])
def test_sums_of_sums_merge_as_their_terms_do(by_entry, seed):
    """The first four blocks lack a component."""
    rng = np.random.default_rng(seed)
    scales = 10 ** rng.uniform(-6, 6, RANK)
    center = (rng.gamma(1, 1, (ROWS, RANK)) / scales).astype(np.float32)
    terms = [proposal(rng, by_entry, scales, block > 3) for block in range(BLOCKS)]
    (of_machine,) = merge_rule.combined(terms[:3], by_entry)
    (of_zone,) = merge_rule.combined([of_machine, *terms[3:5]], by_entry)
    merge, rate = (
        merge_rule.merge_by_entry if by_entry else merge_rule.merge_by_curvature,
        rng.choice([0.5, 1]),
    )
    assert (
        np.abs((merge(center, [of_zone, *terms[5:]], rate) - merge(center, terms, rate)) * scales).max()
        < 1e-5
    )
