"""Runs the command as a user would, and makes small inputs for it."""

import json
import signal
import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

COMMAND = [sys.executable, "-m", "elastic_cp"]


def run(*arguments, status=0, cwd=None):
    done = subprocess.run([*COMMAND, *map(str, arguments)], capture_output=True, text=True, cwd=cwd)
    assert "Traceback" not in done.stderr, done.stderr
    assert done.returncode == status, done.stderr
    return done


def run_json(*arguments, status=0):
    return json.loads(run(*arguments, "--json", status=status).stdout)


def start(*arguments):
    def as_on_a_terminal():
        """Tests that run in the background, or under nohup, inherit these signals as ignored."""
        for stop in (signal.SIGINT, signal.SIGHUP):
            signal.signal(stop, signal.SIG_DFL)

    command = [*COMMAND, *map(str, arguments)]
    return subprocess.Popen(command, stderr=subprocess.PIPE, text=True, preexec_fn=as_on_a_terminal)


def read_until(process, text):
    lines = []
    for line in process.stderr:
        lines.append(line)
        if text in line:
            return "".join(lines)
    raise AssertionError(f"the command ended without saying {text!r}: {lines}")


def taps(week=0, riders=600):
    """Raw taps of morning commuters, evening commuters and weekend visitors. Each week replaces a tenth."""
    random = np.random.default_rng(week)
    rider = random.integers(riders, size=30 * riders) + week * riders // 10
    kind = rider % 3
    day = np.where(kind == 2, random.integers(5, 7, len(rider)), random.integers(5, size=len(rider)))
    hour = np.array([8, 17, 13])[kind] + random.integers(-1, 2, len(rider))
    seconds = ((7 * week + day) * 24 + hour) * 3600 + random.integers(3600, size=len(rider))
    stations = np.array(["Mill Lane", "Northgate", "Exchange", "Bank Street", "Harbour", "Zoo"])
    return pa.table(
        {
            "card": [f"C{number:06d}" for number in rider],
            "station": stations[2 * kind + (random.random(len(rider)) < 0.3)],
            "tapped_at": np.datetime64("2025-03-03T00:00:00") + seconds.astype("timedelta64[s]"),
            "fare": np.array(["pass", "pass", "single"])[kind],
        }
    )


def with_outage(rows):
    """Without Mill Lane's taps of Wednesday."""
    is_wednesday = pc.equal(pc.day_of_week(rows["tapped_at"]), 2)
    return rows.filter(pc.invert(pc.and_(is_wednesday, pc.equal(rows["station"], "Mill Lane"))))


TAP_MODES = ["card", "station", "tapped_at:hour-of-week", "fare"]
MODES = ("--modes", ",".join(TAP_MODES))
ENDLESS = {"period": 2**31 - 1, "batch": 1024, "owners": 2}
"""Options under which a job runs until it is cancelled."""
