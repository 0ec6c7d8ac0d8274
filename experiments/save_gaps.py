"""Times a fit under several save policies, without a failure and with one worker killed.

    python -m experiments.save_gaps INPUT --nodes 3 --kill-after 24

Each policy runs on a copy of the source with the constants of protocol/versions.py replaced.
Runs on commit 55dcf9d. See journal/cost-of-a-failure.md.
"""

import argparse
import json
import os
import re
import shutil
import signal
import tempfile
import threading
from pathlib import Path

from benchmarks.job import timed_fit

POLICIES = {
    "default": {},
    "often": {"GAP_PER_SAVE": 0.5, "GAP_PER_SAVE_AFTER_FAILURE": 0.5},
    "late first": {"FIRST_SAVE_AFTER_S": 8.0},
    "only the last": {"FIRST_SAVE_AFTER_S": 1e9},
}


def copy_source(folder: Path, constants: dict[str, float]) -> None:
    shutil.copytree(Path(__file__).parents[1] / "src", folder)
    versions = folder / "elastic_cp/protocol/versions.py"
    for name, value in constants.items():
        text, count = re.subn(rf"(?m)^{name} = .*", f"{name} = {value}", versions.read_text())
        assert count == 1
        versions.write_text(text)


def kill_a_follower(scratch: Path) -> None:
    log = next(log for log in scratch.rglob("node.log") if "leading in term" not in log.read_text())
    os.kill(json.loads(log.with_name("lock").read_text())["pid"], signal.SIGKILL)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("input", type=Path)
    parser.add_argument("--nodes", default="3")
    parser.add_argument("--kill-after", type=float, default=24.0, help="seconds from the command's start")
    parser.add_argument("--policies", nargs="+", choices=POLICIES, default=list(POLICIES))
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        (scratch := Path(folder, "runs")).mkdir()
        for policy, constants in POLICIES.items():
            copy_source(Path(folder, policy), constants)
        for seed in "123":
            for killed in (False, True):
                for policy in args.policies:
                    os.environ |= {"PYTHONPATH": str(Path(folder, policy)), "TMPDIR": str(scratch)}
                    timer = threading.Timer(args.kill_after, kill_a_follower, [scratch])
                    if killed:
                        timer.start()
                    options = ["--seed", seed, "--nodes", args.nodes]
                    result = timed_fit(args.input, options, verify=False, scratch=scratch)
                    timer.cancel()
                    print(
                        json.dumps({"policy": policy, "seed": seed, "killed": killed, **result}), flush=True
                    )


if __name__ == "__main__":
    main()
