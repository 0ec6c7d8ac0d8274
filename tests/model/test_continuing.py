import numpy as np

from elastic_cp.model.problem import Settings
from elastic_cp.model.search import continuation, samples
from tests.model.inprocess import Partitioned, sample


def test_the_earlier_patterns_get_their_counts():
    """Each of 40 groups of riders has a station and an hour of its own."""
    random = np.random.default_rng(0)
    groups, taps = random.integers(40, size=20_000), random.integers(1, 9, size=20_000)
    tensor = Partitioned(
        np.column_stack([np.arange(20_000), groups, groups]), taps, (20_000, 40, 40), (4, 1, 1)
    )
    problem, truth = tensor.problem(Settings(rank=40), warm=True), np.bincount(groups, taps)
    earlier, orders = continuation.Earlier(tuple(truth), 1.0), [rows[0] for rows in tensor.rows[1:]]
    patterns = [np.eye(40, dtype=np.float32)[order] for order in orders]
    some = sample(tensor, problem, False, *samples.counting_cuts(problem, False, [0]))
    term = continuation.counted(problem, earlier, some, [truth[order] for order in orders], patterns)
    assert np.allclose(continuation.judge(problem, earlier, [term])[0], truth, rtol=1e-3)


def test_a_result_whose_components_are_one_spares_no_search():
    groups = np.arange(200) % 2
    tensor = Partitioned(np.column_stack([np.arange(200), groups]), np.ones(200), (200, 2), (1, 1))
    problem, earlier = tensor.problem(Settings(rank=2), warm=True), continuation.Earlier((100, 100), -1e-3)
    some = sample(tensor, problem, False, *samples.counting_cuts(problem, False, [0]))
    for rows, could_pay in ((np.eye(2), False), (np.full((2, 2), 0.5), True)):
        term = continuation.counted(problem, earlier, some, [np.full(2, 100.0)], [rows.astype(np.float32)])
        assert continuation.judge(problem, earlier, [term])[1] == could_pay
