"""How near the model behind the predictive fit comes to the job's own."""

import numpy as np

from elastic_cp.model.prediction.afresh import fitted
from elastic_cp.model.problem import Settings
from tests.model.inprocess import Job, Partitioned


def sparse_week(seed, cards=2200, groups=30, stops=90):
    """About three taps a card. Each group has ten stops, with six hours of departure at each."""
    random = np.random.default_rng(seed)
    card = np.repeat(np.arange(cards), random.poisson(random.gamma(2, 1.35, cards)))
    group, stop = random.integers(groups, size=cards)[card], random.integers(10, size=len(card))
    stations, hours = random.integers(stops, size=(groups, 10)), random.integers(18, size=(groups, 10, 6))
    hour = 18 * random.integers(7, size=len(card)) + hours[group, stop, random.integers(6, size=len(card))]
    coords = np.column_stack([card, stations[group, stop], hour])
    return Partitioned(*np.unique(coords, axis=0, return_counts=True), (cards, stops, 126), (1, 1, 1))


def test_the_stand_in_of_a_small_tensor_is_searched_as_the_job_is():
    gaps = []
    for seed in range(4):
        job = Job(sparse_week(seed), Settings(rank=16), entry_s=1e-6).run()
        own = job.fit()
        job.center = [[rows] for rows in fitted(job.problem, 0, bool, job.tensor.blocks[0], None)]
        gaps.append(own - job.fit())
    assert np.mean(gaps) < 0.003
