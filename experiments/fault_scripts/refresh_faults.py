"""Breaks a previewed refresh in each phase, and judges what its client got against the raw taps.

    python refresh_faults.py FOLDER SEED SECONDS [--machines N] [--nodes N] [--riders N] [--rank R]

Every fit is previewed, however small, unless --as-shipped is given.
"""

import argparse
import json
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from datetime import datetime
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from elastic_cp import Cluster, ElasticError, Result
from tests.cli.running import COMMAND
from tests.faults import recorded_node
from tests.faults.testbed import WITH_SPARES, Testbed

NODE = f"""
import runpy
from elastic_cp.protocol.train import previews
previews.LEAST_FLOATS = 0
runpy.run_path({recorded_node.__file__!r}, run_name="__main__")
"""
CLIENT = """
import sys
from elastic_cp.protocol.train import previews
from elastic_cp.protocol.access import early_export as e
previews.LEAST_FLOATS = int(sys.argv.pop(1))
for kind in (e.Previewed, e.Abandoned):
    def init(self, *a, before=kind.__init__):
        print("@" + type(self).__name__, file=sys.stderr)
        before(self, *a)
    kind.__init__ = init
from elastic_cp.__main__ import main
main()
"""
EARLY = "Describe Shuffle Deliver Rewrite FindRewritten SaveNotes OpenWindow Build SaveDictionaries"
POINTS = (EARLY + " SaveSums GetSums AwaitSaves Continue Serve Work Stage RunTrial EndSearch").split()
LATE = ["PackShards", "PackShards", "SaveShards", "SaveShards", "Render", "ScoreBlock", "commit", "committed"]
FAULTS = "client leader trapped other two pause-client pause-leader pause-trapped pause-other machine"
FAULTS = (FAULTS + " cancel delete restart erase").split()
SINCE, END = datetime(2025, 3, 10), datetime(2025, 3, 24)


def cells_due(files, end=END):
    rows = {}
    for path in files:
        for row in pq.read_table(
            path, columns=["card", "transaction", "station", "time", "fare"]
        ).to_pylist():
            rows[row["card"], row["transaction"]] = row
    kept = (row for row in rows.values() if SINCE <= row["time"] < end)
    return Counter((row["card"], row["station"], row["fare"], row["time"].hour) for row in kept)


def flaws_of(out, due):
    """Holds the result's labels and totals against the cells, and its loss against a recomputation."""
    result, said = Result(out), json.loads((out / "result.json").read_text())
    counts, product, flaws = np.array(list(due.values()), float), np.array(said["weights"]), []
    for place, mode in enumerate(said["modes"]):
        table = pq.read_table(out / "factors" / mode)
        index = {label: row for row, label in enumerate(table["label"].to_pylist())}
        labels = [cell[place] for cell in due]
        if set(labels) - set(index) or (place < 3 and set(labels) != set(index)) or len(index) != len(table):
            return [f"the labels of {mode} differ"]
        rows = np.column_stack([table[f"c{r}"].to_numpy() for r in range(len(said["weights"]))])
        product = product * rows[[index[label] for label in labels]].astype(float)
    loss = sum(said["weights"]) - counts @ np.log(product.sum(1) + 1e-10)
    if abs(loss - result.summary.loss) > 1e-4 * abs(loss):
        flaws.append(f"loss {result.summary.loss} is really {loss}")
    if result.summary.nnz != len(due):
        flaws.append(f"{result.summary.nnz} nonzeros, not {len(due)}")
    return flaws


def contents(out):
    found = {}
    for folder in {path.parent for path in out.rglob("*.parquet")}:
        found[str(folder.relative_to(out))] = [
            pq.read_table(own).to_pydict() for own in sorted(folder.glob("*.parquet"))
        ]
    said = json.loads((out / "result.json").read_text())
    return found | {
        key: value for key, value in said.items() if key not in ("seconds", "phase_seconds", "series")
    }


class Trial:
    def __init__(self, bed, cluster, options, name, draw, files, due, warm):
        self.bed, self.cluster, self.draw, self.due, self.flaws = bed, cluster, draw, due, []
        self.dataset = cluster.dataset(name)
        self.home = draw.choice([bed.data, bed.folder]) / name
        self.home.mkdir()
        self.out = self.home / "out"
        self.dataset.add(files[:14], modes=["card", "station", "fare", "time"], key=["card", "transaction"])
        start = ["--rank", options.rank, "--modes", "card,station,fare,time:hour"]
        words = ["refresh", name, *files, "--weeks", 2, "--until", "2025-03-23", "--yes", "--out", self.out]
        words += ["--cluster", bed.path, *(["--warm-start", warm] if warm else start)]
        self.command = [sys.executable, "-c", CLIENT, str(options.as_shipped << 22), *map(str, words)]

    def watch(self, stop):
        """A result may appear only after its add and its job's end."""
        while not (self.out / "result.json").exists():
            if stop.wait(0.003):
                return
        said = Result(self.out).summary
        try:
            status = self.cluster.job(said.job).status()
        except ElasticError:
            return
        if status.state not in ("converged", "stopped") or status.version != said.version:
            self.flaws.append(f"published while {status.state} at {status.version}, with {said.version}")

    def strike(self, fault, client, trapped, leader, nodes):
        bed, draw = self.bed, self.draw
        other = draw.choice([each for each in nodes if each not in (leader, trapped)])
        victims = {"leader": [leader], "trapped": [trapped], "other": [other], "two": [trapped, other]}
        if fault in victims:
            bed.kill_nodes(victims[fault])
        elif fault == "client":
            client.kill()
        elif fault == "machine":
            with bed.down([bed.machine_of(trapped)]):
                time.sleep(3)
        elif fault == "pause-client":
            client.send_signal(signal.SIGSTOP)
            bed.resume_nodes([trapped])
            time.sleep(5)
            client.send_signal(signal.SIGCONT)
        elif fault.startswith("pause-"):
            bed.resume_nodes([trapped] * (fault != "pause-trapped" and [trapped] != victims[fault[6:]]))
            with bed.paused_nodes(victims[fault[6:]]):
                time.sleep(draw.choice([2, 7]))
        else:
            (timer := threading.Timer(1 if trapped == leader else 8, bed.resume_nodes, [[trapped]])).start()
            job = [each.job for each in self.cluster.jobs() if each.dataset == self.dataset.name][-1]
            try:
                if fault == "erase":
                    self.erased = next(iter(self.due))[0]
                    self.dataset.erase({"card": [self.erased]})
                else:
                    getattr(self.cluster.job(job), fault)()
            except ElasticError as error:
                print("   ", fault, "said:", error)
            timer.cancel()
        bed.resume_nodes([trapped])

    def judge(self, when, due, may_be_deleted=False):
        self.flaws += [f"{when}: {flaw}" for flaw in flaws_of(self.out, due)]
        said, later = Result(self.out).summary, self.home / f"later-{when}"
        try:
            self.cluster.job(said.job).export(later)
        except ElasticError as error:
            self.flaws += [f"{when}: no later export: {error}"] * (not may_be_deleted)
            return
        one, other = contents(self.out), contents(later)
        if keys := [key for key in one.keys() | other.keys() if one.get(key) != other.get(key)]:
            self.flaws.append(f"{when}: a later export differs in {keys}")

    def run(self, point, fault):
        bed, stop, self.erased = self.bed, threading.Event(), None
        nodes = [node for node in self.cluster.nodes() if node.alive]
        leader = next(node.id for node in nodes if "coordinator" in node.roles)
        bed.set_trap(point, "pause")
        watcher = threading.Thread(target=self.watch, args=[stop])
        watcher.start()
        with (
            (self.home / "log").open("w+") as log,
            subprocess.Popen(self.command, stdout=log, stderr=log) as client,
        ):
            name = f"trap-{point}-pause"
            while name in bed.switches and client.poll() is None:
                time.sleep(0.02)
            if trapped := bed.trapped(point, "pause", 0):
                self.strike(fault, client, trapped, leader, [node.id for node in nodes])
            try:
                client.wait(240)
            except subprocess.TimeoutExpired:
                client.kill()
                self.flaws.append(f"no end: {self.cluster.jobs()[-1]}")
        stop.set()
        watcher.join()
        text, code = (self.home / "log").read_text(), client.returncode
        if "Traceback" in text or (code and not (trapped and fault in ("client", "cancel", "delete"))):
            self.flaws.append(f"status {code}: {text[-600:]}")
        if code > 0 and self.out.exists():
            self.flaws.append("a result in spite of an error")
        less = Counter({cell: count for cell, count in self.due.items() if cell[0] != self.erased})
        if self.out.exists():
            is_late = self.erased and Result(self.out).summary.dataset.version > 2
            self.judge("first", less if is_late else self.due, fault == "delete")
        if code >= 0 and (hidden := list(self.home.glob(".*"))):
            self.flaws.append(f"left {hidden}")
        again = subprocess.run(self.command, capture_output=True, text=True)
        if again.returncode:
            self.flaws.append(f"the repeat ended with {again.returncode}: {again.stderr[-600:]}")
        else:
            self.judge("repeat", less)
        shown = self.dataset.show()
        if shown.version != 2 + bool(self.erased) or shown.rows != sum(less.values()):
            self.flaws.append(f"version {shown.version} with {shown.rows} rows, not {sum(less.values())}")
        if hidden := list(self.home.glob(".*")):
            self.flaws.append(f"the repeat left {hidden}")
        return (
            "hit" if trapped else "missed",
            code,
            *(own for own in ("@Previewed", "@Abandoned") if own in text),
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("seed", type=int)
    parser.add_argument("seconds", type=float)
    for name, default in {"machines": 4, "nodes": 1, "riders": 1500, "rank": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--as-shipped", action="store_true")
    parser.add_argument("--points", default=",".join(POINTS + LATE * 2))
    parser.add_argument("--faults", default=",".join(FAULTS))
    options = parser.parse_args()
    draw, end, broken = random.Random(options.seed), time.monotonic() + options.seconds, 0
    options.folder.mkdir()
    (entry := options.folder / "entry.py").write_text(NODE)
    entry = recorded_node.ENTRY if options.as_shipped else (str(entry),)
    environment = WITH_SPARES | {"FAULTS_PACE_S": "0"}
    bed = Testbed(options.folder, options.machines, nodes=options.nodes, entry=entry, environment=environment)
    words = f"--raw --riders {options.riders} --stations 60 --weeks 3 --late 0.02"
    words += " --repeated 0.01 --corrected 0.01"
    subprocess.run(
        [*COMMAND, "generate", bed.data / "gates-north", *words.split(), f"--seed={options.seed}"], check=True
    )
    files = sorted(map(str, (bed.data / "gates-north").glob("*.parquet")))
    due = cells_due(files)
    with bed, Cluster(bed.path) as cluster:
        cluster.dataset("first").add(
            files[:14], modes=["card", "station", "fare", "time"], key=["card", "transaction"]
        )
        first = cluster.submit(
            "dataset:first", options.rank, modes=["card", "station", "fare", "time:hour"], until="2025-03-16"
        )
        first.finish(bed.data / "alike")
        words = f"--raw --riders 1500 --stations 60 --weeks 2 --seed {options.seed + 1000}"
        subprocess.run([*COMMAND, "generate", bed.data / "other", *words.split()], check=True)
        modes, key = ["card", "station", "fare", "time:hour"], ["card", "transaction"]
        cluster.submit(bed.data / "other", options.rank, modes=modes, key=key).finish(bed.data / "changed")
        for number in range(10**6):
            if time.monotonic() > end:
                break
            point, fault = draw.choice(options.points.split(",")), draw.choice(options.faults.split(","))
            kind, began = draw.choice(["cold", "alike", "changed"]), time.monotonic()
            warm = kind != "cold" and bed.data / kind
            trial = Trial(bed, cluster, options, f"d{number}", draw, files, due, warm)
            story = trial.run(point, fault)
            print(
                number,
                point,
                fault,
                kind,
                *story,
                f"{time.monotonic() - began:.0f}s",
                trial.flaws or "ok",
                flush=True,
            )
            broken += bool(trial.flaws)
            bed.mend()
            if not trial.flaws:
                trial.dataset.delete()
                shutil.rmtree(trial.home)
    print(broken, "broken")
    return bool(broken)


if __name__ == "__main__":
    sys.exit(main())
