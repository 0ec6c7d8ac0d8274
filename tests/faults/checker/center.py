"""P2, on the center's numbers: every epoch is replayed from its first rows, each exchange once and whole.

A step is taken to be all that any owner was told of it. So an owner that skips, repeats or never hears of a
part serves or saves rows that differ from the replay's.
"""

from collections import defaultdict

import msgspec

from elastic_cp.model.center import merge
from elastic_cp.model.exchange import Proposal, Rule
from elastic_cp.model.problem import Problem
from tests.faults.record import has_sketch, sketch

KINDS = ("serve", "work", "start", "sent", "staged", "step", "read", "collected")


def check(record, ledger, findings):
    """Returns the replayed rows of each saved version: by (job, version), then by shard, then by mode."""
    epochs = defaultdict(lambda: defaultdict(list))
    for kind in KINDS:
        for event in record[kind]:
            epochs[event["job"], event["epoch"]][kind].append(event)
    manifests, repeats = defaultdict(dict), defaultdict(list)
    for (job, _), commit in ledger.commits.items():
        manifest = commit["latest"]
        if manifest["repeats"] is None:
            manifests[job, manifest["epoch"]][manifest["step"]] = manifest
        else:
            repeats[job, manifest["epoch"]].append(manifest)
    stored = {(event["name"], event["checksum"]): event for event in record["stored"]}

    centers = {}
    for (job, epoch), events in sorted(epochs.items()):
        if not events["start"]:
            continue
        replay = Replay(f"job {job}, epoch {epoch}", events, findings)
        if resumed := ledger.opening(job, epoch)["latest"]:
            replay.check_start(resumed, centers.get((job, resumed["version"])))
        for step in replay.steps():
            if manifest := manifests[job, epoch].pop(step, None):
                replay.check_saved(manifest, stored)
                centers[job, manifest["version"]] = dict(replay.rows)
        replay.check_nothing_left()
        for manifest in repeats[job, epoch]:
            earlier = ledger.commits[job, manifest["repeats"]]["latest"]
            same = all(manifest[field] == earlier[field] for field in ("files", "sequences", "loss"))
            findings.require(same, "P2 a version is the center as of one step", f"job {job}: {manifest}")
            centers[job, manifest["version"]] = centers.get((job, earlier["version"]))
    for (job, _), left in manifests.items():
        for manifest in left.values():
            findings.require(False, "P2 a version is the center as of one step", f"job {job}: {manifest}")
    return centers


class Replay:
    def __init__(self, name, events, findings):
        self.rows = {event["shard"]: event["rows"] for event in events["start"]}
        self._name, self._events, self._findings = name, events, findings
        self._problem = msgspec.convert(events["serve"][0]["problem"], Problem)
        self._shards_of = {event["block"]: event["shards"] for event in events["work"]}
        self._sequences = {event["block"]: event["sequence"] for event in events["work"]}
        self._parts = {}
        self._reads = defaultdict(list)
        for event in events["read"]:
            self._reads[event["block"], event["sequence"]].append(event)
        if len({event["node"] for event in events["serve"] if event["shared"]}) > 1:
            findings.seen["epochs with several owners of shared rows"] += 1
        findings.seen["sums of several exchanges"] += sum(
            len(e["exchanges"]) > 1 for e in events["collected"]
        )

    def check_start(self, manifest, center):
        rule = "P1 recovery resumes from the latest saved version"
        for shard, rows in self.rows.items():
            same = center is not None and has_sketch(center[shard], sketch(rows))
            self._require(same, rule, f"shard {shard} is not as in version {manifest['version']}")
        for block, sequence in self._sequences.items():
            self._require(sequence == manifest["sequences"][block], rule, f"block {block} is at {sequence}")

    def steps(self):
        """Applies the steps in order, and yields the number of each."""
        self._collect_parts()
        for block, sequence in self._sequences.items():
            self._check_reads(block, sequence)
        rules, exchanges = {}, defaultdict(set)
        for event in self._events["step"]:
            rule = rules.setdefault(event["step"], event["rule"])
            self._require(
                _same(rule, event["rule"]), "P2 every owner gets the same weights", f"step {event['step']}"
            )
            exchanges[event["step"]].update(map(tuple, event["exchanges"]))
        for step in sorted(rules):
            self._apply(Rule(**rules[step]), sorted(exchanges[step]))
            yield step

    def check_saved(self, manifest, stored):
        rule, version = "P2 a version is the center as of one step", f"version {manifest['version']}"
        self._require(dict(enumerate(manifest["sequences"])) == self._sequences, rule, f"{version} miscounts")
        for shard, file in enumerate(manifest["files"].items()):
            found, rows = stored.get(file), self.rows.get(shard)
            same = found and rows is not None and has_sketch(rows, found["sketch"])
            same = same and found["sequences"].items() <= self._sequences.items()
            self._require(same, rule, f"{version}, shard {shard}")

    def check_nothing_left(self):
        for block, sequence in self._reads:
            self._require(False, "P2 rows are read as of a step", f"no step has {(block, sequence)}")
        staged = defaultdict(set)
        for block, sequence, shard in self._parts:
            staged[block, sequence].add(shard)
        for (block, sequence), shards in staged.items():
            if shards != set(self._shards_of[block]):
                self._findings.seen["exchanges dropped when partly staged"] += 1
            elif sequence > self._sequences[block]:
                self._findings.seen["exchanges dropped when wholly staged"] += 1

    def _collect_parts(self):
        for event in self._events["staged"]:
            first = self._parts.setdefault(_part_name(event), event["part"])
            if first is not event["part"]:
                self._require(_same(first, event["part"]), "P2 a retry repeats its part", _part_name(event))
        for event in self._events["sent"]:
            if (part := self._parts.get(_part_name(event))) is not None:
                rows = {mode: proposal["rows"] for mode, proposal in part.items()}
                self._require(
                    has_sketch(rows, event["sketch"]), "P2 a part arrives as it was sent", _part_name(event)
                )

    def _apply(self, rule, exchanges):
        parts = defaultdict(list)
        for block, sequence in exchanges:
            once = sequence > self._sequences[block]
            self._require(once, "P2 no exchange is in two steps", (block, sequence))
            self._sequences[block] = sequence
            for shard in self._shards_of[block]:
                parts[shard].append(self._parts.get((block, sequence, shard)))
        for shard, found in parts.items():
            if None in found or self.rows.get(shard) is None:
                # The epoch ended before the part came. Nothing more may be seen of this shard.
                self.rows[shard] = None
                continue
            self.rows[shard] = {
                mode: merge(self._problem, rule, mode, rows, proposals) if proposals else rows
                for mode, rows in self.rows[shard].items()
                for proposals in [[Proposal(**part[mode]) for part in found if mode in part]]
            }
        for block, sequence in exchanges:
            self._check_reads(block, sequence)

    def _check_reads(self, block, sequence):
        for event in self._reads.pop((block, sequence), ()):
            rows = self.rows.get(event["shard"])
            self._require(
                rows is not None and has_sketch(rows, event["sketch"]),
                "P2 rows that are read hold each exchange once",
                f"shard {event['shard']} after exchange {sequence} of block {block}, at {event['node']}",
            )

    def _require(self, holds, rule, detail):
        self._findings.require(holds, rule, f"{self._name}: {detail}")


def _part_name(event):
    return event["block"], event["sequence"], event["shard"]


def _same(first, second):
    def encoded(value):
        return msgspec.msgpack.encode(value, enc_hook=lambda array: array.tobytes())

    return encoded(first) == encoded(second)
