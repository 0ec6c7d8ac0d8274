"""Upgrades a cluster from an earlier release, and kills its first leaders while they migrate its records.

    python migration_faults.py FOLDER SEED EARLIER_PROGRAM

The earlier release leaves a dataset with an erasure, fits with riders in their filters, and unfinished jobs.
"""

import contextlib
import json
import random
import subprocess
import sys
import threading
import time
import zlib
from collections import Counter
from datetime import datetime
from pathlib import Path

import psutil
import uvloop

from elastic_cp import Cluster, ElasticError
from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.ledger.etcd_ledger import EtcdLedger
from experiments.fault_scripts import refresh_faults as oracle
from tests.cli.running import COMMAND
from tests.cluster.machines import Machines
from tests.faults.testbed import until

FIT = ["--modes=card,station,fare,time:hour", "--rank=3", "--since=2025-03-10", "--until=2025-03-16"]
KEY = "--key", "card,transaction"


async def ledger_values(path):
    config = ClusterConfig.load(path)
    ledger = EtcdLedger(config.file.ledger_hosts, config.caller_tls)
    try:
        return [
            zlib.decompress(entry.value[1:])
            for entry in (await ledger.scan("jobs/") | await ledger.scan("inputs/")).values()
        ]
    finally:
        await ledger.close()


def main(folder, seed, earlier):
    draw, flaws, kills, over = random.Random(seed), [], Counter(), threading.Event()
    (data := folder / "data").mkdir(parents=True)
    machines, path = Machines(folder, 4), folder / "earlier" / "cluster.json"
    source = str(Path(earlier).parents[2] / "src")

    def run(program, *words, at=("--cluster", path)):
        done = subprocess.run([*program, *map(str, [*words, *at])], capture_output=True, text=True)
        assert done.returncode == 0, (words, done.stderr[-1500:])
        return done.stdout.strip()

    def old(*words, **named):
        return run([earlier], *words, **named)

    def leader():
        """By the logs, which tell sooner than the cluster does."""
        logs = {each: each.data_dir / "nodes" / "0" / "node.log" for each in machines}
        sizes = {each: log.stat().st_size for each, log in logs.items()}
        while not over.wait(0.005):
            for each, log in logs.items():
                if f"{each.name}-0 leads".encode() in log.read_bytes()[sizes[each] :]:
                    return each
        return None

    def killer():
        for _ in range(draw.choice([3, 6])):
            if not (victim := leader()):
                return
            time.sleep(draw.choice([0, 0.02, 0.05, 0.1, 0.2, 0.5]))
            victims = draw.choice([[victim], [victim], [victim, draw.choice(machines)]])
            for member in (member for each in set(victims) for member in each.members()):
                with contextlib.suppress(psutil.NoSuchProcess):
                    psutil.Process(member.pid).kill()
                    kills["nodes"] += 1
            kills["leaders"] += 1

    def without(due, cards):
        return Counter({cell: count for cell, count in due.items() if cell[0] not in cards})

    words = f"--raw --riders 4000 --stations 60 --weeks 3 --late 0.02 --corrected 0.01 --seed {seed}"
    run(COMMAND, "generate", data / "gates-north", *words.split(), at=())
    files = sorted(map(str, (data / "gates-north").glob("*.parquet")))
    due = oracle.cells_due(files)
    week, later_week = (oracle.cells_due(own, end=datetime(2025, 3, 17)) for own in (files[:14], files))
    erased, *left_out = draw.sample(sorted({cell[0] for cell in week}), 13)
    (listed := folder / "erased.txt").write_text(erased)
    path.parent.mkdir()
    hosts = ",".join(each.address for each in machines[:3])
    old("cluster", "init", path, "--ledger", hosts, "--data-folder", data, at=())
    try:
        for each in machines:
            each.start_by_command(path, PYTHONPATH=source)
        until(lambda: all(each.members() for each in machines))
        old("dataset", "add", "taps", *files[:14], "--modes", "card,station,fare,time", *KEY)
        old("dataset", "erase", "taps", "--labels", f"card={listed}")
        old("fit", "dataset:taps", *FIT, "--out", data / "before")
        jobs = {json.loads((data / "before" / "result.json").read_text())["job"]: {erased}}
        for number, card in enumerate(left_out):
            if number == 8:
                for each in machines:
                    each.kill()
                for each in machines[:3]:
                    each.nodes = 0
                    each.start_by_command(path, PYTHONPATH=source)
                    each.nodes = 1
            rows = ["dataset:taps"] if number % 2 else [*files[:14], *KEY, "--no-upload"]
            jobs[old("submit", *rows, *FIT, "--where", f"card!={card}")] = {card, number % 2 and erased}
        assert any(left_out[0].encode() in value for value in uvloop.run(ledger_values(path)))
        for each in machines:
            each.kill()

        (thread := threading.Thread(target=killer)).start()
        for each in draw.sample(machines, 4):
            each.start_by_command(path)
        with Cluster(path) as cluster:
            words = [
                "--weeks=2",
                "--until=2025-03-23",
                "--yes",
                "--settled-before=2025-03-14",
                "--no-reverts",
            ]
            words += ["--warm-start", data / "before", "--out", data / "after"]
            run(COMMAND, "refresh", "taps", *files, *words)
            over.set()
            thread.join()
            flaws += oracle.flaws_of(data / "after", without(due, {erased}))
            for job, cards in jobs.items():
                try:
                    read = cluster.job(job).finish(data / job).summary.dataset
                    rows = later_week if read and read.version == 3 else week
                    flaws += [f"{job}: {own}" for own in oracle.flaws_of(data / job, without(rows, cards))]
                except ElasticError as error:
                    flaws.append(f"{job}: {error!r}")
            if (version := cluster.dataset("taps").show().version) != 3:
                flaws.append(f"version {version}")

        def is_clean():
            needles = [*left_out, "gates-north"]
            return not any(
                own.encode() in value for value in uvloop.run(ledger_values(path)) for own in needles
            )

        flaws += ["the ledger keeps labels"] * (not until(is_clean, 60))
    finally:
        over.set()
        for each in machines:
            each.kill()
    print(seed, dict(kills), len(jobs), "jobs", flaws or "ok")
    return bool(flaws)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3]))
