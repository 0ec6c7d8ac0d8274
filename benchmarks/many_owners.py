"""Rehearses a large cluster's fit on one computer: as many nodes and owners, with smaller modes.

    python benchmarks/many_owners.py FOLDER --nodes 512 [--a-machine 8] [--scale 32] [--trace FILE]

The nodes take themselves for those of separate machines. FOLDER has a tensor from `wide_tensors.py`,
whose modes and rows are `--scale` times fewer than the real one's. It prints the seconds, the busiest nodes'
memory, and what each kind of request carried between machines.
"""

import argparse
import dataclasses
import json
import os
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
import psutil
from msgspec.structs import replace

from elastic_cp import Cluster
from elastic_cp.cluster import local
from elastic_cp.cluster.processes import parent
from elastic_cp.model.training import touched_rows
from elastic_cp.protocol.core import codec, placement
from elastic_cp.protocol.node import Node

SHOWN = 7


class Counted:
    """A node's network, which notes the callee, the kind and the bytes of each large call."""

    def __init__(self, network, path: Path) -> None:
        self._network, self._file = network, path.open("a", buffering=1)

    def __getattr__(self, name: str):
        return getattr(self._network, name)

    async def call(self, address, request):
        reply = await self._network.call(address, request)
        if (size := sum(map(len, codec.buffers((request, reply))))) > 4096:
            print(address, type(request).__name__, size, file=self._file)
        return reply


def serve(notes: str, a_machine: int, scale: int) -> None:
    owner_count = placement.owner_count
    placement.owner_count = lambda nodes, blocks, size, mesh: owner_count(nodes, blocks, size * scale, mesh)
    touched_rows.LEAST_FLOATS //= scale

    def make_node(host):
        machine = f"m{int(host.me.id.removeprefix('node-')) // a_machine:03}"
        me, network = replace(host.me, machine=machine, host=machine), host.network
        return Node(dataclasses.replace(host, me=me, network=Counted(network, Path(notes, me.address))))

    parent.main(make_node)


def show_bytes(notes: Path, machines: dict[str, str]) -> None:
    by_kind = defaultdict(Counter)
    for path in notes.iterdir():
        for callee, kind, size in map(str.split, path.read_text().splitlines()):
            if machines.get(callee) != machines[path.name]:
                by_kind[kind][callee] += int(size) / 1e6
    for kind, own in sorted(by_kind.items(), key=lambda item: -item[1].total())[:SHOWN]:
        print(f"{kind}: {own.total():.0f} MB, {max(own.values()):.1f} at the busiest of {len(own)} callees")


def peak_mb(pid: int) -> float:
    """Without the libraries that the nodes share."""
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    peak = next(int(line.split()[1]) for line in lines if line.startswith("VmHWM"))
    return peak / 1e3 - psutil.Process(pid).memory_info().shared / 1e6


def measure(cluster: Cluster, args: argparse.Namespace, scratch: Path) -> None:
    nodes, began = cluster.nodes(), time.monotonic()
    job = cluster.submit(
        args.folder, args.rank, grid=(len(nodes) - len(nodes) // placement.NODES_A_SPARE, 1, 1)
    )
    summary = job.finish(scratch / "result").summary
    seconds = time.monotonic() - began
    print(f"converged {summary.converged}, fit {summary.fit:.5f}, {summary.global_exchanges} exchanges")
    print({name: round(own, 1) for name, own in (summary.phase_seconds | summary.seconds).items()})
    print([event.text[:80] for event in summary.events if event.kind == "failure"][:3])
    if args.trace:
        job.trace(args.trace)
    peaks = sorted(peak_mb(node.pid) for node in nodes)
    spent = sorted(sum(psutil.Process(node.pid).cpu_times()[:2]) for node in nodes)
    for name, own in {"peak MB": peaks, "processor seconds": spent}.items():
        print(f"{name}: median {np.median(own):.1f}, largest", np.round(own[-4:], 1))
    show_bytes(scratch / "notes", {node.address: node.machine for node in nodes})
    print(f"{seconds:.1f} s in all")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--nodes", type=int, default=512)
    parser.add_argument("--a-machine", type=int, default=8, help="nodes")
    parser.add_argument("--scale", type=int, default=32)
    parser.add_argument("--rank", type=int, default=32)
    parser.add_argument("--trace", type=Path)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        (notes := Path(scratch, "notes")).mkdir()
        entry = os.path.abspath(__file__), "serve", json.dumps([str(notes), args.a_machine, args.scale])
        with local.temporary(args.nodes, Path(scratch), entry=entry) as folder, Cluster(folder) as cluster:
            cluster.wait_for_nodes()
            measure(cluster, args, Path(scratch))


if __name__ == "__main__":
    serve(*json.loads(sys.argv[2])) if sys.argv[1:2] == ["serve"] else main()
