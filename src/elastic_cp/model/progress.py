"""Follows the center's loss on the workers' probes, and tells progress from a stall, an end or a divergence.

A round ends when half of the blocks have probed afresh. Its loss adds up every block's latest probe. Changes
are measured as parts of the gain, which is how far the best loss so far is below the null model's.
"""

import math
from collections.abc import Iterable, Mapping

import numpy as np

from elastic_cp.model.exchange import Report

PROBE_EVERY_ENTRIES = 8_000_000
"""Or every half pass, if that is sooner."""
STALL = 0.003
"""A round that gains less has stalled."""
SETTLED = 0.001
"""If the gap to the optimum falls as 1/rounds, it is twice what the last third of the rounds gained."""
SETTLED_PER_ROUND = 0.00005
"""A short window says little about how fast the gains fall. Even this rate, kept up, is 1% in 200 rounds."""
FAR = 0.005
"""A warm start gains a twentieth of this if the patterns are the same, and three times it if one is new."""
DIVERGENCE = 0.5
LEAST_WINDOW, LEAST_NOISY_WINDOW = 2, 20
MOST_WINDOW = 60


class Progress:
    def __init__(self, blocks: int, losses: list[float]) -> None:
        self.losses = losses
        """Of the rounds so far."""
        self._latest = np.full((blocks, 2), np.nan)
        self._probed_in = np.full(blocks, -1)
        self._null = math.nan
        self._unprobed = math.inf
        """Nonzeros visited since a probe was last due."""

    def record(self, reports: Mapping[int, Report]) -> bool:
        """Returns whether these reports end a round."""
        for block, report in reports.items():
            self._unprobed += report.entries
            if report.probe is not None:
                self._latest[block] = report.probe.loss, report.probe.null
                self._probed_in[block] = len(self.losses)
        fresh = np.count_nonzero(self._probed_in == len(self.losses))
        if 2 * fresh < len(self._probed_in) or self._probed_in.min() < 0:
            return False
        loss, self._null = self._latest.sum(axis=0).tolist()
        self.losses.append(loss)
        return True

    def order_probe(self, pass_entries: float, blocks: Iterable[int]) -> bool:
        """Whether these blocks are to probe in their next period: one is due, or they missed a round."""
        if self._unprobed >= min(PROBE_EVERY_ENTRIES, 0.5 * pass_entries):
            self._unprobed = 0
            return True
        return bool((self._probed_in[list(blocks)] < max(0, len(self.losses) - 1)).any())

    def restart(self) -> None:
        """Forgets the rounds so far, when later losses will not be comparable with theirs."""
        self.losses = []
        self._probed_in[:] = -1
        self._unprobed = math.inf

    @property
    def gain(self) -> float:
        """Never zero, also where the null model is exact."""
        return abs(self._null - min(self.losses)) + 1e-5 * abs(self._null) + 1e-300

    def diverged(self) -> bool:
        lost = self.losses[-1] - min(self.losses)
        return lost > DIVERGENCE * self.gain and self.losses[-1] > self.losses[0] + 0.01 * abs(self._null)

    def lost(self) -> bool:
        """Whether the latest round is clearly worse than the null model."""
        return self.losses[-1] > self._null + 0.05 * abs(self._null)

    def came_far(self) -> bool:
        """The first round's gain is left out, since it includes the fitting of new labels' rows."""
        return len(self.losses) > 1 and self.losses[1] - min(self.losses) > FAR * self.gain

    def stalled(self) -> bool:
        return len(self.losses) > 1 and self.losses[-2] - self.losses[-1] < STALL * self.gain

    def settled(self, since: int, creeping: bool = False) -> bool:
        """Whether the last third of the rounds gained next to nothing, with every block heard from twice.

        None of them may come before round `since`, when the steps stopped being noisy.
        """
        window = min(max(LEAST_WINDOW, len(self.losses) // 3), MOST_WINDOW)
        start = len(self.losses) - 1 - window
        if start < since:
            return False
        # A straggler's probe shows only what happened before its period began.
        if self._probed_in.min() <= start + 1:
            return False
        if creeping:
            return self._levelled(since, window)
        gained = min(self.losses[since : start + 1]) - min(self.losses[start + 1 :])
        return gained < min(SETTLED, SETTLED_PER_ROUND * window) * self.gain

    def _levelled(self, since: int, window: int) -> bool:
        """For a fit that gains for ever, under so much noise that one lucky round would end it."""
        if window < LEAST_NOISY_WINDOW or len(self.losses) - 2 * window < since:
            return False
        gained = np.median(self.losses[-2 * window : -window]) - np.median(self.losses[-window:])
        return bool(gained < SETTLED_PER_ROUND * window * self.gain)
