"""P2, on the center's numbers: every epoch is replayed from its first rows, each exchange once and whole.

A step is taken to be all that any owner was told of it. So an owner that skips, repeats or never hears of a
part serves or saves rows that differ from the replay's.

An epoch's first rows are those of the latest version, or those of a later step of an earlier epoch's replay.
Only private rows may differ from that step's, and those must be refitted before anything is made of them.

A part that names a subset changes only those rows. A read of one gets them, and then the sum of the others.
"""

import math
from collections import defaultdict

import msgspec
import numpy as np

from elastic_cp.model.exchange import Proposal, Rule
from elastic_cp.model.losses import loss_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.training.center import combine, merge
from tests.faults.checker import cuts
from tests.faults.record import has_sketch, sketch

KINDS = ("serve", "work", "start", "sent", "staged", "step", "read", "collected", "refitted")
REFITTED = "P2 lost private rows are refitted"
ONCE = "P2 the center holds each block's counts once"
KEPT = "P2 an assigned slice keeps its row, or is refitted"


def check(record, ledger, findings):
    """Returns the replayed rows of each saved version: by (job, version), then by shard, then by mode."""
    epochs = defaultdict(lambda: defaultdict(list))
    for kind in KINDS:
        for event in record[kind]:
            epochs[event["job"], event["epoch"]][kind].append(event)
    manifests, origins = defaultdict(dict), {}  # A version's origin is the first with its rows.
    for (job, version), commit in ledger.commits.items():
        manifest = commit["latest"]
        if manifest["repeats"] is None:
            manifests[job, manifest["epoch"]][manifest["step"]] = manifest
        else:
            earlier = ledger.commits[job, manifest["repeats"]]["latest"]
            same = all(manifest[field] == earlier[field] for field in ("files", "sequences", "loss"))
            findings.require(same, "P2 a version is the center as of one step", f"job {job}: {manifest}")
        origins[job, version] = origins.get((job, manifest["repeats"]), (job, version))
    stored = {(event["name"], event["checksum"]): event for event in record["stored"]}

    centers, replays = {}, defaultdict(dict)
    for (job, epoch), events in sorted(epochs.items()):
        if not events["start"]:
            continue
        replay = Replay(f"job {job}, epoch {epoch}", events, findings)
        opening = ledger.opening(job, epoch)
        latest, rank = opening["latest"], events["serve"][0]["rank"]
        fit = (job, opening["run"], rank)
        if latest and latest["outcome"] and latest["rank"] < rank:
            latest = None
        if replay.first_step > (latest["step"] if latest else 0):
            since = latest["epoch"] if latest else 0
            replay.check_resumed([each for number, each in replays[fit].items() if number >= since])
        elif latest:
            replay.check_start(latest, centers.get(origins[job, latest["version"]]))
        replay.take_guesses(replays[fit].values())
        replays[fit][epoch] = replay
        for step in replay.steps():
            if manifest := manifests[job, epoch].pop(step, None):
                replay.check_saved(manifest, stored)
                centers[job, manifest["version"]] = replay.as_stored(replay.rows)
        replay.check_nothing_left()
    for (job, _), left in manifests.items():
        for manifest in left.values():
            findings.require(False, "P2 a version is the center as of one step", f"job {job}: {manifest}")
    return {version: centers.get(origin) for version, origin in origins.items()}


def goes_on(events):
    """Whether the epoch's workers go on from an earlier one's. Its late blocks are then let in by steps."""
    return any(event["goes_on"] or event["is_late"] for event in events["work"])


def first_step(events):
    if steps := [event["step"] for event in events["work"] if not event["is_late"]]:
        return max(steps)
    return min((event["step"] - 1 for event in events["step"]), default=0)


class Replay:
    def __init__(self, name, events, findings):
        self._owners = {event["shard"]: event["node"] for event in events["start"]}
        self.rows = {event["shard"]: event["rows"] for event in events["start"]}
        self._name, self._events, self._findings = name, events, findings
        self._problem = msgspec.convert(events["serve"][0]["problem"], Problem)
        self.blocks = math.prod(self._problem.grid)
        self._cut = {shard: runs for event in events["serve"] for shard, runs in event["cut"].items()}
        self._shards_of = {event["block"]: event["shards"] for event in events["work"]}
        self._sequences = {event["block"]: event["sequence"] for event in events["work"]}
        self.first_step = first_step(events)
        self.goes_on = goes_on(events)
        if self.goes_on:  # A late block may never get its worker.
            self._sequences = {b: own for event in events["serve"] for b, own in event["sequences"].items()}
        self.history = {}
        """By step: the rows and the sequence numbers."""
        self._unfitted = set()
        late = self._sequences.keys() - {event["block"] for event in events["work"] if event["goes_on"]}
        self._guessed = late if self.goes_on and len(late) > 1 else set()
        """The blocks that may share their counts with another lost one, until their next exchange."""
        self._guessed_at, self._ratio = {}, 1.0
        self._last_read = {}
        """The rows of private shards that steps have rescaled since. An epoch resumes from those."""
        self._shared = {shard for event in events["serve"] for shard in event["shared"]}
        self._parts, self._staged_at = {}, {}
        self._standing = defaultdict(dict)
        self._reads = defaultdict(list)
        for event in events["read"]:
            self._reads[event["block"], event["sequence"]].append(event)
        if len({event["node"] for event in events["serve"] if event["shared"]}) > 1:
            findings.seen["epochs with several owners of shared rows"] += 1
        findings.seen["sums of several exchanges"] += sum(
            len(e["exchanges"]) > 1 for e in events["collected"]
        )

    def as_stored(self, rows):
        return cuts.as_stored(rows, self._cut, self._problem.slice_mode)

    def _as_assigned(self, stored):
        return cuts.as_assigned(stored, self._cut, self._problem.slice_mode, self._problem.settings.rank)

    def check_start(self, manifest, center):
        center, saved = center and self._as_assigned(center), dict(enumerate(manifest["sequences"]))
        saved = cuts.renumbered(saved, len(saved), self.blocks)
        rule = "P1 recovery resumes from the latest saved version or a later step"
        for shard, rows in self.rows.items():
            same = center is not None and has_sketch(center[shard], sketch(rows))
            self._require(same, rule, f"shard {shard} is not as in version {manifest['version']}")
        for block, sequence in self._sequences.items():
            self._require(sequence == saved[block], rule, f"block {block} is at {sequence}")

    def check_resumed(self, earlier):
        """`earlier` are the replays since the latest version's."""
        shared = self._shared

        def differing(rows):
            return {
                s
                for s, own in self.rows.items()
                if rows.get(s) is None or not has_sketch(rows[s], sketch(own))
            }

        def state(other):
            rows, sequences = other.history[self.first_step]
            return self._as_assigned(other.as_stored(rows)), cuts.renumbered(
                sequences, other.blocks, self.blocks
            )

        states = [state(each) for each in earlier if self.first_step in each.history]
        self._check_kept([rows for rows, _ in states])
        alike = [
            differing(rows) for rows, sequences in states if self._sequences.items() <= sequences.items()
        ]
        found = [shards for shards in alike if not shards & shared]
        rule = "P1 recovery resumes from the latest saved version or a later step"
        self._require(found, rule, f"no earlier epoch had these shared rows at step {self.first_step}")
        self._findings.seen["epochs resumed from memory"] += 1
        # An epoch that ended before all its workers began may still have refitted some private rows.
        begun = [differing(rows) for rows, sequences in states if sequences.items() < self._sequences.items()]
        found += [shards for shards in begun if found and not shards & shared]
        self._unfitted = min(found, key=len, default=set())
        for other in earlier:  # Rows that an epoch has left unfitted are still so in the next.
            if self.first_step in other.history and not (self._cut or other._cut):
                self._unfitted |= (other._unfitted & self.rows.keys()) - differing(state(other)[0])
        if self.goes_on:  # Nobody has read the rows of a block that was never let in.
            self.rows = next((rows for rows, own in states[::-1] if own == self._sequences), {}) | self.rows

    def take_guesses(self, earlier):
        for other in earlier if self.goes_on else ():
            self._guessed |= other._guessed_at.get(self.first_step, set())

    def _check_kept(self, earlier):
        mode = self._problem.slice_mode
        for work in self._events["work"]:
            refitted = [row for start, stop in work["refit"] for row in range(start, stop)]
            for shard in self._cut.keys() & self.rows.keys() & set(work["shards"]):
                own, *others = (
                    {mode: np.delete(rows[shard][mode], refitted, 0)} for rows in (self.rows, *earlier)
                )
                self._require(any(has_sketch(rows, sketch(own)) for rows in others), KEPT, f"shard {shard}")

    def steps(self):
        """Applies the steps in order, and yields the number of each."""
        self._collect_parts()
        admitted = {block: event["step"] for event in self._events["step"] for block in event["admitted"]}
        for block, sequence in self._sequences.items():
            if block in admitted:  # It inherits from the first rows, and starts from later ones.
                self._reads[block, sequence] = [
                    e for e in self._reads[block, sequence] if not self._has_read(e)
                ]
            else:
                self._check_reads(block, sequence)
        for event in self._events["refitted"]:
            self.rows[event["shard"]] = event["rows"]
            self._unfitted.discard(event["shard"])
            self._findings.seen["blocks whose private rows were refitted"] += 1
        self.history[self.first_step] = (dict(self.rows), dict(self._sequences))
        rules, exchanges = {}, defaultdict(set)
        for event in self._events["step"]:
            rule = rules.setdefault(event["step"], event["rule"])
            self._require(
                _same(rule, event["rule"]), "P2 every owner gets the same weights", f"step {event['step']}"
            )
            exchanges[event["step"]].update(map(tuple, event["exchanges"]))
        self._guessed_at[self.first_step] = guessed = self._guessed
        for step in sorted(rules):
            self._apply(Rule(**rules[step]), sorted(exchanges[step]))
            for block in (block for block, its_step in admitted.items() if its_step == step):
                self._check_reads(block, self._sequences[block])
                self._findings.seen["blocks that joined late"] += 1
            counted = {each[0] for each in exchanges[step] if each[0] in guessed and self._proposes(*each)}
            self._guessed_at[step] = guessed = guessed - counted
            self._check_mass(Rule(**rules[step]), step, has_guess=bool(guessed), replaces_one=bool(counted))
            self.history[step] = (self.rows | self._last_read, dict(self._sequences))
            yield step

    def check_saved(self, manifest, stored):
        rule, version = "P2 a version is the center as of one step", f"version {manifest['version']}"
        self._require(dict(enumerate(manifest["sequences"])) == self._sequences, rule, f"{version} miscounts")
        self._require(abs(self._ratio - 1) < 1e-3, ONCE, f"{version} has {self._ratio} of them")
        center = self.as_stored(self.rows)
        for shard, file in enumerate(manifest["files"].items()):
            found, rows = stored.get(file), center.get(shard)
            same = found and rows is not None and has_sketch(rows, found["sketch"])
            same = same and found["sequences"].items() <= self._sequences.items()
            self._require(same, rule, f"{version}, shard {shard}")
        self._require(not self._unfitted, REFITTED, f"{version} has shards {self._unfitted} as they came")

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
            self._staged_at[_part_name(event)] = event["node"]
            first = self._parts.setdefault(_part_name(event), event["part"])
            if first is not event["part"]:
                self._require(_same(first, event["part"]), "P2 a retry repeats its part", _part_name(event))
        for event in self._events["sent"]:
            if (part := self._parts.get(_part_name(event))) is not None:
                rows = {mode: proposal["rows"] for mode, proposal in part.items()}
                subsets = {mode: each["subset"] for mode, each in part.items() if each["subset"]}
                self._findings.seen["parts with only some rows"] += bool(subsets)
                self._require(
                    has_sketch(rows, event["sketch"]) and subsets == event["subsets"],
                    "P2 a part arrives as it was sent",
                    _part_name(event),
                )

    def _apply(self, rule, exchanges):
        parts = defaultdict(list)
        for block, sequence in exchanges:
            once = sequence > self._sequences[block]
            self._require(once, "P2 no exchange is in two steps", (block, sequence))
            self._sequences[block] = sequence
            for shard in self._shards_of[block]:
                parts[shard].append((block, sequence, shard))
        for shard in self.rows.keys() - parts.keys() if rule.mass is not None else ():
            if rows := self.rows[shard]:
                self.rows[shard] = {mode: self._rescaled(rule, mode, own) for mode, own in rows.items()}
                if shard not in self._shared:
                    self._last_read.setdefault(shard, rows)
        for shard, names in parts.items():
            self._last_read.pop(shard, None)
            latest = {name[0]: name for name in names}
            self._standing[shard] = self._standing[shard] | latest if rule.standing else {}
            names = list((self._standing[shard] or latest).values())
            self._findings.seen["late proposals that stood"] += len(names) - len(latest)
            if shard in self._unfitted:
                self._require(False, REFITTED, f"shard {shard}")
            if not self._parts.keys() >= set(names) or self.rows.get(shard) is None:
                # The epoch ended before the part came. Nothing more may be seen of this shard.
                self.rows[shard] = None
                continue
            self.rows[shard] = {
                mode: merge(self._problem, rule, mode, rows, self._proposals(shard, mode, names))
                for mode, rows in self.rows[shard].items()
            }
        for block, sequence in exchanges:
            self._check_reads(block, sequence)

    def _rescaled(self, rule, mode, rows):
        """A shard that a step does not touch keeps its counts."""
        is_counts = mode == self._problem.slice_mode or mode in self._problem.fixed
        return rows if is_counts else rows * (rule.mass[0] / rule.mass[1]).astype(np.float32)

    def _proposes(self, block, sequence):
        return any(self._parts.get((block, sequence, shard)) for shard in self._shards_of[block])

    def _proposals(self, shard, mode, names):
        """By where they were staged, the owner first. In another order, 256 can round 1.5e-6 apart."""
        by_node = defaultdict(list)
        for name in names:
            if mode in self._parts[name]:
                by_node[self._staged_at[name]].append(_at_every_row(**self._parts[name][mode]))
        own = by_node.pop(self._owners[shard], [])
        if loss_of(self._problem).by_counts:
            return own + [Proposal(sum(each.rows for each in relayed)) for relayed in by_node.values()]
        return own + [
            each for relayed in by_node.values() for each in combine(self._problem, Rule(), relayed)
        ]

    def _check_reads(self, block, sequence):
        for event in self._reads.pop((block, sequence), ()):
            self._require(
                self._has_read(event),
                "P2 rows that are read hold each exchange once",
                f"shard {event['shard']} after exchange {sequence} of block {block}, at {event['node']}",
            )

    def _has_read(self, event):
        rows = self.rows.get(event["shard"])
        if rows is None:
            return False
        for mode, subset in event["subsets"].items():
            flags = _flags(subset)
            rest = rows[mode][~flags].sum(axis=0, dtype=np.float64)
            rows = rows | {mode: np.vstack([rows[mode][flags], rest])}
        return has_sketch(rows, event["sketch"])

    def _check_mass(self, rule, step, *, has_guess, replaces_one):
        """A block whose counts were added again, or taken out, would change the center's total.

        Blocks that were lost together share their counts by a guess. Only a step that replaces such a share
        may change the total. It is right again after the last of those, and in every saved version.
        """
        problem = self._problem
        is_plain = problem.has_private_slices and not (problem.is_masked or problem.settings.ridge)
        if rule.mass is not None and is_plain and problem.settings.method == "elastic":
            before, self._ratio = np.sum(rule.mass, axis=1) / problem.totals.total
            is_between = has_guess and not rule.anew
            is_right = abs(self._ratio - 1) < (0.5 / len(self._sequences) if is_between else 1e-3)
            if is_between and not replaces_one:
                is_right &= abs(self._ratio - before) < 1e-3
            self._require(is_right, ONCE, f"step {step} has {self._ratio} of them")

    def _require(self, holds, rule, detail):
        self._findings.require(holds, rule, f"{self._name}: {detail}")


def _flags(subset):
    size, bits = subset
    return np.unpackbits(np.frombuffer(bits, np.uint8), bitorder="little")[:size] == 1


def _at_every_row(rows, share, subset):
    if subset is None:
        return Proposal(rows, share)
    whole = np.zeros((subset[0], rows.shape[1]), rows.dtype)
    whole[_flags(subset)] = rows
    return Proposal(whole, share)


def _part_name(event):
    return event["block"], event["sequence"], event["shard"]


def _same(first, second):
    def encoded(value):
        return msgspec.msgpack.encode(value, enc_hook=lambda array: array.tobytes())

    return encoded(first) == encoded(second)
