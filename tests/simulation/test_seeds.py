import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.simulation.__main__ import run_seed

SEEDS = 400
SEEDS_A_TEST = 20


@pytest.mark.parametrize("first", range(0, SEEDS, SEEDS_A_TEST))
def test_random_faults_break_no_promise(first):
    results = map(run_seed, range(first, first + SEEDS_A_TEST))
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


RARE = {
    "a stall is written after a cancelled write that lands": 15571,
    "a leader that cannot reach the only holder gives way to it": 12367,
    "two nodes of a machine that is cut off do not keep the lease between them": 81016,
    "nor do the two ends of a one-way cut": 82565,
    "a node that reaches only the leader does not hold the job up": 93918,
    "a machine that keeps crashing is not offered the lease": 94689,
    "a node that meets its cuts one at a time is blamed for them": 13050,
    "a leader that keeps crashing does not win the lease back on a slow ledger": 78862,
    "a holder of a search's model is wiped before the second copy is durable": 308397,
    "a block that no disk can read is rebuilt from uploaded input": 303129,
}


@pytest.mark.parametrize("seed", RARE.values(), ids=RARE)
def test_a_seed_with_a_rare_meeting_of_faults(seed):
    assert not run_seed(seed)[3]
