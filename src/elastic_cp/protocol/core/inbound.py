"""How long the queue into this machine is, from the times at which other machines say that they wrote.

Acknowledgements wait in it too. A process that took that wait for its own bytes' would all but stop sending
while others fill its link. The clocks need not agree: only a delay's excess over that machine's least counts.
"""

import math

from elastic_cp.protocol.core.tasks import now

RECENT_S = 0.25
MOST_DRIFT = 2e-4
"""Of one clock against another. The least delay is let rise as quickly."""


class InboundQueue:
    def __init__(self) -> None:
        self._least_s: dict[str, float] = {}
        self._shortest_s: dict[int, float] = {}
        """In this stretch of `RECENT_S`, and the last."""

    def hear(self, machine: str, written_at: float) -> None:
        delay_s = now() * (1 - MOST_DRIFT) - written_at
        least_s = self._least_s[machine] = min(self._least_s.get(machine, math.inf), delay_s)
        self._shortest_s, stretch = self._recent(), int(now() / RECENT_S)
        self._shortest_s[stretch] = min(self._shortest_s.get(stretch, math.inf), delay_s - least_s)

    def wait_s(self) -> float:
        """What even the quickest recent bytes have waited, from any machine."""
        return min(self._recent().values(), default=0.0)

    def _recent(self) -> dict[int, float]:
        last = int(now() / RECENT_S) - 1
        return {stretch: seconds for stretch, seconds in self._shortest_s.items() if stretch >= last}
