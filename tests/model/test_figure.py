"""When the nodes' terms make a predictive fit, and when they do not."""

import math

import numpy as np
import pytest

from elastic_cp.model.exchange import Baseline
from elastic_cp.model.prediction import splitting
from elastic_cp.model.prediction.estimate import Estimate
from elastic_cp.model.prediction.figure import HeldOut, figure
from tests.model.planted import partitioned

BOUNDS, LOSS = Baseline(100.0, 0.0), 60.0


def of(*estimates, fit=0.4):
    return figure(BOUNDS, LOSS, [HeldOut((each,), fit=fit) for each in estimates])


def test_more_folds_give_a_figure_where_one_does_not():
    fold = Estimate(0.3, 0.015**2)
    assert of(fold) == (None, pytest.approx(0.268), pytest.approx(0.3))
    assert of(*[fold] * 4) == (pytest.approx(0.3), None, None)


@pytest.mark.parametrize("spoiled", [{"noise": 0.015**2}, {"doubt": 0.03}, {"gain": math.nan}])
def test_no_number_of_folds_makes_up_for_noise_or_bias(spoiled):
    assert of(*[Estimate(0.3, 0.0)._replace(**spoiled)] * 20).value is None


def test_a_rank_without_a_figure_competes_without_its_bias_and_with_its_noise():
    assert of(Estimate(0.3, 0.05**2, 0.05**2, doubt=0.04)).rough == pytest.approx(0.22)


@pytest.mark.parametrize("fit", [0.3, 0.5])
def test_a_stand_in_that_fits_otherwise_does_not_speak_for_the_version(fit):
    assert of(Estimate(0.25, 0.0), fit=fit).value is None


def test_the_floor_is_given_only_where_it_is_sure():
    assert of(Estimate(-3.0, 0.1**2)).value == -1 and of(Estimate(-3.0, 2.0**2)) == (None, -1, -1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one in twenty is beyond two standard errors")
def test_a_figure_is_given_only_if_it_cannot_be_off_by_chance():
    estimates = 0.3 + 0.008 * np.random.default_rng(0).standard_normal(1000)
    given = [of(Estimate(each, 0.008**2)).value for each in estimates]
    assert all(value is None or abs(value - 0.3) <= 0.02 for value in given)


def test_the_cells_held_out_of_a_full_slice_have_many_labels():
    (block,) = partitioned(np.ones((1, 24, splitting.FOLDS)), (1, 1, 1)).blocks
    assert all(len(set(at)) > 8 for at in splitting.one_of_each_slice(block, 0, False).cells[1:])
