"""Machines that each see their own tree under one path, listed in this process by the production code.

The path leads through `/proc/self/cwd`. A share is a link to one folder, and a mount is a folder that is in
the machine's table, and is moved away to unmount it.
"""

import asyncio
import contextlib
import itertools
import subprocess
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

from elastic_cp.protocol.core.folders import DataFolder, Declaration
from elastic_cp.protocol.core.ports import Entry
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.listing.lister import Lister
from elastic_cp.protocol.listing.memory import Memory
from elastic_cp.protocol.listing.messages import ListInputs

OWN = Path("/proc/self/cwd")
DATA = OWN / "data"
MACHINES = ("m0", "m1", "m2", "m3")


def shared(path=DATA, **fields):
    return DataFolder(str(path), **fields)


def local(path=DATA, on=MACHINES):
    return DataFolder(str(path), tuple(on))


def write(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f"card,stop,fare\n1,2,{path.stem}\n")


def link(path, target):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.unlink(missing_ok=True)
    path.symlink_to(target)


class _Ledger(dict):
    async def read(self, key):
        return self.get(key)

    async def scan(self, prefix):
        return {key: entry for key, entry in self.items() if key.startswith(prefix)}

    async def swap(self, key, revision, value):
        self[key] = Entry(value, revision + 1)
        return revision + 1


class Estate:
    def __init__(self, folder):
        self.folder, self.server = folder, folder / "server"
        self._ledger = _Ledger()
        self.declared, self.registry = Declaration(), Registry(self._ledger)
        self.joined, self.tables = set(MACHINES), defaultdict(dict)
        self.on_step = lambda _: None
        self._numbers = itertools.count()
        for name in (*MACHINES, "server"):
            (folder / name).mkdir(parents=True)

    def __getitem__(self, machine):
        return self.folder / machine / "data"

    def declare(self, *folders, markers=()):
        self.declared = Declaration(folders, tuple(map(str, markers)))

    def share(self, *names):
        for machine in MACHINES:
            link(self[machine], self.server)
        for name in names:
            write(self.server / name)

    def spread(self, below=""):
        for machine in MACHINES:
            write(self[machine] / below / f"{machine}.csv")

    def mount(self, point, *machines):
        for machine in machines:
            self.tables[machine][str(point)] = str(next(self._numbers))

    def unmount(self, point):
        """Leaves an empty folder, and returns the function that mounts it again."""
        aside = point.rename(self.folder / f"aside-{next(self._numbers)}")
        point.mkdir()
        machines = [name for name, table in self.tables.items() if table.pop(str(point), None)]

        def mend():
            point.rename(f"{aside}-beneath")
            aside.rename(point)
            self.mount(point, *machines)

        return mend

    def find(self, *patterns, down=()):
        async def found():
            memory, request = (
                await Memory.read(self.registry),
                ListInputs(tuple(map(str, patterns or [DATA]))),
            )
            up = sorted(self.joined.difference(down))
            answers = {name: self._answer(name, memory.briefed(request, name)) for name in up}
            return await memory.conclude(self.registry, request.patterns, answers, self.joined)

        return asyncio.run(found())

    def names(self, *patterns, down=()):
        found = self.find(*patterns, down=down)
        assert found.whole() is not None, found.why()
        return sorted(Path(source.name).stem for source in found.sources)

    def waits(self, *patterns, down=()):
        """The machines that are waited for."""
        self.found = self.find(*patterns, down=down)
        assert self.found.whole() is None
        return self.found.waited_for()

    def obey(self, machine):
        """Runs there what the last wait said to."""
        words = self.found.verdict.troubles[machine].text.partition("run there: ")[2]
        subprocess.run(words, shell=True, check=True, cwd=self.folder / machine)

    def host(self, machine):
        return SimpleNamespace(
            ledger=self._ledger,
            threads=SimpleNamespace(mounted=asyncio.to_thread),
            me=SimpleNamespace(machine=machine),
            declared=self.declared,
            data_folders=[each.path for each in self.declared.folders],
            mounts=lambda: dict(self.tables[machine]),
        )

    def _answer(self, machine, request):
        with contextlib.chdir(self.folder / machine):
            return Lister(self.host(machine), None)._listing(request, self.on_step)
