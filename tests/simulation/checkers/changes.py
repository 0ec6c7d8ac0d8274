"""D1 to D4 for a dataset's rows. A plain list follows each commit, and is what every fit must find."""

import dataclasses
import re
from collections import Counter
from datetime import date

from tests.simulation.checkers.datasets import version_files
from tests.simulation.checkers.tensors import Tensor


@dataclasses.dataclass(frozen=True)
class Contents:
    rows: tuple = ()
    """Each with its file and its line."""
    files: frozenset = frozenset()
    before: date = date.min
    erased: frozenset = frozenset()
    lacking: frozenset = frozenset()
    """After a drop was taken back: the files that no add has named since, each with its first kept day."""

    def undropped(self, first):
        if not (first and first < self.before):
            return self
        lacking = dict.fromkeys(self.files, self.before)
        lacking |= {path: max(day, self.before) for path, day in self.lacking}
        return dataclasses.replace(self, before=first, lacking=frozenset(lacking.items()))

    def after(self, feed, files=(), before=None, erased=()):
        new = sorted(set(files) - self.files)
        rows = [(path, *each) for path in self.files.union(new) for each in enumerate(feed.files[path])]
        if feed.has_key:
            rows = {(each[2].rider, each[2].transaction): each for each in sorted(rows)}.values()
        before, erased = max(self.before, before or date.min), self.erased | set(erased)
        lacking = {path: day for path, day in self.lacking if path not in files and day > before}
        kept = (
            (path, line, row)
            for path, line, row in rows
            if row.time.date() >= lacking.get(path, before) and row.rider not in erased
        )
        return Contents(
            tuple(sorted(kept)), self.files | set(new), before, erased, frozenset(lacking.items())
        )

    def serves(self, day):
        return any(row.time.date() == day and row.time.hour >= 12 for *_, row in self.rows)

    def window(self, since, until):
        days = since or date.min, until or date.max
        return [row[:4] for *_, row in self.rows if days[0] <= row.time.date() <= days[1]]


class ChangeChecker:
    """A watcher of the world, for one dataset."""

    def __init__(self, world, name, feed, hidden=()):
        """The rows of `hidden` riders are left out by every add."""
        self._world, self._name, self._feed, self._hidden = world, name, feed, hidden
        self.versions = [Contents()]
        self.erasures = {}
        """By the seed in a job's settings, the riders that its user has named."""
        self._files = [set()]
        self._submitted = {}
        """By job: its spec, and the version then."""
        self._made = {}
        self._loaded = {}
        """By job: the contents that it has last been held against."""
        self._confirmed = set()
        self._purged_in = 0
        self.keeps_erasures = self._has_erasures = False
        """Whether the users' deletions must, and whether the latest version has any."""

    def __call__(self, happening):
        if happening.what == "swap" and happening.name == f"datasets/{self._name}":
            self._wrote_dataset(self._world.datasets.records[self._name])
        elif happening.what == "swap" and happening.detail and happening.detail.spec:
            self._wrote_job(happening.detail)

    def go_back_to(self, version, erased_later):
        """After a restore. The cluster's own jobs have the seed 0."""
        del self.versions[version + 1 :], self._files[version + 1 :]
        self.erasures[0], self._purged_in = erased_later, 0
        self._made = {job: made for job, made in self._made.items() if made <= version}

    def tensor_of(self, job, version):
        options = job.spec.options
        if version < self._submitted[job.id][1]:
            self._world.complain(f"D2: job {job.id} reads version {version}, and began after a later one")
        if job.spec.add and not job.is_added:  # That it is the committed one is checked at its confirmation.
            contents = self._after(self.versions[min(version, len(self.versions)) - 1], job.id)
        else:
            contents = self.versions[version]
        self._loaded[job.id] = contents
        return Tensor(contents.window(options.since, options.until))

    def _change_of(self, job):
        """The spec of its add, if it is a refresh."""
        spec = self._submitted[job][0]
        return spec.add or spec

    def _after(self, contents, job):
        if (spec := self._change_of(job)).change.clears:
            return contents
        erased = [*self.erasures.get(spec.settings.seed, ()), *(self._hidden if spec.inputs else ())]
        return contents.undropped(spec.change.refills).after(
            self._feed, spec.inputs, spec.change.before, erased
        )

    def _wrote_dataset(self, record):
        complain = self._world.complain
        if record.version == len(self.versions):
            self._files.append(set(version_files(record)))
            left = Contents(erased=self.versions[-1].erased if record.erased_in else frozenset())
            if not (record.schema or left.erased) and self.keeps_erasures and self._has_erasures:
                complain(f"D4: version {record.version} has forgotten the erasures")
            self.versions.append(self._committed(record) if record.schema else left)
            self._has_erasures = bool(record.erased_in)
        days = Counter((row.time.date() - date(1970, 1, 1)).days for *_, row in self.versions[-1].rows)
        if record.rows_by_day != days:
            complain(
                f"D3: version {record.version} has {record.rows} rows, not {days.total()}, or other days"
            )
        version = max(record.erased_in, record.deleted_in, record.cleared_in)
        if self._purged_in < version == record.purged_in and not record.unpurged:
            self._purged_in = version
            self._check_purged(set().union(*self._files[:version]) - self._files[version])

    def _committed(self, record):
        job, world = record.changes[-1].job, self._world
        if world.records[job].ended:
            world.complain(f"D1: job {job} has made a version after it ended")
        if job in self._made:
            world.complain(f"D1: job {job} has made two versions")
        if self._feed.bad_file in self._change_of(job).inputs:
            world.complain(f"D1: job {job} has made a version with a bad file")
            return self.versions[-1]
        if (before := self._change_of(job).change.before) and not record.rows:
            world.complain(f"D1: job {job} has dropped before {before}, and left no row")
        if self._submitted[job][0].add and job not in self._loaded:
            world.complain(f"D1: refresh {job} has made a version before its period was accepted")
        self._made[job] = record.version
        world.counts["versions of datasets"] += 1
        return self._after(self.versions[-1], job)

    def _wrote_job(self, job):
        self._submitted.setdefault(job.id, (job.spec, len(self.versions) - 1))
        if self._world.hides_paths and job.lists and not job.epoch:  # Its paths come after its first write.
            self._submitted[job.id] = job.spec, self._submitted[job.id][1]
        if job.state == "failed":
            self._check_failure(job)
        if job.id in self._made and job.state == "cancelled" and "already" not in (job.reason or ""):
            self._world.complain(f"D1: job {job.id} has made a version, and says only that it was cancelled")
        if job.spec.add and job.manifests and not job.is_added:
            self._world.complain(f"D1: refresh {job.id} has a result, and its add is not confirmed")
        if job.is_added and job.layout and self._loaded[job.id] != self.versions[job.layout.dataset.version]:
            self._world.complain(
                f"D2: refresh {job.id} fits other rows than those of the version that it names"
            )
        is_confirmed = job.is_added or (job.spec.change and job.state == "converged")
        if is_confirmed and job.id not in self._confirmed:
            self._confirmed.add(job.id)
            version = job.changed.version
            is_known = self._submitted[job.id][1] <= version < len(self.versions)
            if not (is_known and self._after(self.versions[version], job.id) == self.versions[version]):
                self._world.complain(f"D1: job {job.id} is confirmed, and version {version} lacks its change")
            elif job.changed.rows != len(self.versions[version].rows):
                self._world.complain(f"D1: job {job.id} tells of {job.changed.rows} rows")

    def _check_failure(self, job):
        spec, since = self._submitted[job.id]
        versions = self.versions[since:]
        is_tight = all(
            place.platter.free_bytes() < 10**6 for place in self._world.places if "much free" in job.reason
        )
        lacks_room = "No space left on device" in job.reason or ("much free" in job.reason and is_tight)
        if job.change and job.id not in self._made and lacks_room:
            return
        if (
            (record := self._world.datasets.records.get(self._name))
            and job.dataset_life
            not in (
                None,
                str(record.deleted_in),
            )
            and job.id not in self._made
            and "meant has been deleted" in job.reason
        ):
            return
        if spec.add and not job.is_added:
            would_be = [
                self._after(each, job.id) for each in versions if self._feed.bad_file not in spec.add.inputs
            ]
            has_cause = self._is_refused(job, spec.add, versions) or self._is_refused(job, spec, would_be)
        else:
            has_cause = self._is_refused(job, spec, versions)
        if not (has_cause and job.bad_input) or (job.change and job.id in self._made):
            self._world.complain(f"D1: job {job.id} has failed without cause: {job.reason}")

    def _is_refused(self, job, spec, versions):
        """Whether one of the versions gives that fit or change cause."""
        if not spec.change:
            if empty := re.match(r"the input has no rows on \w+ ([-0-9]+)", job.reason):
                return not all(each.serves(date.fromisoformat(empty[1])) for each in versions)
            return not all(each.window(spec.options.since, spec.options.until) for each in versions)
        if "so a drop before it would leave nothing" in job.reason:
            return not all(each.window(spec.change.before, None) for each in versions)
        if "cannot tell which rows they correct" in job.reason:
            return self._feed.has_key and any(
                path > min(set(spec.inputs) - each.files, default=path) and each.before > date.min
                for each in versions
                for path in each.files.difference(spec.inputs)
            )
        if doubt := re.match(r"(\S+) would change \d+ rows, of [-0-9]+ to ([-0-9]+)", job.reason):
            path, last = doubt[1], date.fromisoformat(doubt[2])
            return path in spec.inputs and any(
                path not in each.files
                and last < each.before
                and self._moves_back(path, each.files.union(spec.inputs), each.before)
                for each in versions
            )
        if self._feed.bad_file in spec.inputs and "torn.parquet" in job.reason:
            return True
        return not all(each.files for each in versions[bool(spec.inputs) :])

    def _moves_back(self, path, files, before):
        """Whether that file moves a tap from a kept day into a dropped one, as an old copy would."""
        earlier = (row for own in sorted(files) if own < path for row in self._feed.files[own])
        days = {row.transaction: row.time.date() for row in earlier}
        rows = self._feed.files[path] if self._feed.has_key and not self._feed.reverts else ()
        return any(row.time.date() < before <= days.get(row.transaction, date.min) for row in rows)

    def _check_purged(self, names):
        """But for copies that an old disk has brought back."""
        world = self._world
        world.counts["erasures and deletions completed"] += 1
        for name in sorted(names):
            for file in world.written[name]:
                is_there = (
                    file.place.platter.files.get(name) is file and file.place.id in world.roster.members
                )
                if is_there and not (file.deleted or file.lost_at <= world.now):
                    world.complain(f"D4: the erasure is no longer pending, and {file.place} has {name}")
