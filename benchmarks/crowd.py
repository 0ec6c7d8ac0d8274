"""Whether a large cluster on one host stays calm: nightly adds, erasures and a fit, with no fault.

    python benchmarks/crowd.py FOLDER --nodes 1000
    python benchmarks/crowd.py FOLDER --machines 64 --nodes 16 --nights 364 --erased 400000

With `--machines`, each is a `node` program on a loopback address of its own, and all start together.
Prints one JSON line for each part. The nodes' logs stay in the folder.
"""

import argparse
import asyncio
import contextlib
import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

import elastic_cp
from elastic_cp.cluster.config import ClusterConfig, connect

COMMAND = [sys.executable, "-m", "elastic_cp"]
CARDS, CARDS_AN_ERASURE, FIRST_CARD = 2_000_000, 20_000, 10**7
LATE_SHARE = 0.01


@contextlib.contextmanager
def local_cluster(folder: Path, nodes: int):
    with elastic_cp.Cluster.up(folder / "cluster", nodes) as cluster:
        try:
            yield cluster, folder / "cluster"
        finally:
            cluster.down()


@contextlib.contextmanager
def machines(folder: Path, count: int, nodes: int):
    file, addresses = folder / "cluster.json", [f"127.77.{at // 250}.{1 + at % 250}" for at in range(count)]
    os.environ["XDG_STATE_HOME"] = str(folder / "state")
    init = f"cluster init {file} --ledger {','.join(addresses[:3])} --data-folder {folder}/taps"
    subprocess.run([*COMMAND, *init.split()], check=True, capture_output=True)
    try:
        for at, address in enumerate(addresses):
            words = f"node --cluster {file} --data-dir {folder}/m{at} --machine m{at} --address {address}"
            with open(folder / f"m{at}.log", "w") as log:
                subprocess.Popen([*COMMAND, *words.split(), "--nodes", str(nodes)], stdout=log, stderr=log)
        with elastic_cp.Cluster(file) as cluster:
            while alive(cluster) < count * nodes:
                time.sleep(2)
            yield cluster, file
    finally:
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.Error):
                process.kill()


def alive(cluster: elastic_cp.Cluster) -> int:
    try:
        return sum(node.alive for node in cluster.nodes())
    except elastic_cp.ElasticError:
        return 0


def write_night(folder: Path, night: int, rows: int) -> tuple[Path, np.ndarray]:
    """The file, and its rows by card."""
    draw, path = np.random.default_rng(night), folder / "taps" / f"{night:03d}.parquet"
    days = np.maximum(0, night - (draw.random(rows) < LATE_SHARE) * draw.geometric(0.5, rows))
    cards, times = draw.integers(0, CARDS, rows), np.sort(86400 * days + draw.integers(21600, 82800, rows))
    columns = {"card": FIRST_CARD + cards, "station": draw.integers(0, 50, rows)}
    pq.write_table(pa.table(columns | {"time": np.datetime64("2025-01-06", "s") + times}), path, 100_000)
    return path, np.bincount(cards, minlength=CARDS)


async def largest_value(path: Path) -> int:
    async with connect(ClusterConfig.load(path)) as (_, ledger):
        return max([len((await ledger.read(key)).value) for key in await ledger.revisions("")])


class Figures:
    def __init__(self, folder: Path) -> None:
        self._folder, self._began, self._lines, self._stalls = folder, time.monotonic(), set(), set()

    def on_status(self, status: elastic_cp.Status) -> None:
        if status.state == "stalled":
            self._stalls.add(status.reason)

    def show(self, part: str, cluster: elastic_cp.Cluster, **more: object) -> None:
        seconds, logs = time.monotonic() - self._began, self._folder.glob("*/nodes/*/node.log*")
        lines = {line for log in logs for line in log.read_text().splitlines()}
        text = "\n".join(lines - self._lines)
        (leader,) = (node.pid for node in cluster.nodes() if "coordinator" in node.roles)
        peak_kb = re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{leader}/status").read_text())[0]
        figures = {
            "part": part,
            "seconds": round(seconds, 1),
            "new_terms": len(set(re.findall(r"leads in term (\d+)", text))),
            "stalls": sorted(self._stalls.union(re.findall(r"stalled: (.*)", text))),
            "nodes_given_up": text.count("is given up"),
            "standstills_s": sorted(map(float, re.findall(r"stood still for ([\d.]+)", text))),
            "leader_peak_mb": int(peak_kb) // 1000,
        }
        print(json.dumps(figures | more), flush=True)
        self._began, self._lines, self._stalls = time.monotonic(), lines, set()


def run(cluster: elastic_cp.Cluster, path: Path, figures: Figures, args: argparse.Namespace) -> None:
    dataset, rows = cluster.dataset("taps"), np.zeros(CARDS, int)

    def add(nights: range) -> None:
        for night in nights:
            file, by_card = write_night(args.folder, night, args.rows)
            rows[:] += by_card
            dataset.add(file, modes=["card", "station", "time"], on_status=figures.on_status)
        figures.show(f"adds to night {nights.stop}", cluster)

    for night in range(0, args.nights, 28):
        add(range(night, min(args.nights, night + 28)))
    for first in range(0, args.erased, CARDS_AN_ERASURE):
        cards = range(FIRST_CARD + first, FIRST_CARD + min(args.erased, first + CARDS_AN_ERASURE))
        dataset.erase({"card": cards}, on_status=figures.on_status)
    figures.show("erasures", cluster)
    add(range(args.nights, args.nights + 1))
    job = cluster.submit("dataset:taps", 2, modes=["card", "station", "time:hour"], time_limit=args.fit_s)
    job.wait(on_status=figures.on_status)
    total = job.export(args.folder / "result").summary.total
    largest = asyncio.run(largest_value(path))
    figures.show("fit", cluster, total=total, expected=int(rows[args.erased :].sum()), largest_value=largest)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=lambda text: Path(text).resolve())
    parser.add_argument("--machines", type=int)
    parser.add_argument("--nodes", type=int, default=1, help="in all, or of each machine")
    parser.add_argument("--nights", type=int, default=1, help="before the erasures; 0 only forms the cluster")
    parser.add_argument("--rows", type=int, default=3_000_000, help="of a night")
    parser.add_argument("--erased", type=int, default=CARDS_AN_ERASURE)
    parser.add_argument("--fit-s", type=float, default=60.0)
    args = parser.parse_args()
    (args.folder / "taps").mkdir(parents=True)
    figures = Figures(args.folder)
    with (
        machines(args.folder, args.machines, args.nodes)
        if args.machines
        else local_cluster(args.folder, args.nodes)
    ) as (cluster, path):
        figures.show("start", cluster)
        if args.nights:
            run(cluster, path, figures, args)


if __name__ == "__main__":
    main()
