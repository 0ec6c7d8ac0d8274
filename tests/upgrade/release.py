"""A release, built from the repository's history and run beside today's code."""

import fcntl
import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.cli.running import COMMAND

COMMITS = ("55dcf9d", "56597c8", "3c045e6", "b34adea", "6a687fa", "e85b66e", "fe49e0b7", "94699a4e")
ROOT = Path(__file__).parents[2]

# Added to the release's versions.py. A fit is over too soon to be caught running, and on one host
# it would store no blocks.
STANDING_STILL = '''
import os
from PACKAGE import placement

if "AS_SEPARATE_HOSTS" in os.environ:
    placement.share_a_host = lambda members: False


class Versions(Versions):
    """A job whose seed is not 0 saves a version at that step, and takes no further step."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        if self._layout.problem.settings.seed:  # From a good start, 3c045e6 converges before that step.
            self._steps._controller._has_gauged_a_whole_pass = lambda: False
            if hasattr(self._steps._controller, "_may_guess"):  # And so does b34adea.
                self._steps._controller._may_guess = self._steps._controller._adapt = lambda *_: False

    def wants_pin(self):
        step = self._layout.problem.settings.seed
        sealed = self._steps.sealed if hasattr(self._steps, "sealed") else self._steps.step
        return self._pin is None and sealed + 1 >= step if step else super().wants_pin()

    def take(self, pin):
        if self._layout.problem.settings.seed:
            self._steps._controller.seal_at = lambda ready, now: math.inf
        super().take(pin)
'''
# Added to its allocation.py, if it runs small jobs side by side. Otherwise none would be caught queued.
ONE_AT_A_TIME = "_is_large = lambda claim, everyone: True"


def from_history(command, commit, path=""):
    if subprocess.run(f"git cat-file -e {commit}", shell=True, cwd=ROOT, capture_output=True).returncode:
        pytest.skip(f"this copy of the repository lacks the release's commit, {commit}")
    return subprocess.check_output(["git", command, commit + path], cwd=ROOT)


class Release:
    def __init__(self, commit, folder):
        """Builds it, unless another test process has."""
        self.commit, self.folder = commit, folder
        self.environment = {"PYTHONPATH": str(folder / "src")}
        folder.mkdir(exist_ok=True)
        with open(folder / "lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not (folder / "built").exists():
                self._build()
                (folder / "built").touch()

    def run(self, *arguments, status=0):
        return self._call(*COMMAND, *arguments, status=status)

    def run_json(self, *arguments, status=0):
        return json.loads(self.run(*arguments, "--json", status=status))

    def python(self, program):
        return self._call(sys.executable, "-c", program)

    def _call(self, *command, status=0):
        done = subprocess.run(
            list(map(str, command)), env=os.environ | self.environment, capture_output=True, text=True
        )
        assert done.returncode == status, done.stderr
        return done.stdout

    def _build(self):
        subprocess.run(["tar", "-x"], input=from_history("archive", self.commit), cwd=self.folder, check=True)
        setup = self.folder / "setup.py"
        setup.write_text(
            setup.read_text().replace("-O3", "-O1")
        )  # Its fits are tiny, and its compiling is not.
        subprocess.run(
            [sys.executable, "setup.py", "-q", "build_ext", "--inplace"], cwd=self.folder, check=True
        )
        named_so = self.folder.glob("src/elastic_cp/protocol/**/versions.py")
        (versions,) = (path for path in named_so if "class Versions" in path.read_text())
        (placement,) = self.folder.glob("src/elastic_cp/protocol/**/placement.py")
        package = ".".join(placement.parent.relative_to(self.folder / "src").parts)
        with open(versions, "a") as source:
            source.write(STANDING_STILL.replace("PACKAGE", package))
        for allocation in self.folder.glob("src/elastic_cp/protocol/epochs/allocation.py"):
            allocation.write_text(allocation.read_text() + ONE_AT_A_TIME)
        assert self.python("import elastic_cp; print(elastic_cp.__file__)").startswith(str(self.folder))
