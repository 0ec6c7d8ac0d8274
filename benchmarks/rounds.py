"""What the coordination of the weekly job costs on hundreds of one-core machines, in the simulator.

    python benchmarks/rounds.py FOLDER [--machines 500] [--nodes 1] [--key] [--steps add window refresh]

The production nodes fit real taps, but a hundredth of the usual rows. Each node's work takes as long in
simulated time as it does on this computer, on one core of its own, and each message costs both ends some of
their core. So what is left is the cost of the rounds: calls, writes to the ledger, and the leader's own work.
It prints each round of the leader, and which node ended it. FOLDER keeps the input and a first result.
"""

import argparse
import asyncio
import contextlib
import cProfile
import functools
import gc
import logging
import os
import pickle
import sys
import time
from collections import Counter, defaultdict, deque
from datetime import date, timedelta
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow.parquet as pq
from msgspec.structs import replace

sys.path.append(str(Path(__file__).parents[1]))

from one_machine import generated
from refresh import ROUGH

import elastic_cp
from elastic_cp.client.api import warm_start
from elastic_cp.model.problem import Settings
from elastic_cp.protocol.core import registry
from elastic_cp.protocol.core.datasets import Change
from elastic_cp.protocol.core.numerics import GENERALIZED_CP
from elastic_cp.protocol.core.records import JobRecord, Spec
from elastic_cp.protocol.core.tree_calls import Downward
from elastic_cp.protocol.epochs import allocation, stragglers
from elastic_cp.tensor.input import files, folder_stamps
from elastic_cp.tensor.source import InputOptions
from tests.simulation import counting, disk, inputs, ledger, loop, users
from tests.simulation.world import World

WEEKS, FIRST_DAY, RANK = 8, date(2025, 3, 3), 32
COLUMNS, MODES = ("card", "station", "time", "fare"), ("card", "station", "time:hour-of-week", "fare")
KEY = ("card", "transaction")
RIDERS_A_MACHINE, FILES_A_MACHINE = 800, 0.69
"""Of a week. On 499 machines there were 80,000 riders and as many files."""
MESSAGE_S, BYTE_S, LATENCY_S, LEDGER_S = 150e-6, 4e-9, 0.5e-3, 5e-3
UNCOLLECTED = 1_000_000
SHOWN_S, AHEAD_S = 0.004, 0.0004
CHORES = {"Heartbeat", "Rouse", "Greet", "GetSpeed", "GetShareDone", "Sweep", "SweepNews", "Probe"}


class OneCoreEach(loop.Scheduler):
    """A process runs one call at a time, and the call takes its real processor time."""

    def __init__(self):
        super().__init__()
        self.free_at, self.busy_s, self.profiled = defaultdict(float), Counter(), {}
        self._due = defaultdict(deque)

    def charge(self, process, seconds):
        self.free_at[process] = max(self.free_at[process], self.now) + seconds
        self.busy_s[process] += seconds

    def _run_ready(self):
        while self.ready:
            if (call := self.ready.popleft()).function is None:
                continue
            if (process := call.process) is None:
                call.function(*call.arguments)
            else:
                self._due[process].append(call)
                if len(self._due[process]) == 1:
                    self._work(process)

    def _work(self, process):
        due = self._due[process]
        if gc.get_count()[0] > UNCOLLECTED:  # Between calls, so that no node pays for all nodes' garbage.
            gc.collect(0)
        asyncio._set_running_loop(process)
        with self.profiled.get(process) or contextlib.nullcontext():
            while due and (self.free_at[process] < self.now + AHEAD_S or not process.alive):
                began, call = time.thread_time(), due.popleft()
                if call.function:
                    call.context.run(call.function, *call.arguments)
                self.charge(process, time.thread_time() - began)
        if due:
            self.after(self.free_at[process] - self.now, self._work, process)


class Machines(World):
    """Without the checkers, which know only the tests' tensor."""

    def __init__(self, count, nodes, folder):
        with mock.patch("tests.simulation.world.Scheduler", OneCoreEach):
            super().__init__(0, count, nodes)
        self.folder, self.machine_count, self.rounds, self.messages = folder, count, [], Counter()
        self.wires.latency_s, self.ledger.latency_s, self.watchers = LATENCY_S, LEDGER_S / 2, []
        self.checker.deleting = self.datasets.deleting = lambda _: None
        self.wires._carry = self._carry
        for place in self.places:
            place.on_ledger_host, place.platter.latency_s = place in self.places[: 3 * nodes], 0.002

    def happen(self, *_):
        pass

    def save(self, path):
        """The dataset, so that later runs need no `add`."""
        kept = {
            key: entry for key, entry in self.ledger.entries.items() if key in ("datasets/taps", "folders")
        }
        shared = {}
        disks = [
            {name: shared.setdefault(name, file.data) for name, file in place.platter.files.items()}
            for place in self.places
        ]
        path.write_bytes(pickle.dumps((kept, self.ledger._revision, disks)))

    def load(self, path):
        self.ledger.entries, self.ledger._revision, disks = pickle.loads(path.read_bytes())
        for place, own in zip(self.places, disks, strict=True):
            place.platter.files = {name: disk.File(place, name, data, 0.0) for name, data in own.items()}

    def ledger_wrote(self, key, entry, place):
        if entry and key.startswith("jobs/"):
            self.records[key.removeprefix("jobs/")] = registry.decode(entry, JobRecord)

    def _carry(self, flight, reply, on_arrival):
        ends = (flight.caller.place, flight.callee)[:: 1 if reply is None else -1]
        cost_s = MESSAGE_S + BYTE_S * len(reply if isinstance(reply, bytes) else flight.body)
        self.messages[flight.kind] += 1

        def arrive():
            self.scheduler.charge(ends[1].process, cost_s)
            on_arrival()

        self.scheduler.charge(ends[0].process, cost_s)
        self.scheduler.after(self.scheduler.free_at[ends[0].process] - self.now, arrive)

    def _machine(self):
        return int(asyncio.get_running_loop().name[1:].partition(".")[0])

    def _timed(self, work, name_of):
        async def timed(*arguments, **more):
            began = self.now
            try:
                return await work(*arguments, **more)
            finally:
                if name := name_of(*arguments):
                    self.rounds.append((began, self.now, name))

        return timed

    def _of_the_ledger(self, port, _, values):
        size = sum(len(value or b"") for value in values.values())
        keys = "+".join(sorted({key.partition("/")[0] for key in values} - {"head"}))
        return f"ledger: write {keys}, {size / 1e3:.0f} kB"

    @contextlib.contextmanager
    def _surroundings(self):
        def own_paths(patterns, *_):
            return [path for each in patterns for path in _shares(each, self.machine_count)[self._machine()]]

        def read(_, key):
            return key != "seat" and f"ledger: read {key.partition('/')[0]}"

        def at_once(threads, work, _, run=disk.Threads._run):
            return run(threads, work, 2e-5)

        def kind(request):
            return type(request).__name__

        patches = [
            (counting, "numerics", lambda *_: GENERALIZED_CP),
            (inputs, "top", lambda: str(self.folder)),
            (files, "_paths", own_paths),
            (folder_stamps, "look", lambda *_, **__: folder_stamps.Stamp(f"id{self._machine()}", 1)),
            (disk.Threads, "_run", at_once),
            (allocation, "ROWS_A_NODE", allocation.ROWS_A_NODE / 100),
            (stragglers, "ASK_EVERY_S", 3600),
            (Downward, "all", self._timed(Downward.all, lambda _, calls: calls and kind(calls[0][1]))),
            (Downward, "_call", self._timed(Downward._call, lambda *call: kind(call[2]))),
            (ledger.Ledger, "commit", self._timed(ledger.Ledger.commit, self._of_the_ledger)),
            (ledger.Ledger, "read", self._timed(ledger.Ledger.read, read)),
            (ledger.Ledger, "scan", self._timed(ledger.Ledger.scan, read)),
        ]
        with contextlib.ExitStack() as stack:
            for patch in patches:
                stack.enter_context(mock.patch.object(*patch))
            self.declare(on=tuple(dict.fromkeys(place.machine for place in self.places)))
            yield


@functools.cache
def _shares(week, machines):
    paths = sorted(map(str, Path(week).glob("*.parquet")))
    return [paths[(machine - int(week[-1]) * 61) % machines :: machines] for machine in range(machines)]


def prepare(folder, machines, weeks, key):
    for week in range(weeks):
        if (path := folder / f"week-{week}").exists():
            continue
        generated(
            whole := folder / f"whole-{week}",
            "--raw",
            "--riders",
            RIDERS_A_MACHINE * machines,
            "--week",
            week,
            *ROUGH * key,
        )
        path.mkdir()
        for day in sorted(whole.glob("*.parquet")):
            table, parts = pq.read_table(day), max(1, round(FILES_A_MACHINE * machines / 7))
            for part in range(parts):
                low, high = (at * len(table) // parts for at in (part, part + 1))
                pq.write_table(table[low:high], path / f"{day.stem}-{part:03}.parquet")
            day.unlink()
    if not (folder / "last").exists():
        weeks = [folder / f"week-{week}" for week in range(WEEKS)]
        elastic_cp.fit(weeks, RANK, out=folder / "last", modes=MODES, key=KEY if key else None, nodes=4)


def job_of(step, folder, number, key):
    """The arguments of its submission."""
    weeks, fit = tuple(str(folder / f"week-{week}") for week in range(number + 1)), Settings(rank=RANK)
    options = InputOptions.for_new_job({"modes": MODES})
    add = Spec(
        inputs=weeks[:WEEKS],
        options=InputOptions.for_new_job({"modes": COLUMNS, "key": KEY if key else None}),
        settings=Settings(rank=1, loss="gaussian"),
        change=Change(dataset="taps", no_key=not key),
    )
    if step != "refresh":
        read = weeks[:WEEKS] if step == "files" else ("dataset:taps",)
        return (add if step == "add" else Spec(inputs=read, options=options, settings=fit),)
    since, last = FIRST_DAY + timedelta(7 * (number + 1 - WEEKS)), elastic_cp.Result(folder / "last")
    spec = Spec(
        inputs=("dataset:taps",),
        options=warm_start.reading_as(last, {"since": since, "until": since + timedelta(7 * WEEKS - 1)}),
        settings=fit,
        add=replace(add, inputs=weeks[-1:], change=replace(add.change, before=since)),
        earlier=warm_start.figures_of(last, fit),
    )
    return spec, (), (last.modes, warm_start.rows_of(last, fit, None))


def merged(rounds):
    """Calls of one kind that overlap are one round."""
    latest, found = {}, []
    for began, ended, name in sorted(rounds):
        if name in latest and began <= latest[name][1]:
            latest[name][1], latest[name][3] = max(latest[name][1], ended), latest[name][3] + 1
        elif name not in CHORES:
            latest[name] = [began, ended, name, 1]
            found.append(latest[name])
    return found


def show_spans(world, job, began):
    """Each node's first of each name."""
    by_name = defaultdict(dict)
    for place in world.places:
        for span in place.node._timelines.spans(job):
            by_name[span.name].setdefault(place.id, (span.start - began, span.end - began))
    print("nodes  half began  half ended  90% ended  all ended  span")
    for name, spans in sorted(by_name.items(), key=lambda item: min(item[1].values())):
        if len(spans) > 1:
            starts, ends = np.array(list(spans.values())).T
            times = np.median(starts), *np.quantile(ends, [0.5, 0.9, 1])
            last = max(spans, key=lambda node: spans[node][1])
            print(f"{len(spans):5}", *(f"{own:10.3f} " for own in times), f"{name}, last on {last}")


def show(world, record, began, busy_s):
    print("   from  seconds  alone before  round")
    reached = began
    for start, end, name, calls in merged(world.rounds):
        gap = f"{start - reached:12.3f}" if start - reached > SHOWN_S else " " * 12
        print(f"{start - began:7.3f} {end - start:8.3f}  {gap}  {name}" + f" x{calls}" * (calls > 1))
        reached = max(reached, end)
    show_spans(world, record.id, world.leader.wall_clock() - world.now + began)
    print("phases:", ", ".join(f"{own.name} {own.end - own.start:.2f}" for own in record.phases))
    spent = sorted(busy_s.values())
    print(f"processor seconds: the leader {busy_s[world.leader.process]:.2f}, ", end="")
    print(
        f"the median node {spent[len(spent) // 2]:.2f}, the busiest two {spent[-2]:.2f} and {spent[-1]:.2f}"
    )
    print("messages:", ", ".join(f"{kind} {count}" for kind, count in world.messages.most_common(8)))


async def run_step(world, args, step, number):
    submission, scheduler = job_of(step, args.folder, number, args.key), world.scheduler
    await asyncio.sleep(1)
    gc.collect()
    for counted in (world.rounds, world.messages, scheduler.busy_s):
        counted.clear()
    places = {name: world.leader if name == "leader" else world.place(name) for name in args.profile}
    scheduler.profiled = {place.process: cProfile.Profile() for place in places.values()}
    began, job = world.now, await world.control.submit(*submission)
    while not ((record := world.records[job]).ended or any(own[2] == args.until for own in world.rounds)):
        await asyncio.sleep(0.005)
    print(f"\n{step}: {record.state} {record.reason or ''} after {world.now - began:.2f} s")
    show(world, record, began, scheduler.busy_s)
    for name, place in places.items():
        scheduler.profiled.pop(place.process).dump_stats(args.folder / f"{step}-{name}.pstats")
    await world.control.delete(job)
    if step == "add":
        await asyncio.sleep(3)
        world.save(args.folder / "dataset")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=lambda text: Path(text).resolve())
    parser.add_argument("--machines", type=int, default=500)
    parser.add_argument("--nodes", type=int, default=1, help="on each machine, with a core each")
    parser.add_argument(
        "--steps", nargs="+", choices=("files", "add", "window", "refresh"), default=["add", "refresh"]
    )
    parser.add_argument("--key", action="store_true", help="with late, repeated and corrected rows")
    parser.add_argument("--until", metavar="KIND", help="end each job after such a round, such as Serve")
    parser.add_argument("--profile", nargs="+", default=(), help="`leader`, or nodes such as m7.0")
    parser.add_argument("--log", action="store_true")
    args = parser.parse_args()
    args.folder.mkdir(parents=True, exist_ok=True)
    prepare(args.folder, args.machines * args.nodes, WEEKS + args.steps.count("refresh"), args.key)
    logging.basicConfig(level=logging.INFO if args.log else logging.WARNING)
    gc.disable()

    async def story(world):
        await users.assembled(world)
        for at, step in enumerate(args.steps):
            await run_step(world, args, step, WEEKS - 1 + args.steps[: at + 1].count("refresh"))
        sys.stdout.flush()
        os._exit(0)  # Unwinding every node's tasks would take long.

    world = Machines(args.machines, args.nodes, args.folder)
    if "add" not in args.steps and (args.folder / "dataset").exists():
        world.load(args.folder / "dataset")
    world.run(story)


if __name__ == "__main__":
    main()
