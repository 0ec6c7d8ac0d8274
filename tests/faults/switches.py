"""How a test reaches into running nodes: each switch is a file in a folder that the nodes look at.

full-MACHINE        writes fail as on a full disk
cut-MACHINE-HOST    the machine's calls to that host get no answer
no-ledger-MACHINE   its nodes' calls to the ledger get none
brake               a job saves a version at once, and waits after BRAKE_AFTER exchanges or before the last
no-saves            a job saves only its last version, so a recovery resumes from memory
momentum            the first step between two with momentum is saved, and no later one is sealed
final-refit         the last step is not sealed
generation-N        that generation's trials wait
rank-N              training at that rank cannot begin
withhold-NODE       the node keeps exports waiting for their files
linger              an export that has let go of its version waits before it returns
trap-POINT-ACTION   the first node to come to the point is killed or paused there, or just gives its name
"""

import os
import time
from pathlib import Path

BRAKE_AFTER = 8
STALE_AFTER_S = 0.05


class Switches:
    def __init__(self, folder):
        self._folder = Path(folder)
        self._folder.mkdir(parents=True, exist_ok=True)
        self._names, self._listed_at = set(), 0.0

    def __contains__(self, name):
        if time.monotonic() - self._listed_at > STALE_AFTER_S:
            self._names, self._listed_at = set(os.listdir(self._folder)), time.monotonic()
        return name in self._names

    def on(self, *names):
        for name in names:
            (self._folder / name).touch()
        time.sleep(2 * STALE_AFTER_S)

    def off(self, name):
        (self._folder / name).unlink(missing_ok=True)

    def claim(self, name, claimant):
        """Turns a switch off. True for exactly one of those who try."""
        if name not in self:
            return False
        try:
            (self._folder / name).rename(self._folder / f"claimed-{name}-{claimant}")
        except FileNotFoundError:
            return False
        return True

    def collect_claim(self, name):
        """Who claimed the switch, if anyone has since the last call."""
        for path in self._folder.glob(f"claimed-{name}-*"):
            path.unlink()
            return path.name.removeprefix(f"claimed-{name}-")
        return None
