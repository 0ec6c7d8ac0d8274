"""Times what a job spends outside its loading and its fit. Prints medians, in milliseconds.

    python benchmarks/client.py INPUT [--runs N] [--nodes N] [--link MB_PER_S]

Without --link: the whole `fit` command, which starts and stops its own cluster.
With it: a warm start on a standing cluster, whose files reach the client one after another at that speed.
"""

import argparse
import asyncio
import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import elastic_cp
from elastic_cp.client.api import exporter
from elastic_cp.protocol.access import early_labels
from elastic_cp.protocol.access.shard_renderer import Render, RenderLabels

TIME_LIMIT_S = 0.5


def command(args: argparse.Namespace, folder: Path) -> list[dict[str, float]]:
    runs = []
    for run in range(args.runs):
        fit = ["fit", args.input, "--rank", 32, "--nodes", args.nodes, "--time-limit", TIME_LIMIT_S, "--json"]
        words = [sys.executable, "-m", "elastic_cp", *fit, "--out", folder / str(run)]
        began = time.monotonic()
        answer = subprocess.run(list(map(str, words)), capture_output=True).stdout
        took_s, seconds = time.monotonic() - began, json.loads(answer)["seconds"]
        runs.append({"outside": took_s - seconds["load"] - seconds["fit"], "export": seconds["export"]})
    return runs


def throttle(cluster: elastic_cp.Cluster, bytes_per_s: float) -> None:
    network, free_at = cluster._control.network, 0.0
    call = network.call

    async def over_the_link(address, request):
        nonlocal free_at
        reply = await call(address, request)
        if isinstance(request, Render | RenderLabels):
            sent = reply.files.values() if isinstance(request, Render) else reply
            free_at = max(free_at, time.monotonic()) + sum(map(len, sent)) / bytes_per_s
            await asyncio.sleep(free_at - time.monotonic())
        return reply

    network.call = over_the_link
    exporter.for_nodes = lambda out, staging: None  # As if no node saw the client's disk.
    early_labels.placement = SimpleNamespace(share_a_host=lambda members: False)


def standing(args: argparse.Namespace, folder: Path) -> list[dict[str, float]]:
    cluster, runs = elastic_cp.Cluster.up(folder / "cluster", args.nodes), []
    try:
        earlier = cluster.submit(args.input, 32, time_limit=TIME_LIMIT_S).finish(folder / "earlier")
        throttle(cluster, args.link * 1e6)
        for run in range(args.runs):
            began, out = time.monotonic(), folder / str(run)
            job = cluster.submit(args.input, warm_start=earlier, time_limit=TIME_LIMIT_S)
            submit_s, seconds = time.monotonic() - began, job.finish(out).summary.seconds
            outside_s = time.monotonic() - began - seconds["load"] - seconds["fit"]
            size = sum(path.stat().st_size for path in out.glob("factors/*/*"))
            runs.append({"outside": outside_s, "submit": submit_s, "link": size / args.link / 1e6})
            job.delete()
    finally:
        cluster.down()
    return runs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("input")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--link", type=float)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        runs = (standing if args.link else command)(args, Path(folder))
    print(json.dumps({key: round(1000 * statistics.median(run[key] for run in runs)) for key in runs[0]}))


if __name__ == "__main__":
    main()
