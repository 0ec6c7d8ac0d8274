"""A version's predictive fit from the nodes' terms, or a mere bound where they cannot tell it closely."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from elastic_cp.model.exchange import Baseline
from elastic_cp.model.prediction.estimate import Estimate, mean_of
from elastic_cp.model.prediction.smoothing import is_sparse
from elastic_cp.model.problem import Problem

MOST_ERROR = 0.02
OTHER_OPTIMUM = 0.02
"""Of the optimism: how far the job's own model may predict from another that fits as well."""
UNSHOWN = 0.08
"""Of the optimism: the error that held-out entries cannot show, since the model has shared their draw. It
widens an interval up to `MOST_ERROR`, which holds 19 truths in 20 by itself."""
FAVOUR, MOST_FAVOUR = 6.0, 0.8
"""What part of a doubt counts against a rank: so many times its optimism, and no more than the second.
Spare components that fit outliers show both. Sharp patterns that are true show the doubt alone.
journal/bugs/too-low-a-rank-was-kept-on-small-dense-tables.md has the measurements."""
SLIGHT_DOUBT = 0.03
"""So much is let off, so that a rank which just misses a figure competes like one that has it."""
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


class Figure(NamedTuple):
    value: float | None = None
    """Between -1 and `fit`, and 0 with nothing to explain."""
    least: float | None = None
    """Where there is no value: the estimate less its error. It is too rough to be shown."""
    rough: float | None = None
    """Where there is no value: what ranks are compared by, the estimate less any bias in its favour.
    None from a stand-in that was cut short of the version's fit, whose gain only tells how far it got."""
    interval: tuple[float, float] | None = None
    """Around the value: two standard errors, and an allowance for the method's bias."""

    @property
    def merit(self) -> float | None:
        return self.rough if self.value is None else self.value


def figure(baseline: Baseline, loss: float, terms: Sequence[HeldOut]) -> Figure:
    """Of a version with this loss."""
    if not terms:
        return Figure()
    if not baseline.fit(baseline.saturated):
        return Figure(0.0)
    fit, estimates = baseline.fit(loss), [each for term in terms for each in term.estimates]
    most, mean = min(max(fit, -1.0), 1.0), mean_of(estimates) if estimates else Estimate(np.nan, np.nan)
    share, error = mean.gain + fit * terms[0].beyond_fit, mean.error
    unlike, was_hurried = 0.0, any(term.was_hurried for term in terms)
    if fits := [term.fit for term in terms if term.fit is not None]:
        optimism, lacked = min(max(fit - share, 0.0), 1.0), terms[0].lacked
        # Half of the optimism is what the model loses by noise, which falls as one over the entries.
        share += lacked * optimism / 2
        unlike = max(abs(np.mean(fits) - lacked * optimism / 2 - fit) - SAME_FIT, 0.0)
        error += OTHER_OPTIMUM * optimism + unlike
    if not np.isfinite(share + error):
        return Figure(None, -1.0, None if was_hurried else -1.0)
    low, value, high = np.clip([min(share, most) - error, share, share + error], -1.0, most).tolist()
    if max(value - low, high - value) <= MOST_ERROR:
        wider = min(error + UNSHOWN * (most - value), MOST_ERROR)
        return Figure(
            value, interval=(max(min(low, value - wider), -1.0), min(max(high, value + wider), most))
        )
    if was_hurried and unlike:
        return Figure(None, low)
    favour = min(FAVOUR * (most - value), MOST_FAVOUR) * max(mean.doubt - SLIGHT_DOUBT, 0.0)
    return Figure(None, low, max(value - favour, -1.0))


def quick_merit(problem: Problem, baseline: Baseline, loss: float, terms: Sequence[HeldOut]) -> float | None:
    """From a version's own rows, where a fit afresh was called for.

    They show the noise that the slices' rows have fitted, but on a small dense table little of the shared
    rows'. Akaike's final prediction error adds that, with the nonzeros as its observations, less the part
    that the slices' rows use up. No more is taken off than all rows together take off `fit`.
    """
    merit, nnz, shape = figure(baseline, loss, terms).merit, problem.totals.nnz, problem.shape
    if merit is None or is_sparse(nnz, shape):
        return merit
    rank = problem.settings.rank
    every, own = rank * (sum(shape) - len(shape) + 1), rank * shape[problem.slice_mode]
    of_shared_rows = _final_prediction(merit, nnz * max(1 - own / math.prod(shape), 0.0), every - own)
    return min(merit, max(of_shared_rows, _final_prediction(baseline.fit(loss), nnz, every), -1.0))


def _final_prediction(share: float, observations: float, parameters: int) -> float:
    return 1 - (1 - share) * (observations + parameters) / max(observations - parameters, 1)
