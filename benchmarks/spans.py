"""Where a fit on one machine spends its time and memory: its phases, and its nodes' spans added up by name.

python benchmarks/spans.py INPUT [--nodes N] [--seed N] [--warm-start RESULT] [--out RESULT]
    [--modes A,B] [--key A,B] [--cold] [--only-load]
"""

import argparse
import json
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import psutil
from job import evict, resident_bytes

import elastic_cp
from elastic_cp import resources
from elastic_cp.cluster import local


def sample(samples: list[tuple[float, ...]], stop: threading.Event) -> None:
    """Appends the time, the bytes in use, and the machine's busy and system seconds."""
    while not stop.wait(0.2):
        cpu = psutil.cpu_times()
        samples.append(
            (time.monotonic(), resident_bytes(psutil.Process()), cpu.user + cpu.nice + cpu.system, cpu.system)
        )


def print_phases(bars: list[dict], samples: list[tuple[float, ...]], began: float) -> None:
    print("phase: from, seconds, peak GB, busy cores, of which in the OS")
    for bar in bars:
        start, seconds = bar["ts"] / 1e6, bar["dur"] / 1e6
        inside = [each for each in samples if 0 <= each[0] - began - start <= seconds]
        line = f"{bar['name']} {start:.2f} {seconds:.2f}"
        if len(inside) > 1:
            wall, _, busy, system = (last - first for first, last in zip(inside[0], inside[-1], strict=True))
            line += f" {max(each[1] for each in inside) / 1e9:.1f} {busy / wall:.1f} {system / wall:.1f}"
        print(line)


class Spans(NamedTuple):
    name: str
    number: int
    nodes: int
    start: float
    end: float
    seconds: float
    cpu_s: float


def by_name(bars: list[dict]) -> Iterator[Spans]:
    found = defaultdict(list)
    for bar in sorted(bars, key=lambda bar: bar["ts"]):
        found[bar["name"]].append(bar)
    for name, named in found.items():
        nodes = len({bar["pid"] for bar in named})
        start, end = named[0]["ts"] / 1e6, max(bar["ts"] + bar["dur"] for bar in named) / 1e6
        seconds = sum(bar["dur"] for bar in named) / 1e6 / nodes
        cpu_s = sum(bar["args"]["cpu_ms"] for bar in named) / 1e3 / nodes
        yield Spans(name, len(named), nodes, start, end, seconds, cpu_s)


def print_spans(bars: list[dict]) -> None:
    print("span: count, nodes, from, to, seconds a node, its processor seconds meanwhile")
    for own in by_name(bars):
        print(*own[:3], *(f"{seconds:.2f}" for seconds in own[3:]))


def load(job: elastic_cp.Job) -> str:
    began = time.monotonic()
    while not ((status := job.status()).nnz or status.ended):
        time.sleep(0.02)
    return f"load {time.monotonic() - began:.2f}, {status.nnz:,} nonzeros"


def fit(job: elastic_cp.Job, out: Path) -> str:
    began = time.monotonic()
    job.wait()
    ended = time.monotonic()
    summary = job.export(out, overwrite=True).summary
    times = f"job {ended - began:.2f}, export {time.monotonic() - ended:.2f}"
    return f"{times}, fit {summary.fit:.5f}, {summary.exchanges:.0f} exchanges"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("input", type=Path)
    parser.add_argument("--nodes", type=int, default=resources.cores())
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--modes", type=lambda text: text.split(","))
    parser.add_argument("--key", type=lambda text: text.split(","))
    parser.add_argument("--warm-start", type=Path)
    parser.add_argument("--out", type=Path, help="keep the result here")
    parser.add_argument("--cold", action="store_true", help="read the input from the disk")
    parser.add_argument("--only-load", action="store_true", help="cancel the job once it is loaded")
    args = parser.parse_args()
    if args.cold:
        evict(args.input)
    samples, stop = [], threading.Event()
    with (
        tempfile.TemporaryDirectory() as scratch,
        local.temporary(args.nodes, Path(scratch)) as folder,
        elastic_cp.Cluster(folder) as cluster,
    ):
        cluster.wait_for_nodes()
        threading.Thread(target=sample, args=(samples, stop), daemon=True).start()
        called = time.monotonic()
        options = {name: vars(args)[name] for name in ("modes", "key", "warm_start") if vars(args)[name]}
        job = cluster.submit(args.input, 32, seed=args.seed, **options)
        began = time.monotonic()
        print(
            f"submit {began - called:.2f}",
            load(job) if args.only_load else fit(job, args.out or Path(scratch, "result")),
        )
        stop.set()
        job.trace(Path(scratch, "trace.json"))
        events = json.loads(Path(scratch, "trace.json").read_text())["traceEvents"]
        if args.only_load:
            job.cancel()
    bars = [event for event in events if event["ph"] == "X"]
    print_phases([bar for bar in bars if bar["pid"] == 1], samples, began)
    print_spans([bar for bar in bars if bar["pid"] > 1])


if __name__ == "__main__":
    main()
