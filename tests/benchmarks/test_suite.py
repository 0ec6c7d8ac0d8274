"""The fast part of the suite of fits."""

import pytest

from benchmarks import suite
from elastic_cp.model.control import stationarity


@pytest.mark.parametrize("name", [name for name, case in suite.CASES.items() if case.fast])
def test_the_fit_is_right(name):
    figures = suite.judged(name, seed=0)
    assert not figures["faults"], figures


def test_weak_overlapping_patterns_pass_the_audit():
    """Which of their many optima the search finds is not judged here."""
    assert set(suite.judged("overlap", seed=0)["faults"]) <= {"shortfall"}


def test_the_suite_notices_a_fit_that_stops_early(monkeypatch):
    monkeypatch.setattr(stationarity.Stationarity, "_residual", lambda _: 0.0)
    assert {"shortfall", "gain"} <= set(suite.judged("overlap", seed=0)["faults"])
