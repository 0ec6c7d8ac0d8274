"""`dataset show` says which weeks have no sound copy, and what to type."""

from datetime import date
from unittest import mock

from elastic_cp.cli.datasets import _notes
from elastic_cp.protocol.core.dataset_states import Copies


def test_absent_and_damaged_weeks_are_told_apart():
    copies = Copies(9, 100, 0, 2, damaged_weeks=(date(2025, 3, 17),), absent_weeks=(date(2025, 3, 10),))
    facts = mock.Mock(copies=copies, changing={})
    facts.name = "taps"
    notes = _notes(facts)
    assert "2 of its 9 files" in next(notes)
    assert "gone for good, run `elastic-cp dataset unload taps --week 2025-03-10`" in next(notes)
    assert "beyond mending. Run `elastic-cp dataset unload taps --week 2025-03-17`" in next(notes)
