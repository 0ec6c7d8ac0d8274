"""When the nodes' terms make a predictive fit, and when they do not."""

import math

import numpy as np
import pytest

from elastic_cp.model.exchange import Baseline
from elastic_cp.model.prediction import splitting
from elastic_cp.model.prediction.estimate import Estimate
from elastic_cp.model.prediction.figure import Figure, HeldOut, figure, quick_merit
from elastic_cp.model.problem import Problem, Settings, Totals
from tests.model.planted import partitioned

BOUNDS, LOSS = Baseline(100.0, 0.0), 60.0


def of(*estimates, fit=0.4):
    return figure(BOUNDS, LOSS, [HeldOut((each,), fit=fit) for each in estimates])


def test_more_folds_give_a_figure_where_one_does_not():
    fold = Estimate(0.3, 0.015**2)
    assert of(fold) == Figure(None, pytest.approx(0.268), pytest.approx(0.3))
    assert of(*[fold] * 4) == Figure(pytest.approx(0.3), interval=pytest.approx((0.28, 0.32)))
    assert of(*[fold] * 16).interval == pytest.approx((0.2825, 0.3175))


@pytest.mark.parametrize("spoiled", [{"noise": 0.015**2}, {"doubt": 0.03}, {"gain": math.nan}])
def test_no_number_of_folds_makes_up_for_noise_or_bias(spoiled):
    assert of(*[Estimate(0.3, 0.0)._replace(**spoiled)] * 20).value is None


def test_a_rank_without_a_figure_competes_without_its_bias_and_with_its_noise():
    assert of(Estimate(0.3, 0.05**2, 0.05**2, doubt=0.13)).rough == pytest.approx(0.24)


def kept(*measured):
    """The place of the winner. Each is a real table's fit, estimate and doubt at some rank."""
    figures = [
        figure(BOUNDS, 100 * (1 - fit), [HeldOut((Estimate(gain, 0.02**2, doubt=doubt),), fit=fit)])
        for fit, gain, doubt in measured
    ]
    return np.argmax([each.merit for each in figures])


def test_a_large_doubt_does_not_sink_a_rank_whose_sharp_patterns_are_true():
    assert kept((0.618, 0.581, 0.019), (0.865, 0.716, 0.132)) == 1  # Truly 0.525 and 0.718.
    assert kept((0.922, 0.911, 0.004), (0.958, 0.953, 0.181)) == 1  # 0.937 and 0.962.


def test_it_sinks_one_that_fits_outliers():
    assert kept((0.308, 0.237, 0.008), (0.642, 0.265, 0.199)) == 0  # 0.251 and -0.066.
    assert kept((0.767, 0.666, 0.038), (0.912, 0.739, 0.256)) == 0  # 0.653 and 0.515.


def kept_in_a_hurry(shape, nnz, *measured):
    """Each is a real job's rank, fit, and measured gain."""
    merits = {}
    for rank, fit, gain in measured:
        totals, own = Totals(nnz, nnz, nnz, nnz, 1.0), HeldOut((Estimate(gain - fit, 0.0),), beyond_fit=True)
        problem = Problem(
            settings=Settings(rank=rank), shape=shape, grid=(1,) * len(shape), slice_mode=0, totals=totals
        )
        merits[rank] = quick_merit(problem, BOUNDS, 100 * (1 - fit), [own])
    return max(merits, key=merits.get)


def test_a_quick_measure_does_not_favour_a_rank_that_overfits_a_small_dense_table():
    assert kept_in_a_hurry((30, 24, 7), 1039, (4, 0.162, 0.101), (16, 0.443, 0.274)) == 4  # 0.43 better.
    assert kept_in_a_hurry((298, 40), 2733, (3, 0.1, -0.18), (32, 0.934, 0.534)) == 3  # 0.87 better.


def test_it_still_favours_a_higher_rank_that_predicts_better():
    assert kept_in_a_hurry((1500, 76, 46), 48_941, (4, 0.33, 0.31), (16, 0.72, 0.66)) == 16
    assert kept_in_a_hurry((74, 24, 7), 8036, (3, 0.553, 0.523), (8, 0.711, 0.658)) == 8  # 0.14 better.


def test_the_rows_of_a_long_mode_do_not_count_against_a_rank_twice():
    assert kept_in_a_hurry((2500, 60), 12_550, (3, 0.47, 0.419), (12, 0.94, 0.872)) == 12  # 0.45 better.


def test_a_hurried_stand_in_counts_only_if_it_reached_the_fit_of_the_version():
    def merit(fit):
        return figure(
            BOUNDS, LOSS, [HeldOut((Estimate(fit - 0.1, 0.02**2),), fit=fit, was_hurried=True)]
        ).merit

    assert merit(0.4) == pytest.approx(0.3) and merit(0.2) is None and merit(math.nan) is None


@pytest.mark.parametrize("fit", [0.3, 0.5])
def test_a_stand_in_that_fits_otherwise_does_not_speak_for_the_version(fit):
    assert of(Estimate(0.25, 0.0), fit=fit).value is None


def test_the_floor_is_given_only_where_it_is_sure():
    assert of(Estimate(-3.0, 0.1**2)).value == -1 and of(Estimate(-3.0, 2.0**2)) == Figure(None, -1, -1)


def test_the_interval_holds_the_truth_about_19_times_in_20():
    estimates = 0.3 + 0.008 * np.random.default_rng(0).standard_normal(1000)
    intervals = [of(Estimate(each, 0.008**2)).interval for each in estimates]
    assert 0.95 <= np.mean([low <= 0.3 <= high for low, high in intervals]) < 1


def test_the_interval_allows_for_what_the_folds_cannot_show():
    """A real fit of 2,000 x 30 x 20 counts at rank 8 had these figures, and 0.230 on further draws."""
    low, high = figure(BOUNDS, 64.7, [HeldOut((Estimate(0.243, 0.002**2),), fit=0.353)]).interval
    assert 0.223 <= low <= 0.230 < high <= 0.263


def test_the_cells_held_out_of_a_full_slice_have_many_labels():
    (block,) = partitioned(np.ones((1, 24, splitting.FOLDS)), (1, 1, 1)).blocks
    assert all(len(set(at)) > 8 for at in splitting.one_of_each_slice(block, 0, False).cells[1:])
