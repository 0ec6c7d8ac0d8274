import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.simulation.__main__ import run_seed
from tests.simulation.seeds import CROWDED_FROM, UNEVEN, ZONED_FROM

SEEDS = 400
SEEDS_A_TEST = 20


@pytest.mark.parametrize("first", [*range(0, SEEDS, SEEDS_A_TEST), *UNEVEN[:40:SEEDS_A_TEST]])
def test_random_faults_break_no_promise(first):
    results = map(run_seed, range(first, first + SEEDS_A_TEST))
    assert {seed: failure for seed, _, _, failure in results if failure} == {}


@pytest.mark.parametrize("datasets", [False, True])
@pytest.mark.parametrize("kind", [0, ZONED_FROM, CROWDED_FROM, CROWDED_FROM + ZONED_FROM])
def test_nor_do_they_with_all_that_production_runs(kind, datasets):
    results = (run_seed(kind + seed, datasets=datasets) for seed in UNEVEN[40:55])
    assert {seed: failure for seed, _, _, failure in results if failure} == {}


@pytest.mark.parametrize("hash_seed", ["1", "2"])
def test_a_seed_gives_the_same_run_in_any_process(hash_seed):
    here = [f"digest {seed} {digest}" for seed, _, digest, _ in map(run_seed, range(8))]
    there = subprocess.run(
        [sys.executable, "-m", "tests.simulation", "--seeds", "0:8", "--digests"],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PYTHONHASHSEED": hash_seed},
        capture_output=True,
        text=True,
        check=True,
    )
    assert there.stdout.splitlines()[:8] == here
    assert len({line.split()[-1] for line in here}) == 8
