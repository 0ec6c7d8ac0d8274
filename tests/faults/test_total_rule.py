"""The rule that the center holds each block's counts once, on made-up steps of four blocks."""

from types import SimpleNamespace

import pytest

from tests.faults.checker.center import Replay
from tests.faults.checker.findings import Findings


@pytest.mark.parametrize(
    ("step", "before", "after", "is_right"),
    [
        ("plain", 1, 1, True),
        ("plain", 1.002, 1.002, False),
        ("replaces a guess", 1, 1.1, True),
        ("replaces a guess", 1, 1.25, False),
        ("beside a guess", 1.1, 1.1, True),
        ("beside a guess", 1.1, 1.102, False),
        ("beside a guess", 1.25, 1.25, False),
        ("anew beside a guess", 1.1, 1.1, False),
    ],
)
def test_a_guess_excuses_only_its_own_error(step, before, after, is_right):
    replay = Replay.__new__(Replay)
    replay._name, replay._findings, replay._sequences = "job", Findings(), dict.fromkeys(range(4), 1)
    replay._problem = SimpleNamespace(
        has_private_slices=True,
        is_masked=False,
        settings=SimpleNamespace(ridge=0, method="elastic"),
        totals=SimpleNamespace(total=1),
    )
    rule = SimpleNamespace(mass=[[before], [after]], anew="anew" in step)
    replay._check_mass(rule, 1, has_guess="guess" in step, replaces_one="replaces" in step)
    assert (not replay._findings.broken) == is_right
