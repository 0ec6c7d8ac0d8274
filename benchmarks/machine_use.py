"""Records what this machine's processors, link and disk do, until it is stopped. `time_table.py` reads it.

python benchmarks/machine_use.py FOLDER/MACHINE.csv.gz
"""

import gzip
import re
import signal
import sys
import threading
import time
from typing import NamedTuple

import psutil

OURS = re.compile(r"elastic_cp|elastic-cp$")
PERIOD_S = 0.1
LOOKS_FOR_NODES_EVERY = 30


class Use(NamedTuple):
    """Milliseconds of all processors, and kilobytes."""

    computing: int
    """Our own code, with its encryption and the coding of messages."""
    system: int
    """The kernel, for our processes: sockets, files and fresh pages."""
    others: int
    """Interrupts and other programs, such as etcd or a tunnel."""
    disk: int
    """Idle while a read or write was waited for."""
    stolen: int
    idle: int
    sent_kb: int
    received_kb: int
    written_kb: int


def our_processes() -> list[psutil.Process]:
    return [
        process
        for process in psutil.process_iter(["cmdline"])
        if any(OURS.search(word) for word in (process.info["cmdline"] or [])[:4])
    ]


def links() -> list:
    """A tunnel's traffic shows on two interfaces, so callers take the busiest."""
    return [link for name, link in psutil.net_io_counters(pernic=True).items() if name != "lo"]


def main() -> None:
    stop, seen, before = threading.Event(), {}, None
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    with gzip.open(sys.argv[1], "wt") as out:
        for number in range(sys.maxsize):
            if number % LOOKS_FOR_NODES_EVERY == 0:
                ours = our_processes()
            for process in ours:
                try:
                    seen[process.pid] = process.cpu_times()[:2]
                except psutil.NoSuchProcess:
                    continue
            cpu, user, system = psutil.cpu_times(), *(sum(own[i] for own in seen.values()) for i in (0, 1))
            busy = cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq
            seconds = user, system, busy - user - system, cpu.iowait, cpu.steal, cpu.idle
            moved = [max((link[i] for link in links()), default=0) for i in (0, 1)]
            sizes = *moved, psutil.disk_io_counters().write_bytes
            now = Use(*(round(own * 1000) for own in seconds), *(size // 1000 for size in sizes))
            if before:
                gains = (after - earlier for after, earlier in zip(now, before, strict=True))
                print(f"{time.time():.2f}", *gains, sep=",", file=out)
            before = now
            if stop.wait(PERIOD_S):
                break


if __name__ == "__main__":
    main()
