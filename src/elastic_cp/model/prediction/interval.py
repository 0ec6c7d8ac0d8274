"""A version's predictive fit as a 95% interval, and the ranks that such intervals leave in the running.

journal/intervals-only.md has the measured coverage.
"""

from collections.abc import Mapping, Sequence

import msgspec
import numpy as np

from elastic_cp.model.exchange import Baseline
from elastic_cp.model.prediction.estimate import Estimate, mean_of

Interval = tuple[float, float]

OTHER_OPTIMUM = 0.02
"""Of the optimism: how far the job's own model may predict from another that fits as well."""
UNSHOWN, LEAST_UNSHOWN = 0.12, 0.005
"""The error that held-out entries cannot show, since the model has shared their draw: a part of the
optimism, and a constant."""
SAME_FIT = 0.015
"""A stand-in whose fit is further from the job's is another model, and may predict that much otherwise."""


class HeldOut(msgspec.Struct, frozen=True):
    """One node's terms."""

    estimates: tuple[Estimate, ...]
    """Of the whole tensor's gain, as shares of its deviance."""
    beyond_fit: bool = False
    """Whether they are to be added to what `fit` says."""
    lacked: float = 0.0
    """The part of the tensor that a stand-in was fitted without."""
    fit: float | None = None
    """A stand-in's, on what it was fitted to."""
    was_hurried: bool = False
    """Whether the time limit cut a stand-in's fit short."""


def interval(baseline: Baseline, loss: float, terms: Sequence[HeldOut]) -> Interval | None:
    """Of a version with this loss, between -1 and 1. It is 0 with nothing to explain.

    A stand-in that was cut short of the version's fit gives none, since its gain only tells how far it got.
    """
    if not terms:
        return None
    if not baseline.fit(baseline.saturated):
        return 0.0, 0.0
    fit, estimates = baseline.fit(loss), [each for term in terms for each in term.estimates]
    if not estimates:
        return None
    mean = mean_of(estimates)
    share, error = mean.gain + fit * terms[0].beyond_fit, mean.error
    optimism = min(max(fit - share, 0.0), 1.0)
    if fits := [term.fit for term in terms if term.fit is not None]:
        # Half of the optimism is what the model loses by noise, which falls as one over the entries.
        regained = terms[0].lacked * optimism / 2
        unlike = max(abs(np.mean(fits) - regained - fit) - SAME_FIT, 0.0)
        if unlike and any(term.was_hurried for term in terms):
            return None
        share, error = share + regained, error + OTHER_OPTIMUM * optimism + unlike
    error += UNSHOWN * optimism + LEAST_UNSHOWN
    if not np.isfinite(share + error):
        return None
    low, high = np.clip([min(share, fit) - error, share + error], -1.0, 1.0).tolist()
    return low, high


def unbeaten(ranks: Mapping[int, tuple[float, Interval | None]]) -> list[int]:
    """Given each rank's fit and interval, those that no other is shown to beat, in rising order.

    A rank without an interval beats none. It is beaten only by one that predicts better than it even fits.
    """
    bar = max((ends[0] for _, ends in ranks.values() if ends), default=-np.inf)
    return sorted(rank for rank, (fit, ends) in ranks.items() if (ends[1] if ends else fit) >= bar)


def likeliest(tied: Mapping[int, Interval | None]) -> int:
    """Of unbeaten ranks, the smallest whose middle reaches a quarter of the way up every other's interval.

    The best middle itself is often that of a rank that fits outliers, and so has a wide interval.
    """
    known = {rank: ends for rank, ends in tied.items() if ends}
    if len(known) < len(tied):
        return min(tied)
    bar = max(low + (high - low) / 4 for low, high in known.values())
    return min(rank for rank, ends in known.items() if sum(ends) / 2 >= bar)
