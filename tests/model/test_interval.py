"""The interval that the nodes' terms make, and the ranks that intervals leave in the running."""

import math

import numpy as np
import pytest

from elastic_cp.model.exchange import Baseline
from elastic_cp.model.prediction import holdout_split
from elastic_cp.model.prediction.estimate import Estimate
from elastic_cp.model.prediction.interval import HeldOut, interval, likeliest, unbeaten
from tests.model.planted import partitioned

BOUNDS, LOSS = Baseline(100.0, 0.0), 60.0


def of(*estimates, fit=0.4, was_hurried=False):
    return interval(BOUNDS, LOSS, [HeldOut((each,), fit=fit, was_hurried=was_hurried) for each in estimates])


def test_four_times_the_folds_halve_their_part_of_the_width():
    one, four, sixteen = (np.ptp(of(*[Estimate(0.3, 0.015**2)] * count)) for count in (1, 4, 16))
    assert one - four == pytest.approx(2 * (four - sixteen)) and one - four >= 0.03 - 1e-9


@pytest.mark.parametrize("spoiled", [{"noise": 0.015**2}, {"doubt": 0.03}])
def test_no_number_of_folds_makes_up_for_noise_or_bias(spoiled):
    low, high = of(*[Estimate(0.3, 0.0)._replace(**spoiled)] * 20)
    assert low < 0.27 and high > 0.33


def test_an_estimate_that_is_no_number_gives_no_interval():
    assert of(Estimate(math.nan, 0.0)) is of(Estimate(0.3, math.inf)) is None


def test_a_hurried_stand_in_counts_only_if_it_reached_the_fit_of_the_version():
    given = [of(Estimate(fit - 0.1, 0.02**2), fit=fit, was_hurried=True) for fit in (0.4, 0.2, math.nan)]
    assert given == [of(Estimate(0.4 - 0.1, 0.02**2)), None, None]


@pytest.mark.parametrize("fit", [0.3, 0.5])
def test_a_stand_in_that_fits_otherwise_widens_the_interval(fit):
    assert np.ptp(of(Estimate(0.25, 0.0), fit=fit)) > np.ptp(of(Estimate(0.25, 0.0))) + 0.15


def test_the_floor_is_given_only_where_it_is_sure():
    assert of(Estimate(-3.0, 0.1**2)) == (-1, -1) and of(Estimate(-3.0, 2.0**2))[1] > 0


@pytest.mark.parametrize("error", [0.002, 0.008, 0.05])
def test_the_interval_holds_the_truth_at_least_19_times_in_20(error):
    estimates = 0.3 + error * np.random.default_rng(0).standard_normal(1000)
    intervals = [of(Estimate(each, error**2)) for each in estimates]
    assert np.mean([low <= 0.3 <= high for low, high in intervals]) >= 0.95


def test_the_interval_allows_for_what_the_folds_cannot_show():
    """A real fit of 2,000 x 30 x 20 counts at rank 8 had these figures, and 0.230 on further draws."""
    low, high = interval(BOUNDS, 64.7, [HeldOut((Estimate(0.243, 0.002**2),), fit=0.353)])
    assert 0.21 <= low <= 0.230 < high <= 0.28


@pytest.mark.parametrize(
    ("ranks", "left"),
    [
        ({4: (0.4, (0.30, 0.32)), 8: (0.5, (0.33, 0.35))}, [8]),
        ({4: (0.4, (0.30, 0.34)), 8: (0.5, (0.33, 0.39))}, [4, 8]),
        ({2: (0.2, (0.10, 0.12)), 4: (0.4, (0.30, 0.34)), 8: (0.5, (0.33, 0.39))}, [4, 8]),
        ({4: (0.4, (0.30, 0.32)), 8: (0.5, None)}, [4, 8]),
        ({4: (0.4, None), 8: (0.5, (0.33, 0.35))}, [4, 8]),
        ({4: (0.3, None), 8: (0.5, (0.33, 0.35))}, [8]),
        ({8: (0.9, None), 4: (0.3, None)}, [4, 8]),
    ],
)
def test_a_rank_is_beaten_only_by_an_interval_that_lies_wholly_above_it(ranks, left):
    assert unbeaten(ranks) == left


def kept(*measured):
    """The place of the rank that is kept. Each is a real table's fit, estimate and doubt at some rank."""
    ranks = {}
    for place, (fit, gain, doubt) in enumerate(measured):
        terms = [HeldOut((Estimate(gain, 0.02**2, doubt=doubt),), fit=fit)]
        ranks[place] = fit, interval(BOUNDS, 100 * (1 - fit), terms)
    return likeliest({place: ranks[place][1] for place in unbeaten(ranks)})


@pytest.mark.parametrize(
    ("tied", "rank"),
    [
        ({3: (0.034, 0.066), 6: (0.063, 0.112)}, 6),
        ({6: (0.305, 0.345), 3: (0.30, 0.34)}, 3),
        ({3: (0.34, 0.90), 16: (0.41, 1.0)}, 3),
        ({3: None, 6: (0.30, 0.34)}, 3),
        ({3: (0.30, 0.34), 6: (0.32, 0.36), 12: None}, 3),
    ],
)
def test_of_tied_ranks_the_one_that_likely_predicts_best_is_kept(tied, rank):
    assert likeliest(tied) == rank


def test_a_rank_that_fits_outliers_is_not_kept():
    assert kept((0.308, 0.237, 0.008), (0.642, 0.265, 0.199)) == 0  # Truly 0.251 and -0.066.
    assert kept((0.767, 0.666, 0.038), (0.912, 0.739, 0.256)) == 0  # 0.653 and 0.515.


def test_the_cells_held_out_of_a_full_slice_have_many_labels():
    (block,) = partitioned(np.ones((1, 24, holdout_split.FOLDS)), (1, 1, 1)).blocks
    assert all(len(set(at)) > 8 for at in holdout_split.one_of_each_slice(block, 0, False).cells[1:])
