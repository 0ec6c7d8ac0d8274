"""Disks that come and go, by renamed folders and a table that stands in for the kernel's."""

import os
import re
import subprocess

from elastic_cp.tensor.input import mounts

STAND_IN = """
from pathlib import Path
from elastic_cp.tensor.input import mounts
mounts._TABLE = Path({!r})
"""


class Mounts:
    """For this process, and for the machines that it starts."""

    def __init__(self, folder, monkeypatch):
        self._table, self._points = folder / "mounts", []
        with open(folder / "sitecustomize.py", "a") as file:
            file.write(STAND_IN.format(str(self._table)))
        monkeypatch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
        monkeypatch.setattr(mounts, "_TABLE", self._table)

    def mount(self, *points):
        """Each point's own disk, which is empty at first."""
        self._exchange(points, hide="bare", show="disk", mounted=[*self._points, *points])

    def unmount(self, *points):
        self._exchange(points, hide="disk", show="bare", mounted=[p for p in self._points if p not in points])

    def _exchange(self, points, hide, show, mounted):
        for point in points:
            for folder in (point, hidden(point, show)):
                folder.mkdir(parents=True, exist_ok=True)
            point.rename(hidden(point, hide))
            hidden(point, show).rename(point)
        self._points, draft = mounted, self._table.with_suffix(".new")
        draft.write_text("".join(f"2 1 8:2 / {point} rw - xfs /dev/sdb rw\n" for point in mounted))
        draft.replace(self._table)


def hidden(point, side):
    """Where the `disk` or the `bare` folder lies while the other is shown."""
    return point.with_name(f".{point.name}-{side}")


def type_the_command(message):
    """The last removal that it advises."""
    subprocess.run(re.findall("run `(rm [^`]*)`", message)[-1], shell=True, check=True)
