"""Breaks fits that are large enough for the paths of large jobs, with every limit as shipped.

    python large_faults.py FOLDER SEED SECONDS tall|wide|wide-gaussian

A tall tensor has 19 million nonzeros and one slow node, so passes are cut. A wide one has 188,000 items,
so searchers hold only some rows, and a warm start is in pieces. Half of the results go to a stand-in for S3.
"""

import contextlib
import itertools
import json
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from elastic_cp import Cluster
from experiments.fault_scripts.refresh_faults import CLIENT, contents
from tests.cli.buckets import loopback_bucket
from tests.cli.running import COMMAND
from tests.faults.testbed import Testbed

NODE = """
import dataclasses, os
from msgspec.structs import replace
from elastic_cp.cluster.processes import parent
from elastic_cp.protocol.node import Node
from tests.faults.recorded_node import Tap

class Trapped(Node):
    def __init__(self, host):
        self._tap = Tap(host.me)
        super().__init__(dataclasses.replace(host, me=replace(host.me, host=host.me.machine)))

    async def handle(self, request):
        if (name := type(request).__name__) == "Hurry":
            with open(os.environ["FAULTS_RECORD"] + "/hurries", "a") as file:
                file.write(".")
        await self._tap.pass_point(name, 0.3)
        return await super().handle(request)

parent.main(Trapped)
"""
"""The recorded node would write down every row that it exchanges."""
POINTS = {
    "tall": "Hurry Hurry Hurry Hurry Apply Work PackShards SaveShards Render",
    "wide": "Build RunTrial RunTrial KeepTrial EndSearch Serve Work Apply PackShards SaveShards Render",
}
FAULTS = ["trapped", "trapped", "leader", "two", "machine", "two-machines", "empty", "client"]
FAULTS += ["pause-trapped", "pause-leader"]
OPTIONS = {
    "tall": "--grid 11x1x1x1",
    "wide": "--grid 6x1x1 --public item",
    "wide-gaussian": "--public item --loss gaussian --time-limit 25",
}
SHORTFALL = 0.02


def write_wide(folder, seed):
    draw, rows = np.random.default_rng(seed), 1_500_000
    user = draw.integers(100_000, size=rows)
    item = (24_000 ** draw.random(rows) ** 0.3).astype(int) * 8 + user % 8
    table = pa.table({"user": user, "item": item, "hour": user % 8 * 3 + item // 8 % 3})
    folder.mkdir()
    table = table.group_by(["user", "item", "hour"]).aggregate([([], "count_all")])
    pq.write_table(table.rename_columns(["user", "item", "hour", "count"]), folder / "a.parquet")


def flaws_of(out, data):
    """The input has each cell once."""
    said, factors = json.loads((out / "result.json").read_text()), {}
    weights, found = np.array(said["weights"]), Counter()
    for mode in said["modes"]:
        table = pq.read_table(out / "factors" / mode)
        rows = np.column_stack([table[f"c{r}"].to_numpy() for r in range(len(weights))]).astype(float)
        factors[mode] = table["label"].combine_chunks(), rows
    for path in data.glob("*.parquet"):
        for batch in pq.ParquetFile(path).iter_batches(1 << 19):
            counts, model = batch["count"].to_numpy().astype(float), weights
            for mode, (labels, rows) in factors.items():
                if (places := pc.index_in(batch[mode], labels.cast(batch[mode].type))).null_count:
                    return [f"labels of {mode} are missing"]
                model = model * rows[places.to_numpy()]
            model = model.sum(1)
            found.update(nnz=len(counts), total=counts.sum(), squares=counts @ (counts - 2 * model))
            found.update(logs=counts @ np.log(np.maximum(model, 0) + 1e-10))
    if said["options"]["loss"] == "gaussian":
        loss = found["squares"] + weights @ np.prod([f.T @ f for _, f in factors.values()], 0) @ weights
    else:
        loss = weights @ np.prod([f.sum(0) for _, f in factors.values()], 0) - found["logs"]
    flaws = [f"{key} {said[key]}, not {found[key]}" for key in ("nnz", "total") if said[key] != found[key]]
    return flaws + [f"loss {said['loss']}, not {loss}"] * bool(abs(loss - said["loss"]) > 1e-6 * abs(loss))


@contextlib.contextmanager
def slowed(bed, node):
    """It runs for a quarter of the time."""

    def throttle():
        while node and not over.wait(0.02):
            bed._signal([node], signal.SIGSTOP)
            time.sleep(0.06)
            bed.resume_nodes([node])

    over = threading.Event()
    (thread := threading.Thread(target=throttle)).start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def strike(bed, draw, fault, client, trapped, leader):
    other = draw.choice([each for each in bed.members() if each.machine != bed.machine_of(trapped).name]).id
    victims = {"trapped": [trapped], "leader": [leader], "two": [trapped, other]}
    if fault in victims:
        bed.kill_nodes(victims[fault])
    elif fault == "client":
        client.kill()
    elif fault == "empty":
        with bed.emptied(bed.machine_of(trapped)):
            time.sleep(2)
    elif fault.startswith("pause-"):
        bed.resume_nodes([trapped])
        with bed.paused_nodes(victims[fault[6:]]):
            time.sleep(draw.choice([2, 8]))
    else:
        with bed.down([bed.machine_of(own) for own in [trapped, other][: 1 + (fault != "machine")]]):
            time.sleep(4)
    bed.resume_nodes([trapped])


def main(folder, seed, seconds, kind):
    draw, is_tall, broken, fits = random.Random(seed), kind == "tall", 0, {}
    folder.mkdir()
    (entry := folder / "entry.py").write_text(NODE)
    with loopback_bucket(folder) as bucket:
        bed = Testbed(folder, 4, nodes=3 if is_tall else 2, entry=(str(entry),), prefixes=["s3://lake/out"])
        weeks, hurries = [bed.data / "week-0", bed.data / "week-1"], bed.record / "hurries"
        for week, data in enumerate(weeks):
            if is_tall:
                words = f"--riders 260000 --stations 300 --kind lines --seed {seed} --week {week}".split()
                subprocess.run([*COMMAND, "generate", data, *words], check=True)
            else:
                write_wide(data, seed * 2 + week)
        options = f"--rank 16 {OPTIONS[kind]}"

        def trial(number, is_warm, point, fault):
            home, flaws, name = bed.data / f"trial-{number}", [], f"trial-{number}"
            home.mkdir()
            out = f"s3://lake/out/{number}" if number > 1 and draw.random() < 0.5 else home / "out"
            words = ["fit", weeks[is_warm], *options.split(), "--out", out, "--cluster", bed.path]
            words += ["--name", name, *["--warm-start", bed.data / "trial-0" / "out"] * is_warm]
            nodes = [node for node in cluster.nodes() if node.alive]
            leader = next(node.id for node in nodes if "coordinator" in node.roles)
            slow = is_tall and draw.choice([node.id for node in nodes if node.id != leader])
            hurries.write_text("")
            bed.set_trap(point, "pause")
            command = [sys.executable, "-c", CLIENT, str(1 << 22), *map(str, words)]
            with (home / "log").open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as client:
                with slowed(bed, slow):
                    while f"trap-{point}-pause" in bed.switches and client.poll() is None:
                        time.sleep(0.02)
                if trapped := bed.trapped(point, "pause", 0 if slow else 0.1):
                    strike(bed, draw, fault, client, trapped, leader)
                with slowed(bed, slow):
                    client.wait(600)
            text, code = (home / "log").read_text(), client.returncode
            if "Traceback" in text or code not in (
                0,
                3 * ("--time-limit" in words),
                -9 * (fault == "client"),
            ):
                flaws.append(f"status {code}: {text[-600:]}")
            job = cluster.job(next(each.job for each in cluster.jobs() if each.name == name))
            job.finish(home / "later")
            if is_object := isinstance(out, str):
                flaws += [f"left uploads {own}" for own in bucket.unfinished(f"out/{number}/") if code >= 0]
                bucket.fetch(out, home / "fetched")
                out = (
                    home / "fetched" / "out" / str(number)
                    if (home / "fetched" / "out").exists()
                    else home / "fetched"
                )
            if (out / "result.json").exists():
                one, other = contents(out), contents(home / "later")
                differing = [key for key in one | other if one.get(key) != other.get(key)]
                flaws += [f"a later export differs in {differing}"] * bool(differing)
            elif code >= 0:
                flaws.append("no result")
            flaws += flaws_of(home / "later", weeks[is_warm])
            said = json.loads((home / "later" / "result.json").read_text())
            if said["converged"] and said["fit"] < (1 - SHORTFALL) * fits.setdefault(is_warm, said["fit"]):
                flaws.append(f"fit {said['fit']}, for {fits[is_warm]} without faults")
            story = ["hit" if trapped else "missed", *["s3"] * is_object, f"{said['fit']:.5f}"]
            story += [f"epoch={job.status().epoch}", f"cuts={len(hurries.read_text())}"]
            story += [own for own in ("@Previewed", "@Abandoned") if own in text]
            if number and not flaws:
                job.delete()
                shutil.rmtree(home)
            return *story, flaws

        with bed, Cluster(bed.path) as cluster:
            end = time.monotonic() + seconds
            for number in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
                is_warm, began = number % 2, time.monotonic()
                point = draw.choice(POINTS[kind[:4]].split()) if number > 1 else "none"
                *story, flaws = trial(number, is_warm, point, fault := draw.choice(FAULTS))
                story = number, point, fault, ("cold", "warm")[is_warm], *story
                print(*story, f"{time.monotonic() - began:.0f}s", flaws or "ok", flush=True)
                broken += bool(flaws)
                bed.mend()
                while any(not node.alive or node.catching_up for node in cluster.nodes()):
                    time.sleep(0.5)
    print(broken, "broken")
    return bool(broken)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3]), sys.argv[4]))
