"""The losses. Each is defined here and nowhere else: its bound, its data check and its formulas.

In the formulas `x` is a cell's value and `m` is the model's. They are those of Hong, Kolda and Duersch's
generalized CP decomposition, and they keep the precision of their arguments.
"""

import math
from typing import ClassVar, NamedTuple

import numpy as np

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.problem import EPSILON, Problem, Totals

HARMLESS_EPSILON = 1e-4
"""Of the mean cell. That is also about what it changes the null loss by, for each count."""
SMALL_EPSILON = 1e-8
"""Of the mean cell, where the usual one is not harmless."""
MOST_DOMINANT = (1e3, 1e6)
"""The largest cell over the others' sum, and over their mean. Beyond both, float32 steps do not see them."""
LARGEST_VALUE = 1e60
"""Spread over two modes, such a value still fits float32 factors."""
LARGEST_COUNT = 1e20
"""For the losses that take values as they are, in float32 sums."""


class NearZero(NamedTuple):
    """An absent cell costs about `coefficient * m**power` while `|m|` is below `reach`.

    That expression has a closed-form sum over all cells. It is the exact cost where the reach is infinite.
    """

    coefficient: float
    power: int
    reach: float


class Loss:
    name: ClassVar[str]
    nonnegative: ClassVar[bool] = False
    """Whether the factors are bounded below by zero."""
    binary: ClassVar[bool] = False
    signed: ClassVar[bool] = False
    """Whether values may be negative. The null model is then zero, not the product of the margins."""
    positive: ClassVar[bool] = False
    """Whether every cell must be above zero, so that none may be absent."""
    log_linear: ClassVar[bool] = False
    """Whether, under the null model, a cell costs `x * log(mean)` less than if it were absent."""
    log_link: ClassVar[bool] = False
    """Whether `m` is a logarithm. A slice with few entries then has its optimum at infinity."""
    quadratic: ClassVar[bool] = False
    """Whether least squares solves for a row exactly, so that steps can be long and have momentum."""
    robust: ClassVar[bool] = False
    """Whether large residuals pull no harder than small ones. Steps are then short, with no momentum."""
    degree: float | None = None
    """The power of the data's unit in the loss. None if the data has no unit, as with counts."""
    near_zero: NearZero | None = None
    null_near_zero: NearZero | None = None
    """As `near_zero`, in terms of the null model's mean."""
    absent_powers: tuple[float, ...] = (0.5, 1.0)
    """An absent cell's cost grows about as these powers of `abs(m)` do, unless `m` is a logarithm."""
    epsilon = EPSILON
    """The derivatives leave it out, since with it a model that starts below it would never be pulled up."""

    @property
    def closed_form(self) -> bool:
        """Whether the absent cells' cost has one, so that no step or progress estimate has to draw any."""
        return self.near_zero is not None and math.isinf(self.near_zero.reach)

    @property
    def by_counts(self) -> bool:
        """Whether EM fits it. Its expected counts add up over blocks, and its step never overshoots."""
        return self.closed_form and self.nonnegative

    def epsilon_for(self, shape: tuple[int, ...], totals: Totals) -> float:
        """An epsilon that does not distort this tensor's fit."""
        return EPSILON

    def value(self, x: Array, m: Array) -> Array:
        raise NotImplementedError

    def derivative(self, x: Array, m: Array) -> Array:
        """Of the value, with respect to `m`."""
        raise NotImplementedError

    def exposed(self, x: Array, observed: Array | None) -> tuple[Array, Array | float]:
        """For entries of which these shares were observed: their values at full exposure, and their weights.

        A 1 of binary data would have been a 1 at full exposure too, so it counts in full.
        """
        if observed is None:
            return x, 1.0
        if self.binary:
            return x, np.maximum(x, observed)
        return x / np.where(observed > 0, observed, 1), observed

    def of_entries(self, x: Array, m: Array, observed: Array | None) -> Array:
        """The value, at entries of which these shares were observed."""
        x, weights = self.exposed(x, observed)
        return self.value(x, m) if observed is None else weights * self.value(x, m)

    def least_of_entries(self, x: Array, observed: Array | None) -> Array:
        """The least that any `m` makes of that. An entry may be zero."""
        if observed is None and x.all():
            return self.saturated(x)
        x, weights = self.exposed(x, observed)
        return np.asarray(np.where(x == 0, 0, weights) * self.saturated(np.where(x == 0, 1, x)))

    def in_units(self, unit: float) -> "Loss":
        """The same loss for data that has been divided by `unit`."""
        return self

    def model_for(self, mean: Array) -> Array:
        """The `m` that the null model gives a cell where the product of the margins is `mean`."""
        return mean

    def saturated(self, x: Array) -> Array:
        """The least value that any `m` gives a nonzero `x`. For an absent cell it is 0."""
        return np.zeros_like(x) if self.binary else self.value(x, self.model_for(x))

    def sensitivity(self, x: Array) -> Array:
        """The size of the terms that balance where a cell is fitted, by which rounding moves its loss."""
        return np.zeros_like(x)

    def first_bad(self, values: Array) -> tuple[int, str] | None:
        """The position of the first value that the loss does not allow, and why."""
        if len(values) == 0:
            return None
        # The extremes settle nearly every batch, and a NaN makes both of them NaN.
        ends = np.array([values.min(), values.max()], dtype=np.float64)
        fractions_matter = self.binary and values.dtype.kind == "f"
        if self._allows(ends).all() and not fractions_matter:
            return None
        allowed = self._allows(values.astype(np.float64))
        if allowed.all():
            return None
        position = int(allowed.argmin())
        return position, self._cause(float(values[position]))

    def check_tensor(self, shape: tuple[int, ...], totals: Totals, unknown_cells: int = 0) -> None:
        """Refuses a tensor that is too ill-conditioned to fit, or whose absent cells the loss cannot take as
        zeros.
        """
        if 0 < totals.largest < 1 / self._largest:
            raise InputError(
                f"the largest value, {totals.largest:g}, is below the limit of {1 / self._largest:g} "
                f"for the {self.name} loss"
            )
        cells = math.prod(shape) - unknown_cells
        if self.positive and totals.nnz < cells:
            raise InputError(
                f"the {self.name} loss needs a value above zero in every cell, but {cells - totals.nnz:,} "
                f"of {cells:,} cells are absent, and absent cells are zeros; "
                "for sparse data use poisson, negative-binomial or beta, "
                "or say --absent unknown if those cells were not observed"
            )

    def is_swamped(self, totals: Totals) -> bool:
        """Whether one cell hides the rest. The margins fit such a cell, so all that is to explain is lost."""
        if self.signed or self.degree == 0 or totals.nnz < 2:
            return False
        over_sum, over_mean = MOST_DOMINANT
        rest = totals.absolute - totals.largest
        return totals.largest > max(over_sum, over_mean / (totals.nnz - 1)) * rest

    @property
    def _largest(self) -> float:
        return LARGEST_VALUE if self.degree is not None else LARGEST_COUNT

    def _allows(self, values: Array) -> Array:
        allowed: Array = np.abs(values) <= self._largest
        if self.binary:
            allowed &= (values == 0) | (values == 1)
        elif self.positive:
            allowed &= values > 0
        elif not self.signed:
            allowed &= values >= 0
        return allowed

    def _cause(self, value: float) -> str:
        if math.isnan(value):
            return "the value is NaN"
        if math.isinf(value):
            return "the value is infinite"
        if abs(value) > self._largest:
            return f"the value {value:g} is beyond the limit of {self._largest:g} for the {self.name} loss"
        if self.binary:
            return f"the value {value:g} is neither 0 nor 1, which the {self.name} loss needs"
        if value < 0:
            return f"the value {value:g} is negative, which the {self.name} loss does not allow"
        return f"the value is zero, which the {self.name} loss does not allow"


class NonnegativeLoss(Loss):
    """A loss whose derivative is `rise - fall`, both at least zero, which multiplicative steps need."""

    nonnegative = True
    damping = 1.0
    """The power of `fall / rise` that takes a single cell to its optimum."""

    def rise(self, m: Array) -> Array:
        """The derivative at an absent cell."""
        raise NotImplementedError

    def fall(self, x: Array, m: Array) -> Array:
        """Zero wherever `x` is."""
        raise NotImplementedError

    def derivative(self, x: Array, m: Array) -> Array:
        return np.asarray(self.rise(m) - self.fall(x, m))

    def sensitivity(self, x: Array) -> Array:
        m = self.model_for(x)
        return np.asarray(m * self.fall(x, m))


class FreeLoss(Loss):
    """A loss whose factors take either sign."""

    def curvature(self, x: Array, m: Array) -> Array:
        """The second derivative, or the least that bounds the loss from above where that has a kink."""
        raise NotImplementedError


class Poisson(NonnegativeLoss):
    name = "poisson"
    log_linear = True
    near_zero = null_near_zero = NearZero(1.0, 1, math.inf)

    def value(self, x: Array, m: Array) -> Array:
        return np.asarray(m - x * np.log(m + self.epsilon))

    def epsilon_for(self, shape: tuple[int, ...], totals: Totals) -> float:
        mean = float(self.model_for(np.array(totals.total / math.prod(shape))))
        if HARMLESS_EPSILON * mean >= EPSILON:
            return EPSILON
        return float(f"1e{math.floor(math.log10(SMALL_EPSILON * mean))}")

    def rise(self, m: Array) -> Array:
        return np.ones_like(m)

    def fall(self, x: Array, m: Array) -> Array:
        return np.asarray(x / m)


class BernoulliOdds(Poisson):
    name = "bernoulli-odds"
    binary = True
    near_zero = null_near_zero = NearZero(1.0, 1, 1.0)

    def value(self, x: Array, m: Array) -> Array:
        return np.asarray(np.log1p(m) - x * np.log(m + self.epsilon))

    def rise(self, m: Array) -> Array:
        return np.asarray(1 / (1 + m))


class NegativeBinomial(Poisson):
    """`m` is the odds of a success, and `x` counts the successes before `parameter` failures."""

    name = "negative-binomial"
    log_linear = False

    def __init__(self, failures: float = 1.0) -> None:
        if not 1e-3 <= failures <= 1e6:
            raise InputError("the negative-binomial loss needs a number of failures from 0.001 to 1,000,000")
        self.parameter = failures
        self.near_zero = NearZero(failures, 1, 1.0)
        self.null_near_zero = NearZero(1.0, 1, failures)

    def value(self, x: Array, m: Array) -> Array:
        # Taken apart, the two terms in x cancel where counts are large.
        return np.asarray(
            self.parameter * np.log1p(m) + x * np.log1p((1 - self.epsilon) / (m + self.epsilon))
        )

    def rise(self, m: Array) -> Array:
        return np.asarray(self.parameter / (1 + m))

    def fall(self, x: Array, m: Array) -> Array:
        return np.asarray(x / m / (1 + m))

    def model_for(self, mean: Array) -> Array:
        return mean / self.parameter


class Gamma(NonnegativeLoss):
    name = "gamma"
    positive = True
    degree = 0.0

    def value(self, x: Array, m: Array) -> Array:
        return np.asarray(x / m + np.log(m))

    def rise(self, m: Array) -> Array:
        return 1 / m

    def fall(self, x: Array, m: Array) -> Array:
        return np.asarray(x / m / m)


class Rayleigh(NonnegativeLoss):
    """`m` is the mean."""

    name = "rayleigh"
    positive = True
    degree = 0.0
    damping = 1 / 2

    def value(self, x: Array, m: Array) -> Array:
        return np.asarray(2 * np.log(m) + math.pi / 4 * (x / m) ** 2)

    def rise(self, m: Array) -> Array:
        return 2 / m

    def fall(self, x: Array, m: Array) -> Array:
        return np.asarray(math.pi / 2 * (x / m) ** 2 / m)

    def saturated(self, x: Array) -> Array:
        return self.value(x, x * math.sqrt(math.pi / 4))


class Beta(NonnegativeLoss):
    """The beta divergence, less its terms in `x` alone."""

    name = "beta"

    def __init__(self, beta: float = 0.5) -> None:
        if not 0 < beta <= 2 or beta == 1:
            raise InputError(
                "the beta loss needs an exponent above 0 and at most 2, other than 1; "
                "0 is the gamma loss and 1 is poisson"
            )
        self.parameter = self.degree = beta
        self.absent_powers = (beta,)

    def value(self, x: Array, m: Array) -> Array:
        beta = self.parameter
        # A row with no entries has a model of zero, where only the first term counts.
        slope = np.where(x == 0, 1, m) ** (beta - 1)
        return np.asarray(m**beta / beta - x * slope / (beta - 1))

    def rise(self, m: Array) -> Array:
        return np.asarray(m ** (self.parameter - 1))

    def fall(self, x: Array, m: Array) -> Array:
        return np.asarray(x / m * self.rise(m))


class Gaussian(FreeLoss):
    name = "gaussian"
    signed = quadratic = True
    degree = 2.0
    near_zero = NearZero(1.0, 2, math.inf)

    def value(self, x: Array, m: Array) -> Array:
        return np.asarray((x - m) ** 2)

    def derivative(self, x: Array, m: Array) -> Array:
        return np.asarray(2 * (m - x))

    def curvature(self, x: Array, m: Array) -> Array:
        return np.full_like(m, 2)


class Huber(FreeLoss):
    """Squared error up to a residual of `parameter`, and linear beyond it."""

    name = "huber"
    signed = robust = True
    absent_powers = (1.0, 2.0)
    degree = 2.0

    def __init__(self, threshold: float = 1.0) -> None:
        if not 0 < threshold <= LARGEST_VALUE:
            raise InputError("the huber loss needs a finite threshold above 0")
        self.parameter = threshold
        self.near_zero = NearZero(1.0, 2, threshold)

    def in_units(self, unit: float) -> Loss:
        return Huber(min(max(self.parameter / unit, 1e-12), 1e12))

    def of_entries(self, x: Array, m: Array, observed: Array | None) -> Array:
        """The threshold is for what was observed. Scaled up first, every lone count would be an outlier."""
        if observed is None:
            return self.value(x, m)
        return np.asarray(self.value(x, observed * m) / np.where(observed > 0, observed, 1))

    def value(self, x: Array, m: Array) -> Array:
        size = np.abs(x - m)
        inside = np.minimum(size, self.parameter)
        return np.asarray(inside * (2 * size - inside))

    def derivative(self, x: Array, m: Array) -> Array:
        return np.asarray(2 * np.clip(m - x, -self.parameter, self.parameter))

    def curvature(self, x: Array, m: Array) -> Array:
        return np.asarray(2 * self.parameter / np.maximum(np.abs(x - m), self.parameter))


class PoissonLog(FreeLoss):
    """`m` is the logarithm of the rate."""

    name = "poisson-log"
    log_linear = log_link = True
    null_near_zero = NearZero(1.0, 1, math.inf)

    def __init__(self, unit: float = 1.0) -> None:
        """Values and rates are in the `unit`. The model is not, since that would take a component."""
        self.unit, self._shift = unit, math.log(unit)

    def in_units(self, unit: float) -> Loss:
        return type(self)(unit)

    def value(self, x: Array, m: Array) -> Array:
        return np.asarray(self._rate(m) - x * m)

    def derivative(self, x: Array, m: Array) -> Array:
        return np.asarray(self._rate(m) - x)

    def curvature(self, x: Array, m: Array) -> Array:
        return self._rate(m)

    def sensitivity(self, x: Array) -> Array:
        return x

    def model_for(self, mean: Array) -> Array:
        return np.asarray(np.log(np.maximum(mean, np.finfo(mean.dtype).tiny)) + self._shift)

    def _rate(self, m: Array) -> Array:
        """Capped far above any count, so that sums of rates and of their squares stay finite."""
        return np.asarray(np.exp(np.minimum(m - self._shift, 0.4 * math.log(np.finfo(m.dtype).max))))


class BernoulliLogit(PoissonLog):
    """`m` is the logarithm of the odds."""

    name = "bernoulli-logit"
    binary = True
    null_near_zero = NearZero(1.0, 1, 1.0)

    def value(self, x: Array, m: Array) -> Array:
        return np.asarray(np.maximum(m, 0) + np.log1p(np.exp(-np.abs(m))) - x * m)

    def derivative(self, x: Array, m: Array) -> Array:
        odds = self._rate(m)
        return np.asarray(odds / (1 + odds) - x)

    def curvature(self, x: Array, m: Array) -> Array:
        odds = self._rate(m)
        return np.asarray(odds / (1 + odds) ** 2)


_PLAIN = (Poisson, Gaussian, BernoulliOdds, PoissonLog, BernoulliLogit, Gamma, Rayleigh)
_WITH_PARAMETER = (NegativeBinomial, Beta, Huber)
NAMES = tuple(kind.name for kind in (*_PLAIN, *_WITH_PARAMETER))


def loss_of(problem: Problem) -> Loss:
    loss = loss_named(problem.settings.loss, problem.epsilon)
    if problem.settings.only_given:  # No sum is over all cells, so none has a closed form.
        loss.near_zero = loss.null_near_zero = None
    return loss


def loss_named(name: str, epsilon: float = EPSILON) -> Loss:
    """The loss that `--loss` names. A parameter follows a colon, as in `huber:0.5`.

    Whoever computes its value passes the job's `epsilon`.
    """
    loss = _parsed(name)
    loss.epsilon = epsilon
    return loss


def _parsed(name: str) -> Loss:
    base, colon, text = name.partition(":")
    for plain in _PLAIN:
        if plain.name == base:
            if colon:
                raise InputError(f"the {base} loss takes no parameter, but {name!r} gives one")
            return plain()
    for kind in _WITH_PARAMETER:
        if kind.name == base:
            if not colon:
                return kind()
            try:
                parameter = float(text)
            except ValueError:
                raise InputError(f"the parameter of the loss {name!r} is not a number") from None
            return kind(parameter)
    raise InputError(f"unknown loss {name!r}; the losses are {', '.join(NAMES)}")
