import math

import numpy as np
import pytest

from elastic_cp.errors import InputError
from elastic_cp.model.losses import NAMES, loss_named
from elastic_cp.model.problem import Totals

EVERY_LOSS = [*NAMES, "huber:0.3", "beta:1.5", "beta:2", "negative-binomial:4"]


def points(loss):
    random = np.random.default_rng(0)
    x = random.integers(loss.positive, 2 if loss.binary else 9, 200).astype(float)
    m = random.uniform(0.05, 6, 200) if loss.nonnegative else random.uniform(-4, 4, 200)
    return x - 4 * loss.signed, m


def slope(function, x, m, width=1e-6):
    return (function(x, m + width) - function(x, m - width)) / (2 * width)


@pytest.mark.parametrize("name", EVERY_LOSS)
def test_derivative_matches_finite_differences(name):
    loss = loss_named(name)
    x, m = points(loss)
    np.testing.assert_allclose(loss.derivative(x, m), slope(loss.value, x, m), rtol=1e-5, atol=1e-6)


@pytest.mark.parametrize("name", ["gaussian", "poisson-log", "bernoulli-logit"])
def test_curvature_matches_finite_differences(name):
    loss = loss_named(name)
    x, m = points(loss)
    np.testing.assert_allclose(loss.curvature(x, m), slope(loss.derivative, x, m), rtol=1e-5, atol=1e-6)


def test_hubers_curvature_bounds_it_from_above():
    loss = loss_named("huber:0.5")
    x, m = points(loss)
    for move in np.linspace(-9, 9, 37):
        bound = loss.value(x, m) + move * loss.derivative(x, m) + move**2 * loss.curvature(x, m) / 2
        assert (loss.value(x, m + move) <= bound + 1e-9).all()


@pytest.mark.parametrize("name", EVERY_LOSS)
def test_no_model_beats_the_saturated_one_and_some_come_close(name):
    loss = loss_named(name)
    x = np.array([1.0] if loss.binary else [1.0, 2.0, 7.0])
    models = np.geomspace(1e-2, 1e5, 200_001)
    least = loss.value(x[:, None], models if loss.nonnegative else np.log(models)).min(axis=1)
    np.testing.assert_allclose(least, loss.saturated(x), atol=2e-5)


@pytest.mark.parametrize("name", EVERY_LOSS)
def test_the_closed_form_is_the_cost_of_a_zero_near_zero(name):
    loss = loss_named(name)
    if loss.near_zero is None:
        assert loss.positive or name.startswith(("beta", "poisson-log", "bernoulli-logit"))
        return
    coefficient, power, _ = loss.near_zero
    assert loss.value(np.zeros(1), np.array([1e-5]))[0] == pytest.approx(coefficient * 1e-5**power, rel=1e-4)


@pytest.mark.parametrize(
    ("name", "log_density"),
    [
        ("poisson", lambda x, m: x * np.log(m) - m),
        ("bernoulli-odds", lambda x, m: np.log(np.where(x, m, 1) / (1 + m))),
        ("bernoulli-logit", lambda x, m: np.log(1 / (1 + np.exp(np.where(x, -m, m))))),
        ("poisson-log", lambda x, m: np.log(np.exp(m) ** x * np.exp(-np.exp(m)))),
        ("negative-binomial:4", lambda x, m: np.log((m / (1 + m)) ** x * (1 / (1 + m)) ** 4)),
        ("gamma", lambda x, m: np.log(np.exp(-x / m) / m)),
    ],
)
def test_a_loss_is_its_distributions_negative_log_likelihood(name, log_density):
    loss = loss_named(name)
    x, m = points(loss)
    np.testing.assert_allclose(loss.value(x, m), -log_density(x, m), rtol=1e-7, atol=1e-7)


@pytest.mark.parametrize("name", ["poisson-log", "bernoulli-logit"])
@pytest.mark.parametrize("kind", [np.float32, np.float64])
def test_log_links_do_not_overflow(name, kind):
    loss, x, m = loss_named(name), np.ones(2, kind), np.array([-1e4, 1e4], kind)
    assert all(np.isfinite(f(x, m)).all() for f in (loss.value, loss.derivative, loss.curvature))


@pytest.mark.parametrize(
    ("name", "bad", "cause"),
    [
        ("poisson", math.nan, "NaN"),
        ("gaussian", -math.inf, "infinite"),
        ("gaussian", 1e200, "beyond the limit"),
        ("poisson", -1, "negative"),
        ("beta", -0.5, "negative"),
        ("bernoulli-odds", 2, "neither 0 nor 1"),
        ("bernoulli-logit", 0.5, "neither 0 nor 1"),
        ("gamma", 0, "zero"),
        ("rayleigh", 0, "zero"),
    ],
)
def test_the_first_bad_value_is_found(name, bad, cause):
    loss = loss_named(name)
    assert loss.first_bad(np.ones(3, type(bad))) is None
    assert loss.first_bad(np.ones(0)) is None
    position, message = loss.first_bad(np.array([1, 1, bad, 1, bad]))
    assert position == 2 and cause in message


@pytest.mark.parametrize("name", ["gamma", "rayleigh"])
def test_absent_cells_are_refused_where_zero_is_not_allowed(name):
    loss_named(name).check_tensor((3, 4), Totals(12, 12, 12, 12, 1))
    with pytest.raises(InputError, match="1 of 12 cells are absent"):
        loss_named(name).check_tensor((3, 4), Totals(11, 11, 11, 11, 1))


def test_values_too_small_for_float32_factors_are_refused():
    with pytest.raises(InputError, match="below the limit"):
        loss_named("gaussian").check_tensor((3, 4), Totals(1, 1e-90, 1e-90, 1e-180, 1e-90))


@pytest.mark.parametrize(
    "name",
    ["normal", "poisson:2", "huber:", "huber:x", "huber:0", "huber:nan", "beta:1", "negative-binomial:-1"],
)
def test_a_bad_name_or_parameter_is_refused(name):
    with pytest.raises(InputError, match=name.partition(":")[0]):
        loss_named(name)


def test_which_losses_have_a_closed_form_and_which_are_fitted_by_counts():
    losses = {name: loss_named(name) for name in NAMES}
    assert {name for name, loss in losses.items() if loss.closed_form} == {"poisson", "gaussian"}
    assert {name for name, loss in losses.items() if loss.by_counts} == {"poisson"}
