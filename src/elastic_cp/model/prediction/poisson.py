"""Cross-validation of a Poisson model on one block.

A tenth of the nonzeros is held out, and their slices' rows are fitted afresh to the rest. The other modes
cannot be refitted on one block, but their rows are sums of counts, so each held-out entry's own part is taken
out of them.
"""

from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array, Block, run_of_slices
from elastic_cp.model.kernel import Inner
from elastic_cp.model.prediction.smoothing import blended, smoothed_mix
from elastic_cp.model.solvers.chunks import slices_holding
from elastic_cp.model.training.slice_rows import expected_counts, selected, slice_of_entries

FOLDS = 10
INNER = Inner(12, 0.01, floor=0.0)
TINY = 1e-300


def held_out_gain(
    block: Block, margins: Sequence[Array], factors: Sequence[Array], sums: Array, unit: float, wanted: int
) -> tuple[float, float]:
    """For about `wanted` entries: their log-likelihood over the null model's, and the sum of their values.

    Both models are told each entry's slice. `sums` holds each mode's column sums over the whole tensor, and
    `unit` is its mean nonzero.
    """
    sample = run_of_slices(block, 0, slices_holding(block, 0, FOLDS * wanted))
    modes = [mode for mode in range(len(factors)) if mode != block.slice_mode]
    weights = sums.prod(axis=0)
    shared = [(factors[mode] / (sums[mode] + TINY)).astype(np.float32) for mode in modes]
    exposures = [rows.sum(axis=0, dtype=np.float64) for rows in shared]
    shares = weights * np.prod(exposures, axis=0) + TINY
    shares /= shares.sum()

    slices = slice_of_entries(sample)
    fold_of = np.random.default_rng(0).permutation(len(slices)) % FOLDS
    gain = total = 0.0
    for fold in range(min(FOLDS, max(1, round(FOLDS * wanted / len(slices))))):
        held = fold_of == fold
        x, cells = sample.values[held].astype(np.float64), sample.indices[held].T
        chances = [rows[at] for rows, at in zip(shared, cells, strict=True)]

        # The part of each component that is this entry's, as the saved model has it.
        parts = factors[block.slice_mode][slices[held]] / (sums[block.slice_mode] + TINY)
        for chance in chances:
            parts *= chance
        parts *= (x / (parts @ weights + TINY))[:, None]

        counts = expected_counts(selected(sample, ~held), shared, shares, INNER)
        lifts, known = smoothed_mix(counts[slices[held]], shares, unit), np.ones(len(x), bool)
        for mode, chance, exposure, at in zip(modes, chances, exposures, cells, strict=True):
            rest = margins[mode][at] - x
            known &= rest > 1e-9 * x  # Neither model could expect a label that is nowhere else.
            null = np.maximum(rest, TINY) / np.maximum(margins[mode].sum() - x, TINY)
            left = np.maximum(chance - parts, 0)
            lifts *= left / (np.maximum(exposure - parts, left) * null[:, None] + TINY)
        gain += float(x[known] @ np.log(blended(lifts[known].sum(axis=1), 1.0)))
        total += float(x.sum())
    return gain, total
