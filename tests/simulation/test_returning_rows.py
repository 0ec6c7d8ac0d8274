"""Drops that are taken back, and datasets that are begun again with their erasures, under random faults."""

from tests.simulation.__main__ import run_seed
from tests.simulation.dataset_seeds import RETURNING


def test_random_faults_break_no_promise():
    results = (run_seed(seed, datasets=True) for seed in RETURNING[:12])
    assert {seed: failure for seed, _, _, failure in results if failure} == {}
