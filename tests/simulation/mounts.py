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

    def read(self, index):
        """The running node reads an input file. Returns whether that hangs."""
        place = self._world.place(asyncio.get_running_loop().name)
        place.threads.spend(self.delay_s.get(place.machine, 0.0))
        for machines, indices, waiting in self._hangs.values():
            if place.machine in machines and index in indices:
                self.hung_reads[place] += 1
                place.threads.hold(waiting)
                return True
        return False
