"""Analysts question a dataset while nodes fail, its files are damaged and riders are erased.

    python question_faults.py FOLDER SEED SECONDS MACHINES NODES

Each answer is held against the raw taps, less the riders that its version of the dataset lacks.
With an odd seed, jobs have few nodes. With FAULTS_WIDEST=3 too, they list the others' files along a tree.
"""

import contextlib
import itertools
import json
import random
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from datetime import date
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from elastic_cp import Cluster, ElasticError, verify
from tests.cli.running import COMMAND
from tests.faults import recorded_node
from tests.faults.testbed import WITH_SPARES, Testbed

NODE = f"""
import os, runpy, signal
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.load import cell_steps
from tests.faults.switches import Switches

def trapping(view, nodes, down_to_outsiders=View._down_to_outsiders):
    if down := down_to_outsiders(view, nodes):
        speakers = [own for own in nodes if own.address in down._speakers and own.id not in view.by_id]
        switches = Switches(os.environ["FAULTS_RECORD"] + "/switches")
        if speakers and switches.claim("trap-outsider-pause", speakers[-1].id):
            os.kill(speakers[-1].pid, signal.SIGSTOP)
    return down

View._down_to_outsiders = trapping
cell_steps.ROWS_A_COUNTER = 0
cell_steps.WIDEST = 4
runpy.run_path({recorded_node.__file__!r}, run_name="__main__")
"""
MODES = [["station", "time:hour"], ["station", "fare", "time:hour"], ["card", "station", "time:hour"]]
PERIODS = [(3, 23), (10, 16), (10, 23)]
POINTS = ["CountCells", "SumCells", "OpenCells", "OpenWindow", "GetParts", "Build", "GetSums", "Serve"]
POINTS += ["Forward", "ListFolders", "CheckRange", *["outsider"] * 6]
FAULTS = ["trap kill"] * 3 + [
    "trap pause",
    "trap pause",
    "trap leader",
    "cut",
    "machine",
    "flip",
    "shorten",
    "apart",
]


def flaws_of(out, rows):
    said = json.loads((out / "result.json").read_text())
    cells = rows.group_by(said["modes"]).aggregate([([], "count_all")])
    product, counts = np.array(said["weights"]), cells["count_all"].to_numpy()
    for mode in said["modes"]:
        table = pq.read_table(out / "factors" / mode)
        places = pc.index_in(cells[mode], table["label"].cast(cells[mode].type))
        if places.null_count or (mode != "hour" and len(table) != len(pc.unique(places))):
            return [f"the labels of {mode} differ"]
        factor = np.column_stack([table[f"c{r}"].to_numpy() for r in range(len(said["weights"]))])
        product = product * factor[places.to_numpy()].astype(float)
    loss = sum(said["weights"]) - counts @ np.log(product.sum(1) + 1e-10)
    due = {"nnz": len(cells), "total": len(rows)}
    flaws = [f"{key} {said[key]}, not {value}" for key, value in due.items() if said[key] != value]
    return flaws + [f"loss {said['loss']}, not {loss}"] * bool(abs(loss - said["loss"]) > 1e-5 * len(rows))


def main(folder, seed, seconds, machines, nodes):
    draw, counts, flaws, over = random.Random(seed), Counter(), [], threading.Event()
    folder.mkdir()
    (entry := folder / "entry.py").write_text(NODE)
    environment = WITH_SPARES | {"FAULTS_PACE_S": "0", "FAULTS_FEW_NODES": "1" * (seed % 2)}
    bed = Testbed(folder, machines, nodes=nodes, entry=(str(entry),), environment=environment)
    words = f"--raw --riders 8000 --stations 40 --weeks 3 --seed {seed}"
    subprocess.run([*COMMAND, "generate", bed.data / "taps", *words.split()], check=True)
    taps = pa.concat_tables(map(pq.read_table, sorted((bed.data / "taps").glob("*.parquet"))))
    taps = taps.append_column("hour", pc.hour(taps["time"])).append_column("day", pc.day(taps["time"]))
    erased, confirmed, damaged = draw.sample(sorted(set(taps["card"].to_pylist())), 200), [1], set()

    def check_again(out, version):
        """The nodes must agree, unless an erasure has come between."""
        try:
            complaints = verify(out, "dataset:taps", cluster=cluster).disagreements
        except ElasticError as error:
            complaints = [error]
        if cluster.dataset("taps").show().version == version:
            flaws.extend(f"verify: {own}" for own in complaints)
            counts["verified on the nodes"] += 1

    def analyst(number):
        own = random.Random(seed * 100 + number)
        for turn in itertools.takewhile(lambda _: not over.is_set(), itertools.count()):
            modes, (first, last), out = (
                own.choice(MODES),
                own.choice(PERIODS),
                folder / f"out-{number}-{turn}",
            )
            period, least = {"since": date(2025, 3, first), "until": date(2025, 3, last)}, confirmed[-1]
            try:
                job = cluster.submit("dataset:taps", 2, modes=modes, **period)
                version = job.finish(out, stall_timeout=150).summary.dataset.version
                rows = taps.filter((pc.field("day") >= first) & (pc.field("day") <= last))
                rows = rows.filter(~pc.field("card").isin(["", *erased[: version - 1]]))
                found = flaws_of(out, rows) + [f"version {version} after {least}"] * (version < least)
                flaws.extend(f"{job.id} {modes}: {flaw}" for flaw in found)
                counts[f"answers {'with' if 'card' in modes else 'without'} riders"] += 1
                counts["answers after a recovery"] += job.status().epoch > 1
                if "card" in modes and turn % 2:
                    check_again(out, version)
                shutil.rmtree(out)
            except Exception as error:
                flaws.append(f"{modes}: {error!r}")

    def eraser():
        for card in erased:
            if over.wait(15):
                return
            try:
                cluster.dataset("taps").erase({"card": [card]}, stall_timeout=150)
            except Exception as error:
                return flaws.append(f"erasing: {error!r}")
            confirmed.append(confirmed[-1] + 1)
            counts["erasures"] += 1

    def damage(how):
        copies = defaultdict(list)
        for path in folder.glob("m*/nodes/*/files/dataset-*/0*/2*"):
            with contextlib.suppress(FileNotFoundError):
                if path.parts[-2:] not in damaged and path.stat().st_size > 20_000:
                    copies[path.parts[-2:]].append(path)
        for name in draw.sample(sorted(copies), min(2, len(copies))):
            damaged.add(name)
            chosen = copies[name] if how == "apart" else copies[name][1:]
            for place, path in enumerate(chosen * (len(copies[name]) > 2)):
                with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                    at = int(len(data := file.read()) * (place + draw.uniform(0.3, 0.7)) / len(chosen))
                    file.seek(at)
                    file.truncate() if how == "shorten" else file.write(bytes([data[at] ^ 1]))
                    counts["damaged copies"] += 1

    def strike(fault):
        if fault.startswith("trap"):
            leaders = [own.id for own in cluster.nodes() if "coordinator" in own.roles]
            bed.set_trap(point := draw.choice(POINTS), "pause")
            if node := bed.trapped(point, "pause", 5):
                counts[f"at {point}"] += 1
                bed.kill_nodes({"trap kill": [node], "trap leader": leaders}.get(fault, []))
                time.sleep(draw.choice([2, 7]) * (fault == "trap pause"))
                bed.resume_nodes([node])
        elif fault == "cut":
            with bed.partitioned([draw.choice(bed.machines)]):
                time.sleep(draw.choice([2, 7]))
        elif fault == "machine":
            with bed.down([draw.choice(bed.machines)]):
                time.sleep(2)
        else:
            damage(fault)

    with bed, Cluster(bed.path) as cluster:
        cluster.dataset("taps").add(
            bed.data / "taps", modes=["card", "station", "fare", "time"], key=["card", "transaction"]
        )
        people = [
            threading.Thread(target=eraser),
            *(threading.Thread(target=analyst, args=[n]) for n in range(4)),
        ]
        try:
            for each in people:
                each.start()
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                time.sleep(draw.uniform(2, 8))
                counts[fault := draw.choice(FAULTS)] += 1
                print(time.strftime("%T"), fault, counts["answers without riders"], len(flaws), flush=True)
                strike(fault)
                bed.mend()
        finally:
            over.set()
            for each in people:
                each.join()
        print("@", dict(sorted(counts.items())), len(flaws), "flaws", *flaws, sep="\n@ ")
    return bool(flaws)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), *map(int, sys.argv[2:])))
