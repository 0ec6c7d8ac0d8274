"""Refreshes a dataset whose files have tens of megabytes, on disks that really fill up meanwhile.

    unshare --mount python full_disk_faults.py FOLDER SEED SECONDS TAPS

TAPS has one week of raw taps from 2025-03-03 on, such as those of 2.5 million riders. Each node gets a tmpfs.
An add without room may fail, if it changes nothing and its repeat is right.
"""

import contextlib
import itertools
import os
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from elastic_cp import Cluster
from experiments.fault_scripts.large_faults import NODE
from experiments.fault_scripts.question_faults import flaws_of
from tests.cli.running import COMMAND
from tests.faults.testbed import Testbed, until

POINTS = ["Shuffle", "Rewrite", "Rewrite", "Rewrite", "OpenWindow", "SaveShards"]
MODES = ["--modes", "card,station,fare,time", "--key", "card,transaction"]


def main(folder, seed, seconds, taps):
    draw, broken = random.Random(seed), 0
    folder.mkdir()
    (entry := folder / "entry.py").write_text(NODE)
    bed = Testbed(folder, 4, entry=(str(entry),), prefixes=[taps])
    files = sorted(taps.glob("*.parquet"))
    rows = pa.concat_tables(pq.read_table(own, columns=["station", "time"]) for own in files)
    rows = pa.table({"station": rows["station"], "hour": pc.hour(rows["time"])})
    disks = [machine.data_dir / "nodes" for machine in bed.machines]
    for disk in disks:
        disk.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "tmpfs", disk], check=True)

    def fill(disk, room):
        with (disk / "filler").open("wb") as file, contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - room)

    def stored():
        """Sizes. `find` goes on where a file is deleted meanwhile."""
        words = ["find", *disks, "-path", "*/files/*", "-type", "f", "-printf", "%s "]
        return list(map(int, subprocess.run(words, capture_output=True).stdout.split()))

    with bed, Cluster(bed.path) as cluster:
        end = time.monotonic() + seconds
        for number in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
            name, point, flaws, states = f"d{number}", draw.choice(POINTS), [], set()
            out, began = bed.data / name, time.monotonic()
            subprocess.run(
                [*COMMAND, "dataset", "add", name, files[0], *MODES, "--cluster", bed.path],
                check=True,
                capture_output=True,
            )
            words = ["refresh", name, taps, "--weeks", 1, "--until", "2025-03-09", "--rank", 2, "--out", out]
            words += ["--modes", "station,time:hour", "--cluster", bed.path]
            rooms = {
                disk: draw.choice([0, 1, 20, 50, 90]) << 20
                for disk in draw.sample(disks, draw.choice([2, 3, 4, 4]))
            }
            bed.set_trap(point, "pause")
            with (
                (folder / f"{name}.log").open("w+") as log,
                subprocess.Popen([*COMMAND, *map(str, words)], stdout=log, stderr=log) as client,
            ):
                until(lambda: f"trap-{point}-pause" not in bed.switches or client.poll() is not None)  # noqa: B023
                trapped = bed.trapped(point, "pause", 0)
                for disk, room in rooms.items():
                    fill(disk, room)
                bed.resume_nodes([trapped])
                full_until = time.monotonic() + 90
                while client.poll() is None and time.monotonic() < full_until:
                    states.add(state := cluster.jobs()[-1].state)
                    full_until = min(full_until, time.monotonic() + (10 if state == "stalled" else 90))
                    time.sleep(0.5)
                if is_killed := draw.random() < 0.5:
                    bed.kill_nodes([trapped])
                for disk in rooms:
                    (disk / "filler").unlink()
                client.wait(400)
                log.seek(0)
                text, dataset = log.read(), cluster.dataset(name)
            if client.returncode == 1 and "the dataset is unchanged" in text:
                states.add("refused")
                flaws += ["changed although refused"] * (dataset.show().version != 1 or out.exists())
                subprocess.run([*COMMAND, *map(str, words)], check=True, capture_output=True)
            elif client.returncode:
                raise AssertionError(text)
            flaws += flaws_of(out, rows)
            if ((shown := dataset.show()).version, shown.rows) != (2, len(rows)):
                flaws.append(f"version {shown.version} has {shown.rows} rows")
            flaws += ["too few copies"] * (not until(lambda: dataset.show().copies.fewest >= 3, 150))  # noqa: B023
            cluster.submit(dataset, 2, modes=["station", "time:hour"]).finish(out, overwrite=True)
            flaws, largest = flaws + flaws_of(out, rows), max(stored())
            for job in cluster.jobs():
                cluster.job(job.job).delete()
            dataset.delete()
            flaws += [f"left {stored()}"] * (not until(lambda: sum(stored()) < 1 << 25, 150))
            story = number, point, [room >> 20 for room in rooms.values()], *["killed"] * is_killed, *states
            print(*story, f"{largest >> 20} MB, {time.monotonic() - began:.0f}s", flaws or "ok", flush=True)
            broken += bool(flaws)
    return bool(broken)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3]), Path(sys.argv[4])))
