"""Tries out a rest that no pace can vouch for: the fit goes on for the passes that define "converged".

If those gain little, it returns to that rest, since of the later rows nothing is known. Otherwise it trains
on to the next. See journal/auditing-a-rest.md.
"""

import numpy as np

from elastic_cp.model.control.stationarity import GROUP_GAIN, HORIZON, LEAST_GAIN, OVERALL_GAIN, Round

STEADY_MOMENTUM = 0.9
"""Training drops its own at every rise, and so creeps at less than half the pace."""
MOST_LOST_AUDITS = 2
"""An audit ends with its epoch. After so many the fit is stopped, or frequent failures would leave no end."""


class Audit:
    def __init__(self) -> None:
        self.rest: Round | None = None
        self._passes = 0.0
        self.has_failed = False

    @property
    def has_passed(self) -> bool:
        return self._passes >= HORIZON and not self.has_failed

    def record(self, latest: Round, explained: float) -> None:
        """The first round tells of the rest."""
        rest = self.rest = self.rest or latest
        gains = np.maximum(np.abs(rest.groups), LEAST_GAIN * np.abs(rest.groups.mean()))
        self.has_failed |= rest.loss - latest.loss > OVERALL_GAIN * explained
        self.has_failed |= bool((latest.groups - rest.groups > GROUP_GAIN * gains).any())
        self._passes = latest.travelled - rest.travelled
