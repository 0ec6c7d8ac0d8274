"""The machines' data folders: their stamps, and reads that are slow, fail or hang."""

import asyncio
from collections import Counter

from elastic_cp.tensor.input.folder_stamps import Stamp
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
        self.stamps = {}
        """By machine for its own disk, and by None for the share."""
        self.is_read_only = False
        self.remounts = Counter()
        """By machine."""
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

    def table(self, machine):
        return {inputs.top(): str(self.remounts[machine])}

    def look(self, *_, may_stamp, is_vouched_for):
        machine, holders = self._running().machine, self._world.input_holders
        if machine in self._world.unmounted:
            return Stamp(is_empty=True)
        disk, has_files = machine if holders else None, not holders or any(machine in h for h in holders)
        if may_stamp and has_files and not self.is_read_only:
            self.stamps.setdefault(disk, Stamp(f"id{len(self.stamps)}", len(self.stamps)))
        return self.stamps.get(disk, Stamp(is_empty=not has_files))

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
