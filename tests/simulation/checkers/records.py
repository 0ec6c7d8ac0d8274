"""P1 to P5, judged at every write of a job's record, every deletion of a file, and every export."""

import itertools
import math
import re
from collections import Counter, defaultdict

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xxhash

from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.epochs import allocation
from elastic_cp.protocol.train.owner import Shard
from elastic_cp.protocol.train.predictive_scores import GRACE_S
from elastic_cp.tensor.labelling.dictionary import Dictionary
from elastic_cp.tensor.sums.tables import Sums, total
from tests.simulation import counting, inputs
from tests.simulation.checkers.center import ORIGIN
from tests.simulation.checkers.numbers import kept_numbers

FINISHED = ("converged", "stopped")
ENDED = (*FINISHED, "failed", "cancelled")


def folder_files(folder):
    return {f"{folder.path}/{index}": stored for index, stored in enumerate(folder.files) if stored.size}


def kept_files(record):
    """By name, every file that the record promises to keep."""
    folders = [manifest.shards for manifest in record.manifests]
    for rank, found in record.searches.items():
        if rank not in {manifest.rank for manifest in record.manifests}:
            folders += found.models
    if record.layout:
        folders += filter(None, (record.layout.dictionaries, record.layout.blocks))
    if record.earlier_run:
        folders += record.earlier_run[0].dictionaries, record.earlier_run[1].shards
    if record.warm_start:
        folders.append(record.warm_start.rows)
    if record.lists and not (record.change and record.state in ENDED):
        folders.append(record.lists)
    folders += record.quotes
    files = {upload.name: upload.stored for upload in record.uploads if record.state not in FINISHED}
    return files | {name: stored for folder in folders for name, stored in folder_files(folder).items()}


def is_sound(file, stored):
    return (
        file is not None
        and not file.unreadable
        and xxhash.xxh3_64_intdigest(file.content()) == stored.checksum
    )


class RecordChecker:
    def __init__(self, center, written, complain, now):
        self.now = now
        self._center, self._written, self._complain = center, written, complain
        self._records = {}
        self.most_at_once = 0
        self.tensor_of_dataset = None
        """Gives the tensor that a job must find in its dataset."""
        self._last_exchanges = {}
        """By line of descent: each block's, in the latest version."""
        self._versions = {}
        """By job and version: each mode's rows by label."""
        self._objectives = defaultdict(dict)
        """By job, run and rank, then by version."""
        self._lost_for = {}
        """By job and version, while a shard is on no running node: when that was first and last seen."""
        self._awaited = set()
        """Each job and version that a stall has named as lost."""
        self._finals = defaultdict(dict)
        """By job and run, then by rank: the version on which its fit ended."""

    def wrote(self, record):
        old, self._records[record.id] = self._records.get(record.id), record
        if old is None or record.deleted:
            return
        self._check_succession(old, record)
        self._note_lost_versions(old)
        if record.lists and record.lists.path != (old.lists and old.lists.path):
            self._check_durable(record.lists, "a job's file of lists")
        working = [each for each in self._records.values() if each.state in ("loading", "running")]
        at_once = sum(each.term == record.term for each in working)
        self.most_at_once = max(self.most_at_once, at_once)
        large = [each.spec.priority for each in working if each.term == record.term and each.spec.inputs]
        if len(large) > len(set(large)) and allocation.ROWS_A_NODE < 1:
            self._complain("queue: one leader works on two large jobs at once")
        if record.layout and not old.layout:
            if record.layout.dataset:
                self._center.tensors[record.spec.settings.seed] = self.tensor_of_dataset(
                    record, record.layout.dataset.version
                )
            self._check_layout(record.layout)
        if record.layout and (
            not old.layout or old.layout.dictionaries.path != record.layout.dictionaries.path
        ):
            self._check_sums(record.layout)
        if record.layout and old.layout and record.layout.blocks:
            self._check_new_copies(old.layout.blocks, record.layout.blocks)
        if record.layout and old.layout and record.layout.loaded > old.layout.loaded:
            self._check_loaded(record)
        known = {model.path for found in old.searches.values() for model in found.models}
        for model in (model for found in record.searches.values() for model in found.models):
            if model.path not in known:
                self._check_durable(model, "a model of the search")
        if record.version != old.version:
            self._check_version(record, record.manifests[-1])
            self._check_ranks(record, record.manifests[-1])
        kept = {each.shards.path for each in record.manifests}
        if any(each.shards.path not in kept for each in self._finals[record.id, record.run].values()):
            self._complain("P1: a rank's final version was given up")
        if record.state in FINISHED and record.state != old.state and not record.spec.change:
            self._check_finish(record, record.state)
            self._check_choice(record)

    def listed(self, job, inputs):
        """A tiny job trains before its layout is written, on the version that its list of files names."""
        record, read = self._records.get(job), inputs.dataset
        if read and record and record.pin and not (record.layout or read.is_void_beside(record.pin)):
            self._center.tensors[record.spec.settings.seed] = self.tensor_of_dataset(record, read.version)

    def deleting(self, file):
        record = self._records.get(file.name.split("/")[0])
        if record and (stored := kept_files(record).get(file.name)) and is_sound(file, stored):
            self._complain(f"P1: {file.place} deletes {file.name}, which the ledger keeps")

    def exported(self, job, exported, files):
        """`files` are the result's Parquet files by path."""
        version = exported.manifest.version
        center = self._versions[job, version]
        sums = [np.sum(list(rows.values()), axis=0, dtype=np.float64) for rows in center]
        weights = math.prod(sums)
        problem = exported.layout.problem
        order = kept_numbers(center, problem) if problem.warm else np.argsort(-weights, kind="stable")
        if problem.warm and list(exported.order) != order:
            self._complain(f"P4: version {version} is not exported in the earlier result's order")
        found = defaultdict(list)
        for path, data in files.items():
            table = pq.ParquetFile(pa.BufferReader(data)).read(use_threads=False)
            found[path.split("/")[1]] += zip(*(column.to_pylist() for column in table.columns), strict=True)
        for mode, name in enumerate(inputs.MODES):
            rows, labels = sorted(found[name]), self._center.tensor_of(problem).labels[mode]
            wanted = (np.array([center[mode][label] for label in labels]) / sums[mode])[:, order]
            if [row[0] for row in rows] != labels or not _close([row[1:] for row in rows], wanted):
                self._complain(f"P4: the exported rows of {name} are not those of version {version}")
        if not _close(exported.weights, weights[order]):
            self._complain(f"P4: the exported weights are not those of version {version}")
        record = self._records[job]
        final = self._finals[job, exported.record.run].get(exported.manifest.rank)
        ends_a_rank = (
            len(record.ranks) > 1 and final and (final.version, final.outcome) == (version, "converged")
        )
        if (
            exported.converged
            and not ends_a_rank
            and not record.deleted
            and (record.state, record.version) != ("converged", version)
        ):
            self._complain(f"P4: version {version} is exported as converged")

    def _check_succession(self, old, new):
        same_run = new.run == old.run
        if old.deleted or (same_run and old.state in ENDED and new.state != old.state):
            self._complain(f"P5: a job that was {old.state} became {new.state}")
        if new.epoch < old.epoch or new.run < old.run:
            self._complain("P5: the epoch went backwards")
        if new.history[: len(old.history)] != old.history or len(new.history) > len(old.history) + 1:
            self._complain("P3: the history was rewritten")
        elif len(new.history) > len(old.history) and new.version <= (old.version or 0):
            self._complain(f"P3: version {new.version} follows version {old.version}")
        if same_run and old.manifests and [each.version for each in new.manifests[-1:]] != [new.version]:
            self._complain("P1: the latest saved version was given up")
        if same_run and old.layout and (new.layout and new.layout.epoch) != old.layout.epoch:
            self._complain("P1: the layout was replaced")

    def _check_layout(self, layout):
        totals = layout.problem.totals
        found = (totals.nnz, totals.total, layout.repeats, layout.problem.shape)
        tensor = self._center.tensor_of(layout.problem)
        wanted = (len(tensor.entries), tensor.entries.total(), tensor.repeats, tuple(map(len, tensor.labels)))
        if found != wanted:
            self._complain(f"loading: found {found} (nonzeros, total, repeats, shape), and not {wanted}")
        self._check_durable(layout.dictionaries, "a dictionary")

    def _check_sums(self, layout):
        """Whether they were loaded or made again, they count each row once."""
        parts = self._load(layout.dictionaries, Sums, slice(layout.sharding.count, None))
        if not parts or None in parts:
            return self._complain("loading: the sums by label are committed, and were never written")
        sums, entries = total(parts), self._center.tensor_of(layout.problem).entries
        modes = [at for at, mode in enumerate(layout.schema.modes) if mode.name in sums.labels]
        wanted, cells = Counter(), sums.over(*(layout.schema.modes[at].name for at in modes))
        for cell, value in entries.items():
            wanted[tuple(cell[at] for at in modes)] += value
        labels = [sums.labels[layout.schema.modes[at].name].to_list() for at in modes]
        found = Counter(dict(zip(itertools.product(*labels), cells.ravel().tolist(), strict=True)))
        if found != wanted or len(modes) < len(layout.schema.modes) - 1:
            self._complain("loading: the sums by label do not count each row once")
        return None

    def _check_new_copies(self, old, new):
        for name in sorted(folder_files(new).keys() - (folder_files(old) if old else {})):
            if len({file.place.machine for file in self._copies(name, folder_files(new)[name])}) < 2:
                self._complain(f"P1: {name} is committed, and was never durable on two machines")

    def _check_loaded(self, record):
        """The job says on how many machines its blocks are. Its labels and warm start must be too."""
        promised = int(re.fullmatch(r"loaded: .* (\d) machines", record.events[-1].text)[1])
        blocks = {}
        if record.layout.blocks or not record.layout.dataset:  # Or else they can be opened from it again.
            blocks = folder_files(record.layout.blocks)
            if not all(stored.size for stored in record.layout.blocks.files):
                self._complain("loading: the job is loaded, and a block has no copy")
        warm = folder_files(record.warm_start.rows) if record.warm_start else {}
        lists = folder_files(record.lists) if record.lists else {}
        for name in blocks | folder_files(record.layout.dictionaries) | warm | lists:
            if len({file.place.machine for file in self._written[name]}) < promised:
                self._complain(f"loading: the job is loaded, and {name} is on fewer than {promised} machines")

    def _check_durable(self, folder, what):
        """There was a moment, after the last file was complete, when every file was on two machines."""
        copies = {
            name: [file for file in self._copies(name, stored) if not file.deleted or file.damaged]
            for name, stored in folder_files(folder).items()
        }

        def on_two_machines(files, time):
            return len({file.place.machine for file in files if file.durable_at <= time < file.lost_at}) >= 2

        times = {file.durable_at for files in copies.values() for file in files}
        if not any(all(on_two_machines(files, time) for files in copies.values()) for time in times):
            self._complain(f"P1: {what} is committed, and was never durable on two machines")
        for name, stored in folder_files(folder).items():
            if not set(stored.holders) <= {file.place.id for file in self._copies(name, stored)}:
                self._complain(f"P1: the ledger names a holder that never made {name} durable")

    def _check_version(self, record, manifest):
        layout, what = record.layout, f"version {manifest.version}"
        self._check_durable(manifest.shards, what)
        shards = self._load(manifest.shards, Shard)
        dictionaries = self._load(layout.dictionaries, Dictionary, slice(layout.sharding.count))
        if None in shards:
            return
        pieces, center = [], [[] for _ in inputs.MODES]
        for index, (shard, dictionary) in enumerate(zip(shards, dictionaries, strict=True)):
            for mode, rows in shard.rows.items():
                pieces.append((mode, layout.sharding.layer_of(index, mode), rows))
                center[mode] += zip(dictionary.labels[mode].to_list(), rows, strict=True)
            if any(manifest.sequences[block] != sequence for block, sequence in shard.sequences.items()):
                self._complain(f"P2: shard {index} of {what} is of another step than its manifest")
        for rows, marks in zip(center, self._center.tensor_of(layout.problem).marks, strict=True):
            if sorted((label, row[0]) for label, row in rows) != list(marks.items()):
                self._complain(f"loading: {what} does not have each label's row once")
                return
        self._versions[record.id, manifest.version] = center = [dict(rows) for rows in center]
        self._check_exchanges(record, manifest, self._center.applied(layout.problem, pieces, what))
        self._check_fit(record, manifest, center)
        self._check_objective(record, manifest, center)

    def _check_exchanges(self, record, manifest, last):
        sequences = [exchange.sequence for _, exchange in sorted(last.items())]
        remembered = msgspec.json.decode(manifest.controller, type=counting.Memory).exchanges
        if not sequences == list(manifest.sequences) == remembered:
            self._complain(f"P2: the center holds {sequences} exchanges; steps named {manifest.sequences}")
        line = (record.id, record.run, manifest.rank)
        before = self._last_exchanges.get(line, {})
        if manifest.repeats is None and not all(
            exchange.follows(before.get(block, ORIGIN)) for block, exchange in last.items()
        ):
            self._complain(f"P1: version {manifest.version} does not descend from the one before")
        self._last_exchanges[line] = last

    def _check_fit(self, record, manifest, center):
        entries = self._center.tensor_of(record.layout.problem).entries
        cell_rows = [np.array([rows[cell[mode]] for cell in entries]) for mode, rows in enumerate(center)]
        loss, line = counting.loss(cell_rows, np.array(list(entries.values()))), record.history[-1]
        if (manifest.score.loss, line.loss, line.version) != (loss, loss, manifest.version):
            self._complain(f"P3: version {line.version} reports a loss of {line.loss}; its rows give {loss}")
        if abs(line.fit - (1 - loss / counting.NULL_LOSS)) > 1e-14:
            self._complain(f"P3: version {line.version} reports a fit that its loss does not give")

    def _note_lost_versions(self, record):
        if record.state == "stalled" and (named := re.search(r"a copy of version (\d+) ", record.reason)):
            self._awaited.add((record.id, int(named[1])))
        for manifest in record.manifests:
            shards = [self._written[name] for name in folder_files(manifest.shards)]
            since, _ = self._lost_for.pop(key := (record.id, manifest.version), (self.now(), None))
            if not all(any(file.place.process and _is_there(file) for file in own) for own in shards):
                self._lost_for[key] = since, self.now()

    def _has_been_lost(self, record, version):
        """For the 15 s that its holders are promised. The job has stalled for it, and says how it ends."""
        note = f"the fit came to rest below version {version}, which no live node has"
        is_told = (record.id, version) in self._awaited and any(each.text == note for each in record.events)
        since, until = self._lost_for.get((record.id, version), (0, 0))
        return is_told and until - since >= 15

    def _check_objective(self, record, manifest, center):
        sums = [np.sum(list(rows.values()), axis=0, dtype=np.float64) for rows in center]
        found = counting.objective(record.layout.problem, manifest.score.loss, sums, None)
        seen = self._objectives[record.id, record.run, manifest.rank]
        best = min(seen.values(), default=math.inf)
        if manifest.repeats is not None and not seen.get(manifest.repeats) == found == best:
            self._complain(f"P1: version {manifest.version} goes back, but not to the best version")
        is_excused = any(seen[version] == best for version in seen if self._has_been_lost(record, version))
        is_excused &= manifest.outcome == "stopped" and record.state != "converged"
        if (record.state in FINISHED or manifest.outcome) and found > best and not is_excused:
            self._complain(f"P3: the job ends on version {manifest.version}, and readers have seen a better")
        seen[manifest.version] = found

    def _check_ranks(self, record, manifest):
        finals = self._finals[record.id, record.run]
        if (record.history[-1].rank, manifest.rank in record.ranks) != (manifest.rank, True):
            self._complain(f"P3: version {manifest.version} is listed under another rank than its rows have")
        if manifest.rank in finals and record.state not in FINISHED:
            self._complain(f"P3: rank {manifest.rank} has a version after its final one")
        elif manifest.outcome and manifest.rank not in finals:
            finals[manifest.rank] = manifest
            self._check_figure(record, manifest)
            self._check_finish(record, manifest.outcome)

    def _check_figure(self, record, final):
        limit_s = record.spec.time_limit_s
        has_waited = limit_s is not None and sum(record.seconds.values()) >= limit_s + GRACE_S - 0.01
        was_hurried = counting.gain_afresh(record.layout.at_rank(final.rank).problem).was_hurried
        if final.predictive_interval is None and not (has_waited or was_hurried):
            self._complain(f"P4: rank {final.rank} ends without a predictive fit, with time left to wait")

    def _check_choice(self, record):
        finals, last = self._finals[record.id, record.run], record.manifests[-1]
        if sorted(finals) != list(record.ranks):
            return self._complain(
                f"P4: the job is {record.state}, and has fitted only ranks {sorted(finals)}"
            )
        lows, highs = [], {}
        for rank, final in finals.items():
            if final.predictive_interval is None:
                highs[rank] = 1 - final.score.loss / counting.NULL_LOSS
            else:
                lows.append(final.predictive_interval[0])
                highs[rank] = final.predictive_interval[1]
                truth = counting.predictive_fit(record.spec.settings.seed, rank)
                if not lows[-1] <= truth <= highs[rank]:
                    self._complain(f"P4: the interval of rank {rank} lacks its predictive fit of {truth}")
        tied = {r: finals[r].predictive_interval for r in finals if all(highs[r] >= low for low in lows)}
        bars = [low + (high - low) / 4 for low, high in tied.values()] if all(tied.values()) else []
        best = min(rank for rank, ends in tied.items() if all(sum(ends) / 2 >= bar for bar in bars))
        if last.shards.path != finals[best].shards.path:
            self._complain(f"P4: the job ends on rank {last.rank}, not on the final version of rank {best}")
        if record.state == "converged" and any(each.outcome != "converged" for each in finals.values()):
            self._complain("P4: the job has converged, and one of its ranks has not")

    def _check_finish(self, record, state):
        last, problem = record.manifests[-1], record.layout.problem
        memory = msgspec.json.decode(last.controller, type=counting.Memory)
        refitted, exchanges = memory.refitted, memory.exchanges
        if problem.settings.ridge:  # The final center may have given way to a better version.
            refitted |= last.repeats is not None
            exchanges = [self._center.furthest(problem, block) for block in range(problem.blocks)]
        if not refitted or (state == "converged" and min(exchanges) < problem.settings.period):
            self._complain(f"P4: the job is {state}, but its last version is not the final center")

    def _copies(self, name, stored):
        return [
            file
            for file in self._written[name]
            if file.durable_at < math.inf and xxhash.xxh3_64_intdigest(file.data) == stored.checksum
        ]

    def _load(self, folder, kind, part=slice(None)):
        copies = (self._copies(name, stored) for name, stored in list(folder_files(folder).items())[part])
        return [
            stored_format.unpack(stored_format.as_array(files[0].data), kind) if files else None
            for files in copies
        ]


def _is_there(file):
    return file.place.platter.files.get(file.name) is file and not (file.damaged or file.unreadable)


def _close(found, wanted):
    return np.allclose(found, wanted, rtol=3e-7, atol=0)
