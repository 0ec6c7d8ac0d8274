"""Seeds that once failed. Timing gives them other stories, so each cause also has a scripted one."""

import pytest

from tests.simulation.__main__ import run_seed

SET_ASIDE = [1005004791, 1005062997, 1077003238]
HANDLERS_LEFT_OVER = [5024652, 5031953, 1005059958, 1005062325, 1005069418, 1005091027]
PAUSED_HOLDER, FORGET_UNDONE, LATE_TRIAL, TWO_HANGS = 1005072591, 1005029283, 5015617, 1077000042
STALE_ROSTER, LOST_GREETING, MENDED_UNSEEN = 1310000062, 7325763, 1073014104
UNSYNCED_COPY = 1200077014


@pytest.mark.parametrize(
    "seed",
    [
        *(*SET_ASIDE, *HANDLERS_LEFT_OVER, UNSYNCED_COPY),
        *(PAUSED_HOLDER, FORGET_UNDONE, LATE_TRIAL, TWO_HANGS, STALE_ROSTER, LOST_GREETING, MENDED_UNSEEN),
    ],
)
def test_a_seed_that_once_failed_breaks_no_promise(seed):
    assert run_seed(seed)[-1] is None
