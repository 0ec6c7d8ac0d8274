"""Reports add up to the same, however they are grouped on their way."""

import numpy as np
import pytest

from elastic_cp.model.control.tally import Tallier, Tally, add_progress_estimates
from elastic_cp.model.exchange import ProgressEstimate, Report

BLOCKS = 20


@pytest.mark.parametrize("seed", range(5))
def test_the_sums_follow_every_blocks_latest_gauge(seed):
    draw, talliers = np.random.default_rng(seed), [Tallier() for _ in range(BLOCKS)]
    latest, total = {}, None
    for _ in range(30):
        reports = {
            int(block): Report(
                seconds=draw.random(),
                entries=int(draw.integers(100)),
                precise=draw.random() < 0.95,
                doubt="drowned" * (draw.random() < 0.05),
                progress_estimate=ProgressEstimate(*draw.normal(size=2), draw.normal(size=(2, 3)))
                if draw.random() < 0.7
                else None,
                mass=draw.random(4),
            )
            for block in draw.choice(BLOCKS, draw.integers(4, BLOCKS), replace=False)
        }
        terms = [talliers[block]({block: report}) for block, report in reports.items()]
        tally = Tally.add([Tally.add(terms[start::3]) for start in range(3)])
        latest |= {
            block: report.progress_estimate for block, report in reports.items() if report.progress_estimate
        }
        total = add_progress_estimates([total, tally.change])

        assert tally.work == {block: (r.entries, r.entries) for block, r in reports.items()}
        assert tally.longest_s == max(report.seconds for report in reports.values())
        assert bool(tally.doubt) == any(report.doubt for report in reports.values())
        assert tally.precise == all(report.precise for report in reports.values())
        assert tally.mass == pytest.approx(sum(report.mass for report in reports.values()))
        for field in ("loss", "null", "groups"):
            assert getattr(total, field) == pytest.approx(sum(getattr(g, field) for g in latest.values()))


def test_one_odd_block_does_not_move_what_is_typical():
    rows = [Tallier()({b: Report(spread=1e9 if b == 0 else 1.0) for b in range(at, at + 5)}) for at in (0, 5)]
    assert Tally.add(rows).typical.spread == 1.0


@pytest.mark.parametrize("turns", [(5, 5, 5, 5), (5, 3, 5, 1), (1, 3, 5, 5), (3, 3, 1, 4)])
def test_late_gauges_are_told_apart_in_sums_of_sums(turns):
    one = [
        Tallier()({b: Report(turn=turn, progress_estimate=ProgressEstimate(2.0**b, 0))})
        for b, turn in enumerate(turns)
    ]
    past = Tally.add([Tally.add(one[:2]), Tally.add(one[2:])]).before(5)
    assert (past.loss if past else 0) == sum(2**block for block, turn in enumerate(turns) if turn < 5)
