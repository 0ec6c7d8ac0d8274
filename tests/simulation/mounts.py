"""Reads of the input that are slow, or hang."""

import asyncio
from collections import Counter

from tests.simulation import inputs


class Mounts:
    def __init__(self, world):
        self.delay_s = {}
        """By machine, for each read."""
        self.hung_reads = Counter()
        """By node: how many reads have met a hang."""
        self.failing = {}
        """By machine: the files whose reads meet an error of the disk."""
        self.fail_listings = True
        """Otherwise the errors lie where only a whole reading meets them."""
        self._world = world
        self._hangs = {}

    def hang(self, machines, indices=range(inputs.FILE_COUNT)):
        """Returns the function that mends it. With `stuck`, reads that began before go on hanging."""
        key, waiting = object(), []
        self._hangs[key] = (machines, indices, waiting)

        def mend(stuck=False):
            self._hangs.pop(key, None)
            while waiting and not stuck:
                waiting.pop(0)()

        return mend

    def fails(self, index, is_listing):
        return (
            bool(self.failing)
            and index in self.failing.get(self._running().machine, ())
            and (self.fail_listings or not is_listing)
        )

    def own_disk(self):
        return self._running().machine if self._world.input_holders else ""

    def _running(self):
        return self._world.place(asyncio.get_running_loop().name)

    def read(self, index):
        """The running node reads an input file. Returns whether that hangs."""
        place = self._running()
        place.threads.spend(self.delay_s.get(place.machine, 0.0))
        for machines, indices, waiting in self._hangs.values():
            if place.machine in machines and index in indices:
                self.hung_reads[place] += 1
                place.threads.hold(waiting)
                return True
        return False
