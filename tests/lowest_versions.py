"""The demo, and a fit through a gateway, for `./check` to run on the lowest versions that are allowed.

With `--pins` it prints those versions. It needs none of the tests' own packages.
"""

import os
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

COMMAND = [sys.executable, "-m", "elastic_cp"]


def run(words, **variables):
    done = subprocess.run(
        [*COMMAND, *words.split()], env=os.environ | variables, capture_output=True, text=True, timeout=300
    )
    assert done.returncode == 0, f"{words}: {done.stderr}"
    return done.stdout.strip()


def through_a_gateway():
    serving = [*COMMAND, "serve", "--cluster", "team", "--port", "0", "--audit", "audit.jsonl"]
    with subprocess.Popen(serving, stdout=subprocess.PIPE, text=True) as gateway:
        try:
            address = gateway.stdout.readline().removeprefix("gateway: ").strip()
            token = run("token add ann --role analyst --cluster team")
            run("generate taps --raw --riders 500 --stations 10 --weeks 2")
            words = f"fit taps --modes card,station,time:hour --rank 2 --out fit --cluster {address}"
            run(words, ELASTIC_CP_TOKEN=token)
        finally:
            gateway.kill()
    for words in ("report fit", "changes fit --by station", "table fit --out table.csv"):
        run(words)


if __name__ == "__main__":
    if "--pins" in sys.argv:
        project = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text())["project"]
        print(*(own.replace(">=", "==") for own in project["dependencies"]), sep="\n")
        sys.exit()
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        run("demo")
        run("cluster up team --nodes 2")
        try:
            through_a_gateway()
        finally:
            run("cluster down team")
