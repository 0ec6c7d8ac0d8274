"""Breaks `verify --cluster` between its ranges, and changes its input or its result before the next try.

    python verify_faults.py FOLDER SEED SECONDS

It must find what a calm run finds before the change or after it, or refuse the change. It may not mix them.
"""

import itertools
import math
import random
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow.parquet as pq

from elastic_cp import Cluster, ElasticError
from experiments.fault_scripts.large_faults import NODE
from tests.cli.on_nodes import verify_on_nodes
from tests.cli.running import COMMAND
from tests.faults.testbed import Testbed, until

POINTS = ["PutOrder", "CheckRange", "CheckRange", "GetRows", "ScatterRows"]
MODES, KEY = ["card", "station", "time:hour"], ["card", "transaction"]


def is_same(one, other):
    if isinstance(one, str) or isinstance(other, str):
        return one == other
    return (one.agrees, one.nnz) == (other.agrees, other.nnz) and math.isclose(
        one.loss, other.loss, rel_tol=1e-9
    )


def main(folder, seed, seconds):
    draw, broken = random.Random(seed), 0
    folder.mkdir()
    (entry := folder / "entry.py").write_text(NODE)
    bed = Testbed(folder, 4, entry=(str(entry),))
    words = f"--raw --riders 150000 --stations 50 --seed {seed}".split()
    subprocess.run([*COMMAND, "generate", bed.data / "taps", *words], check=True)

    def trial(name, is_dataset, point, fault, change):
        taps, out = bed.data / name, draw.choice([bed.data, folder]) / f"{name}-result"
        shutil.copytree(bed.data / "taps", taps)
        if is_dataset:
            (data := cluster.dataset(name)).add(taps, modes=["card", "station", "time"], key=KEY)
        job = cluster.submit(
            data := data if is_dataset else taps, 2, modes=MODES, grid=(4, 1, 1), time_limit=2
        )
        job.finish(out)

        def found():
            try:
                return verify_on_nodes(out, data, cluster)
            except ElasticError as error:
                return str(error)

        def change_input():
            """Every range's cells differ, and no label does."""
            rows = pq.read_table(path := sorted(taps.glob("*.parquet"))[2])
            rows = rows.set_column(rows.column_names.index("station"), "station", rows["station"][::-1])
            pq.write_table(rows, taps / "later.parquet" if is_dataset else path)
            if is_dataset:
                data.add(taps)

        def change_result():
            cluster.submit(data, 2, modes=MODES, seed=9, time_limit=2).finish(out, overwrite=True)

        before = found()
        assert before.agrees, before
        bed.set_trap(point, "pause")
        with ThreadPoolExecutor() as pool:
            running = pool.submit(found)
            until(lambda: f"trap-{point}-pause" not in bed.switches or running.done())
            if trapped := bed.trapped(point, "pause", 0.1):
                time.sleep(1)
                leaders = [own.id for own in cluster.nodes() if "coordinator" in own.roles] * (fault == "two")
                bed.kill_nodes([trapped, *leaders] * (fault != "pause"))
                {"input": change_input, "result": change_result}.get(change, lambda: None)()
                time.sleep(8 * (fault == "pause"))
                bed.resume_nodes([trapped])
            during = running.result(300)
        bed.mend()
        after = found()
        if is_dataset:
            data.delete()
        job.delete()
        shutil.rmtree(taps), shutil.rmtree(out)
        story = "hit" if trapped else "missed"
        if isinstance(during, str) and trapped and change != "none":
            return story, f"refused: {during[:100]}", []
        kinds = [kind for kind, own in (("before", before), ("after", after)) if is_same(during, own)]
        return story, "as " + " and ".join(kinds), [] if kinds else [before, during, after]

    with bed, Cluster(bed.path) as cluster:
        end = time.monotonic() + seconds
        for number in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
            is_dataset = number % 2
            plan = draw.choice(POINTS[: 3 if is_dataset else None]), draw.choice(["kill", "two", "pause"])
            plan += (draw.choice(["none", "input", "input", "result"]),)
            *story, flaws = trial(f"d{number}", is_dataset, *plan)
            print(number, ("files", "dataset")[is_dataset], *plan, *story, flaws or "ok", flush=True)
            broken += bool(flaws)
    return bool(broken)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])))
