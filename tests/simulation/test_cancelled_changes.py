"""A cancelled change has not happened, or its job says that it has. `checkers/changes.py` holds that."""

from datetime import date

import pytest

from tests.simulation import users
from tests.simulation.test_datasets import play
from tests.simulation.test_refresh import refresh

CHANGES = {
    "add": lambda taps: taps.add(list(taps.feed.files)),
    "drop": lambda taps: taps.drop(date(2025, 3, 6)),
    "erasure": lambda taps: taps.erase([next(iter(taps.feed.files.values()))[0].rider]),
    "refresh": refresh,
}


@pytest.mark.parametrize("moment", ["before", "after"])
@pytest.mark.parametrize("kind", CHANGES)
def test_a_cancel_beside_the_commit_tells_the_truth(kind, moment):
    """The cancel comes while the commit is on its way to the ledger, or before the next write lands."""

    async def story(world, taps):
        job, held = await CHANGES[kind](taps), []

        def hold(key, _):
            is_due = taps.record.claimed_by if moment == "before" else taps.record.version == 2
            if is_due and not held and key == ("datasets/taps" if moment == "before" else f"jobs/{job}"):
                return held.append(key) or 1.0
            return None

        world.ledger.landings.append(hold)
        await users.until(world, lambda: held or world.records[job].ended)
        held.append("no more")
        record = await world.control.cancel(job)
        await users.until(world, lambda: not taps.record.claimed_by)
        is_told = record.state == "converged" or "already" in (record.reason or "")
        assert is_told == (taps.record.version == 2)
        assert is_told or moment == "before"

    play(story)
