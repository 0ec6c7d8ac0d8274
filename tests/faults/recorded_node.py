"""The production node, with what passes through its ports written to the record. Also an entry script.

FAULTS_RECORD names the record's folder. FAULTS_PACE_S delays each exchange, so that a tensor small enough to
be checked cell by cell takes long enough to meet faults. With FAULTS_OWN_HOSTS each machine claims a host of
its own, so that blocks are copied as on a real cluster. FAULTS_SCRUB_S replaces the 12 hours between scrubs.
FAULTS_SLOW_EXPORT_S delays some exports, so that cleanup meets them. FAULTS_WIDEST gives a few nodes
the relays and the tree of a large cluster, and FAULTS_NODES_A_SPARE its spare nodes. With FAULTS_SAMPLE the
search sees only so many entries, so that it leaves training as much to do as on a large tensor.
A warm fit has few steps, so FAULTS_WARM_PACE_S delays each by that much more. FAULTS_LATE_S delays block 0.
FAULTS_ROWS_A_NODE spreads a small tensor over the nodes without a grid, so that its ranges are assigned.
A small tensor stands for a large one, and gets its nodes, unless FAULTS_FEW_NODES is set.
FAULTS_ZONES divides the machines into so many zones. With FAULTS_THINNED a block holds only the rows that it
touches, however few there are.
"""

import asyncio
import dataclasses
import errno
import math
import os
import random
import signal
import traceback
from collections import defaultdict
from pathlib import Path

import xxhash
from msgspec.structs import replace

from elastic_cp.cluster.processes import parent
from elastic_cp.errors import ElasticError
from elastic_cp.model.exchange import Plan
from elastic_cp.model.search import samples
from elastic_cp.model.training import touched_rows
from elastic_cp.protocol.access.shard_renderer import Render
from elastic_cp.protocol.assignment import range_assignment
from elastic_cp.protocol.assignment.messages import JoinRanges
from elastic_cp.protocol.changes.messages import Rewrite
from elastic_cp.protocol.core import placement, stored_format, tree
from elastic_cp.protocol.core import registry as registry
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.ports import Entry, LedgerUnavailable, Unreachable
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.epochs import allocation
from elastic_cp.protocol.epochs.messages import Open
from elastic_cp.protocol.jobs import upkeep
from elastic_cp.protocol.node import Node
from elastic_cp.protocol.search.messages import KeepTrial, RunTrial
from elastic_cp.protocol.train import messages as m
from elastic_cp.protocol.train.link import Link
from elastic_cp.protocol.train.owner import Shard
from elastic_cp.protocol.train.versions import Versions
from tests.cluster import spread_node
from tests.faults.record import Recorder, sketch
from tests.faults.switches import BRAKE_AFTER, Switches

ENTRY = (__file__,)
OTHER_PARTS_S = 0.3
"""A node that is trapped at a request waits this long, so that the other nodes get theirs."""
SLOW_EXPORTS = 0.25
LAST = 10**9
"""The revision and the epoch of a deletion, which leaves no record."""


def zone_of(machine, zones):
    return f"z{int(machine.removeprefix('m')) % zones}"


class Tap:
    """What the wrappers of one node share."""

    def __init__(self, me):
        folder = Path(os.environ["FAULTS_RECORD"])
        self.me = me
        recorder = Recorder(folder, node=me.id, machine=me.machine, zone=me.zone)
        self.write, self.now = recorder.write, recorder.now
        self.switches = Switches(folder / "switches")
        self._is_trapped = False

    async def pass_point(self, point, linger_s=0.0):
        self.switches.claim(f"trap-{point}-name", self.me.id)
        for action, number in (("kill", signal.SIGKILL), ("pause", signal.SIGSTOP)):
            if not self._is_trapped and self.switches.claim(f"trap-{point}-{action}", self.me.id):
                self._is_trapped = True
                springing = self._spring(f"{action} at {point}", number, linger_s)
                # The request may be cancelled meanwhile, as when another trap kills its sender.
                await (asyncio.shield(springing) if linger_s else springing)

    async def _spring(self, what, number, linger_s):
        if linger_s:
            await asyncio.sleep(linger_s)
        began = self.now()
        self.write("fault", what=what, silent=[self.me.id], t=began)
        signal.raise_signal(number)
        self.write("woke", began=began)
        self._is_trapped = False


class Wrapper:
    def __init__(self, inner, tap):
        self._inner, self._tap = inner, tap

    def __getattr__(self, name):
        return getattr(self._inner, name)


class RecordedNetwork(Wrapper):
    """The worker's side of an exchange."""

    @property
    def silence_s(self):
        return self._inner.silence_s

    @silence_s.setter
    def silence_s(self, seconds):
        self._inner.silence_s = seconds

    async def call(self, address, request):
        inner = request.stage if isinstance(request, m.StageAndRead) else request
        if isinstance(inner, m.Stage):
            rows = {mode: proposal.rows for mode, proposal in inner.part.items()}
            subsets = {mode: proposal.subset for mode, proposal in inner.part.items() if proposal.subset}
            self._tap.write("sent", **_exchange(inner), sketch=sketch(rows), subsets=subsets)
        if f"cut-{self._tap.me.machine}-{address.rpartition(':')[0]}" in self._tap.switches:
            await asyncio.sleep(self.silence_s)
            raise Unreachable(f"{address} does not answer")
        reply = await self._inner.call(address, request)
        if isinstance(request, m.Read | m.StageAndRead | m.RelayFirst):
            read, subsets = getattr(request, "read", inner), getattr(request, "read", request).subsets
            self._tap.write("read", **_exchange(read), sketch=sketch(reply), subsets=subsets)
        return reply


class RecordedDisk(Wrapper):
    async def write(self, name, data):
        if self._is_full():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        try:
            await self._inner.write(name, data)
        except OSError as error:
            self._tap.write("not stored", name=name, errno=error.errno)
            raise
        # What counts is what is in the file, and not what was meant to go there.
        try:
            found = Path(self._inner.path(name)).read_bytes()
        except FileNotFoundError:
            return
        content = {}
        if "-version/" in name:
            shard = stored_format.unpack(stored_format.as_array(found), Shard)
            content = {"sketch": sketch(shard.rows), "sequences": shard.sequences}
        self._tap.write("stored", name=name, checksum=xxhash.xxh3_64_intdigest(found), **content)

    async def delete(self, name):
        self._tap.write("deleted", name=name)
        await self._inner.delete(name)

    def _is_full(self):
        return f"full-{self._tap.me.machine}" in self._tap.switches


class RecordedLedger(Wrapper):
    """Records each revision of a job that the node reads or writes. A lost swap leaves no trace."""

    def __init__(self, inner, tap):
        super().__init__(inner, tap)
        self._newest, self._dataset_versions = {}, set()

    async def read(self, key):
        await self._pass_cut()
        return self._seen(key, await self._inner.read(key))

    async def peek(self, key):
        await self._pass_cut()
        return await self._inner.peek(key)

    async def scan(self, prefix):
        await self._pass_cut()
        return {key: self._seen(key, entry) for key, entry in (await self._inner.scan(prefix)).items()}

    async def revisions(self, prefix):
        await self._pass_cut()
        return await self._inner.revisions(prefix)

    async def swap(self, key, revision, value):
        written = await self.commit({key: revision}, {key: value})
        return written and written[key]

    async def commit(self, expected, values):
        await self._pass_cut()
        stored = {key: Entry(value, 0) for key, value in values.items() if value is not None}
        commits = any(
            (registry.decode(entry, JobRecord).version or 0) > self._newest[key][1]
            for key, entry in stored.items()
            if key in self._newest
        )
        if commits:
            await self._tap.pass_point("commit")
        if written := await self._inner.commit(expected, values):
            if commits:
                await self._tap.pass_point("committed")
            for key, entry in stored.items():
                if key.startswith("inputs/"):
                    self._tap.write("listed", job=key.split("/")[1])
                self._seen(key, entry)
        return written

    async def _pass_cut(self):
        if f"no-ledger-{self._tap.me.machine}" in self._tap.switches:
            await asyncio.sleep(2.0)
            raise LedgerUnavailable("the ledger does not answer")

    def _seen(self, key, entry):
        jobs = [registry.decode(entry, JobRecord)] if entry and key.startswith("jobs/") else []
        if entry and key.startswith("deleted/"):
            jobs = [
                replace(JobRecord.of_deleted(job), epoch=LAST) for job in registry.decode(entry, str).split()
            ]
        for job in jobs:
            if revision_of(job) != self._newest.get(f"jobs/{job.id}", (0,))[0]:
                self._newest[f"jobs/{job.id}"] = (revision_of(job), job.version or 0)
                self._tap.write("ledger", revision=revision_of(job), **summary_of(job))
        if entry and key.startswith("datasets/"):
            dataset = registry.decode(entry, DatasetRecord)
            if (key, dataset.version) not in self._dataset_versions:
                self._dataset_versions.add((key, dataset.version))
                files = {file.name: file.stored.checksum for file in dataset.current_files()}
                receipts = {
                    "id": dataset.id,
                    "erased_in": dataset.erased_in,
                    "deleted_in": dataset.deleted_in,
                }
                self._tap.write(
                    "dataset", name=dataset.name, version=dataset.version, files=files, **receipts
                )
        return entry


def revision_of(job):
    """By the record's own count, since a client of the leader does not learn the ledger's."""
    return LAST if job.deleted else job.serial + 1


def summary_of(job):
    def files(folder):
        return {folder.name(index): stored.checksum for index, stored in enumerate(folder.files)}

    latest = None
    for manifest in job.manifests[-1:]:
        fields = ("version", "epoch", "step", "sequences", "repeats", "objective")
        fields += ("rank", "outcome")
        latest = {field: getattr(manifest, field) for field in fields}
        latest["predictive_interval"] = manifest.predictive_interval
        latest["fit"] = job.history[-1].fit
        latest |= {"loss": manifest.score.loss, "files": files(manifest.shards)}
    labels = files(job.layout.dictionaries) if job.layout else {}
    return retention_of(job) | {
        "job": job.id,
        "epoch": job.epoch,
        "reason": job.reason,
        "coordinator": job.coordinator,
        "workers": len(job.workers),
        "latest": latest,
        "outdone": any("came to rest below" in event.text for event in job.events),
        "labels": labels,
        "searches": {
            rank: {
                "generations": found.standings.generations,
                "done": found.standings.done,
                "models": {name: each for model in found.models for name, each in files(model).items()},
            }
            for rank, found in job.searches.items()
        },
    }


def retention_of(job):
    return {
        "run": job.run,
        "state": job.state,
        "is_deleted": job.deleted,
        "kept": [manifest.version for manifest in job.manifests],
        "holds": {key: hold.version for key, hold in job.holds.items()},
    }


def _noting_reports(tap, exchange):
    """At the worker, since only their sums travel."""

    async def noted(link, proposals, report, **options):
        if link.work.problem.warm:
            await asyncio.sleep(float(os.environ.get("FAULTS_WARM_PACE_S", 0)))
        name = {"block": link.work.block, "sequence": link.sequence + 1}
        tap.write("announced", **_epoch(link.work.epoch), **name, report=report)
        return await exchange(link, proposals, report, **options)

    return noted


class RecordedNode(Node):
    """The owner's side of an exchange. A node's calls to itself pass through here too."""

    def __init__(self, host, *arguments):
        if zones := int(os.environ.get("FAULTS_ZONES", 0)):
            host = dataclasses.replace(host, me=replace(host.me, zone=zone_of(host.me.machine, zones)))
        self._tap = tap = Tap(host.me)
        tree.WIDEST = int(os.environ.get("FAULTS_WIDEST", tree.WIDEST))
        placement.NODES_A_SPARE = int(os.environ.get("FAULTS_NODES_A_SPARE", placement.NODES_A_SPARE))
        if not os.environ.get("FAULTS_FEW_NODES"):
            spread_node.spread_jobs()
        if entries := int(os.environ.get("FAULTS_SAMPLE", 0)):
            samples.TRAINING = samples.SIGNED_TRAINING = (1, entries, entries)
        if os.environ.get("FAULTS_THINNED"):
            touched_rows.LEAST_FLOATS, touched_rows.is_sparse = 0, lambda *_: True
        if rows := int(os.environ.get("FAULTS_ROWS_A_NODE", 0)):
            allocation.ROWS_A_NODE, range_assignment.LEAST_ENTRIES = rows, rows // 2
            # A held job would never get to its assignment.
            range_assignment.is_put_off = range_assignment.stays_whole = lambda *_: False
        self._pace_s = float(os.environ.get("FAULTS_PACE_S", 0))
        self._slow_export_s = float(os.environ.get("FAULTS_SLOW_EXPORT_S", 0))
        self._random = random.Random(host.me.id)
        self._unread = set()
        self._opened = set()
        self._saved_with_momentum = set()
        self._versions = {}
        self._shardings, self._ranges = {}, {}
        self._plans = defaultdict(Plan)
        """By job, the latest that this node has handed out as a coordinator."""
        host = dataclasses.replace(
            host,
            me=replace(host.me, host=host.me.machine) if os.environ.get("FAULTS_OWN_HOSTS") else host.me,
            network=RecordedNetwork(host.network, tap),
            disk=RecordedDisk(host.disk, tap),
            ledger=RecordedLedger(host.ledger, tap),
        )
        Link.exchange = _noting_reports(tap, Link.exchange)
        Versions.wants_pin = self._saving_on_cue(Versions.wants_pin)
        Versions.run = self._noting_versions(Versions.run)
        super().__init__(host, *arguments)

    def _noting_versions(self, run):
        async def noted(versions):
            self._versions[versions._view.epoch] = versions
            try:
                await run(versions)
            finally:
                del self._versions[versions._view.epoch]

        return noted

    def _is_first_save_due(self, versions):
        if not versions or "no-saves" in self._tap.switches or "brake" not in self._tap.switches:
            return False
        return not (versions._pin or versions._view.writer.record.latest) and math.isfinite(versions._gap_s)

    def _saving_on_cue(self, wants_pin):
        def wanted(versions):
            if "no-saves" in self._tap.switches:
                return False
            if self._is_first_save_due(versions):
                return True  # A fit may be too short to save any version but its last.
            if "momentum" not in self._tap.switches:
                return wants_pin(versions)
            epoch = versions._view.epoch
            if is_due := bool(self._plans[epoch.job].momentum and versions._steps._controller.plan.momentum):
                self._saved_with_momentum.add(epoch)
            return is_due

        return wanted

    async def handle(self, request):
        if not isinstance(request, m.Stage) or self._is_shared(request):
            await self._tap.pass_point(type(request).__name__, OTHER_PARTS_S)
        if isinstance(request, m.Ready):
            await self._hold_back(request)
        if isinstance(request, Render):
            await self._delay_some(request)
        while isinstance(request, m.Serve) and request.assigned and request.epoch not in self._ranges:
            await asyncio.sleep(0.01)  # The two are sent at once.
        self._record_request(request)
        if isinstance(request, Rewrite):
            await self._wait_while("rewrite")
        if isinstance(request, RunTrial):
            await self._wait_while(f"generation-{request.generation}")
        if isinstance(request, m.Work):  # No reply to `Ready` has told of this plan.
            self._plans[request.epoch.job] = request.plan or Plan()
            if request.plan and request.plan.final:
                await self._wait_while("brake")
        if isinstance(request, m.Serve):
            await self._wait_while(f"rank-{request.problem.settings.rank}")
        if isinstance(request, m.Read) and request.subsets and (request.epoch, request.shard) in self._unread:
            await self.handle(replace(request, subsets={}))  # The replay starts from every row.
        try:
            reply = await super().handle(request)
        except ElasticError:
            raise
        except Exception:
            self._tap.write("crash", request=type(request).__name__, trace=traceback.format_exc())
            raise
        if isinstance(request, m.Read):
            self._record_read(request, reply)
        if isinstance(request, m.Ready):
            self._plans[request.epoch.job] = reply.plan or Plan()
            self._tap.write("sealed", **_epoch(request.epoch), step=reply.step, plan=reply.plan)
        return reply

    def _is_shared(self, request):
        sharding = self._shardings.get(request.epoch)
        return sharding is not None and not sharding.is_private(request.shard)

    async def _hold_back(self, request):
        await asyncio.sleep(self._pace_s * self._random.uniform(0.75, 1.25))
        if 0 in request.exchanges and (late_s := os.environ.get("FAULTS_LATE_S")):
            await asyncio.sleep(float(late_s))
        plan = self._plans[request.epoch.job]
        if request.epoch in self._saved_with_momentum:
            await self._wait_while("momentum")
        if plan.final:
            await self._wait_while("final-refit")
        is_far = max(request.exchanges.values()) > BRAKE_AFTER
        # A failure may have ended the first save, and another needs a step.
        if plan.final or (is_far and not self._is_first_save_due(self._versions.get(request.epoch))):
            await self._wait_while("brake")

    async def _wait_while(self, switch):
        if switch in self._tap.switches:
            self._tap.write("held", by=switch)
        while switch in self._tap.switches:
            await asyncio.sleep(0.05)

    async def _delay_some(self, render):
        name, began, switch = render.rows.name, self._tap.now(), f"withhold-{self._tap.me.id}"
        if switch in self._tap.switches:
            self._tap.write("render withheld", name=name)
            while switch in self._tap.switches:
                await asyncio.sleep(0.05)
        elif self._slow_export_s and name.endswith("/0") and self._random.random() < SLOW_EXPORTS:
            await asyncio.sleep(self._slow_export_s)
        else:
            return
        self._tap.write("slow render", name=name, began=began)

    def _record_request(self, request):
        write = self._tap.write
        match request:
            case m.Serve(epoch=epoch, sharding=sharding):
                self._shardings[epoch] = sharding
                cut = self._cut(request)
                self._unread |= {(epoch, shard) for shard in (*request.shards, *cut)}
                shared = [shard for shard in request.shards if not sharding.is_private(shard)]
                first_rows = request.warm_start and request.warm_start.name
                fields = {"problem": request.problem, "rank": request.problem.settings.rank}
                fields["sequences"] = {
                    block: sequence
                    for shard, order in request.shards.items()
                    for block, sequence in zip(sharding.blocks_of(shard), order.sequences, strict=True)
                }
                write("serve", **_epoch(epoch), **fields, shared=shared, first_rows=first_rows, cut=cut)
            case JoinRanges(epoch=epoch, ranges=ranges):
                self._ranges[epoch] = ranges
            case m.Work(epoch=epoch, block=block, sequence=sequence):
                write(
                    "work",
                    **_epoch(epoch),
                    block=block,
                    sequence=sequence,
                    shards=list(request.owners),
                    step=request.step,
                    plan=request.plan,
                    goes_on=request.goes_on,
                    is_late=request.is_late,
                    refit=[(run.start, run.stop) for run in request.refit],
                )
            case m.Refitted(epoch=epoch, shard=shard, rows=rows):
                write("refitted", **_epoch(epoch), shard=shard, rows=rows)
            case Open(epoch=epoch):
                self._opened.add(epoch)
                write("opened", **_epoch(epoch))
            case RunTrial(epoch=epoch, generation=generation):
                write("trial", **_epoch(epoch), rank=request.rank, generation=generation)
            case KeepTrial(epoch=epoch, in_memory=True):
                write("unsaved", **_epoch(epoch), name=request.file)
            case m.Collect(epoch=epoch, exchanges=exchanges):
                write("collected", **_epoch(epoch), exchanges=exchanges)
            case m.Stage(epoch=epoch) if epoch in self._opened:  # A restarted node refuses a retry.
                write("staged", **_exchange(request), part=request.part)
            case m.Apply(epoch=epoch, step=step, rule=rule, exchanges=exchanges):
                write(
                    "step",
                    **_epoch(epoch),
                    step=step,
                    rule=rule,
                    exchanges=exchanges,
                    admitted=request.admitted,
                )

    def _cut(self, serve):
        """The stored blocks' private shards are numbered from the same place as the epoch's."""
        if not serve.assigned:
            return {}
        (first,) = serve.sharding.layer_shards(0, serve.problem.slice_mode)
        ranges = self._ranges[serve.epoch]
        return {serve.assigned.shard: [(first + each.block, each.start, each.stop) for each in ranges]}

    def _record_read(self, request, rows):
        # No step can change a shard before some block has read it.
        if (request.epoch, request.shard) in self._unread:
            self._unread.remove((request.epoch, request.shard))
            self._tap.write("start", **_exchange(request), rows=rows)
        self._tap.write("read", **_exchange(request), sketch=sketch(rows), subsets=request.subsets)


def _epoch(epoch):
    return {"job": epoch.job, "epoch": epoch.number}


def _exchange(request):
    return _epoch(request.epoch) | {name: getattr(request, name) for name in ("shard", "block", "sequence")}


if __name__ == "__main__":
    upkeep.SCRUB_EVERY_S = float(os.environ.get("FAULTS_SCRUB_S", upkeep.SCRUB_EVERY_S))
    parent.main(RecordedNode)
