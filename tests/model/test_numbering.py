import numpy as np
import pytest

from elastic_cp.model.search.component_numbers import Mode, kept_order


def mode(earlier, now, new=slice(0)):
    by_label = earlier.copy()
    by_label[new] = np.nan
    return Mode(earlier, by_label, now, np.ones(len(now)))


@pytest.mark.parametrize("seed", range(20))
def test_any_order_is_undone_whatever_a_mode_of_mostly_new_labels_says(seed):
    random = np.random.default_rng(seed)
    stations, days, other_days = (random.dirichlet(np.full(size, 0.1), 8).T for size in (50, 7, 7))
    order = random.permutation(8)
    now = (stations + 0.005 * random.random(stations.shape))[:, order] * random.normal(size=8)
    modes = [mode(stations, now), mode(days, other_days, new=slice(random.integers(4, 8)))]
    assert order[list(kept_order(8, modes))].tolist() == list(range(8))


def test_patterns_whose_fares_are_new_are_told_by_their_stations():
    stations, before, now = np.eye(3), np.eye(5, 3), np.eye(5)[:, [0, 3, 4]]
    fares = mode(before, now[:, ::-1], new=slice(3, 5))
    assert kept_order(3, [mode(stations, stations[:, ::-1]), fares]) == (2, 1, 0)


def test_with_nothing_to_go_by_the_order_stays():
    assert kept_order(3, []) == kept_order(3, [mode(np.eye(3), np.eye(3)[::-1], slice(3))]) == (0, 1, 2)
