"""`benchmarks/refresh.py`, with what the disk and the cores did in each phase, and the slow calls on files.

With `benchmarks` and this folder in PYTHONPATH, and a file to write in SLOW_CALLS.
"""

import os
import threading
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
import psutil
import refresh

from elastic_cp import Cluster

samples = []


def sample():
    while True:
        disk = [int(word) for word in Path("/sys/block/vda/stat").read_text().split()]
        cpu = psutil.cpu_times()
        megabytes = [disk[at] / 2000 for at in (2, 6, 13)]
        samples.append([time.time(), *megabytes, disk[15], cpu.idle + cpu.iowait, cpu.system, cpu.steal])
        time.sleep(0.03)


def report(weekly):
    with Cluster(weekly.cluster[1]) as cluster:
        job = cluster.jobs()[-1].job
        phases = cluster._run(cluster._control.job(job)).phases
    table, zero = np.array(samples), phases[0].start
    print("phase from s | MB read written discarded, flushes | cores idle system stolen")
    for name, start, end in [*((p.name, p.start, p.end) for p in phases), ("+", phases[-1].end, time.time())]:
        if end - start > 0.15:
            gains = [np.diff(np.interp([start, end], table[:, 0], column))[0] for column in table.T[1:]]
            figures = *gains[:4], *(gain / (end - start) for gain in gains[4:])
            print(name[:5], f"{start - zero:.1f} {end - start:.2f}|", *(f"{each:.0f}" for each in figures))
    calls = defaultdict(list)
    for line in Path(os.environ["SLOW_CALLS"]).read_text().splitlines():
        began, spent, name = line.split()
        if float(began) > zero - 1:
            calls[name].append((float(spent), float(began) - zero))
    for name, each in sorted(calls.items(), key=lambda item: -max(item[1])[0])[:3]:
        starts = [start for _, start in each]
        print(
            name,
            f"n{len(each)} sum{sum(s for s, _ in each):.0f}",
            "max{:.2f}@{:.1f}".format(*max(each)),
            end=" ",
        )
        print(f"{min(starts):.1f}-{max(starts):.1f}")


refresh.Weekly.show_spans = lambda weekly: len(weekly.taps) > weekly._args.weeks and report(weekly)
refresh.show = lambda name, figures: print(name, figures["seconds"] if "seconds" in figures else figures)
Path(os.environ["SLOW_CALLS"]).write_text("")
threading.Thread(target=sample, daemon=True).start()
refresh.main()
