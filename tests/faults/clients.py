"""Clients that use the public Python interface, and record every call with its answer."""

import contextlib
import itertools
import json
import random
import shutil
import threading
import time
import traceback
from pathlib import Path

import msgspec
import numpy as np
import pyarrow.parquet as pq

from elastic_cp.errors import ElasticError
from tests.faults import tensors
from tests.faults.recorded_export import TracedCluster

RANK = 2 * tensors.PLANTED_RANK
RANKS = (RANK - 2, RANK)
READERS = 2
POLL_S = 0.1
EXPORT_EVERY_S = 0.7
EXPORT_PATIENCE_S = 3.0
MOST_EXPORTED_JOBS = 3
PREFIX = "s3://lake/team"


class Clients:
    """Calls return None where the product reports an error. Readers and exporters run throughout."""

    wide = False
    """Whether Poisson jobs fit a tensor of which a block touches only some stations."""

    def __init__(
        self, cluster_path, recorder, data_folder, work_folder, *, blocks=1, exporters=1, bucket=None
    ):
        """A `bucket` holds the inputs that are not uploaded, and gets every other export, from the first."""
        self.recorder, self._bucket = recorder, bucket
        self.live = []
        """Jobs that have been submitted and not yet seen to end."""
        self.submitted = []
        self._path = cluster_path
        self._data, self._work, self._riders = (
            Path(data_folder),
            Path(work_folder),
            tensors.riders_for(blocks),
        )
        self._work.mkdir(parents=True, exist_ok=True)
        self._inputs, self._inputs_lock = set(), threading.Lock()
        self._exports = itertools.count()
        self._own = threading.local()
        self._cleanup = contextlib.ExitStack()
        self._done = threading.Event()
        self._threads = [threading.Thread(target=self._keep_reading) for _ in range(READERS)]
        self._threads += [threading.Thread(target=self._keep_exporting, args=[n]) for n in range(exporters)]

    def __enter__(self):
        for thread in self._threads:
            thread.daemon = True
            thread.start()
        return self

    def __exit__(self, *_):
        self._done.set()
        for thread in self._threads:
            thread.join()
        self._cleanup.close()

    @property
    def cluster(self):
        """Each thread has a connection of its own."""
        if not hasattr(self._own, "cluster"):
            self._own.cluster = self._cleanup.enter_context(TracedCluster(self._path, self.recorder))
            self._own.jobs = {}
        return self._own.cluster

    def submit(self, *, loss="poisson", week=0, upload=False, warm_start=None, ranks=False, **options):
        name = self._input("wide" if self.wide and loss == "poisson" else tensors.KIND_FOR_LOSS[loss], week)
        source = f"{PREFIX}/{name}" if self._bucket and not upload else self._data / name

        def submit():
            return self.cluster.submit(
                source, RANKS if ranks else RANK, loss=loss, upload=upload, warm_start=warm_start, **options
            ).id

        origin = warm_start and _origin(json.loads((warm_start / "result.json").read_text()))
        options_sent = options | {"loss": loss, "upload": upload, "warm": origin, "ranks": ranks}
        if job := self._call("submit", None, submit, input=name, options=options_sent):
            self.submitted.append(job)
            self.live.append(job)
        return job

    def status(self, job):
        status = self._ask("status", job)
        if status and status["ended"]:
            self._forget(job)
        return status

    def versions(self, job):
        return self._ask("versions", job)

    def cancel(self, job):
        return self._ask("cancel", job)

    def restart(self, job):
        status = self._ask("restart", job)
        if job not in self.live:
            self.live.append(job)
        return status

    def delete(self, job):
        if deleted := self._call("delete", job, lambda: self._job(job).delete() or True):
            self._forget(job)
        return deleted

    def lacks(self, job):
        listed = self._call("jobs", None, lambda: [status.job for status in self.cluster.jobs()])
        if lacks := listed is not None and job not in listed:
            self._forget(job)
        return lacks

    def nodes(self):
        return self._call("nodes", None, lambda: msgspec.to_builtins(self.cluster.nodes()))

    def export(self, job, version=None, *, keep=False, patience_s=EXPORT_PATIENCE_S):
        """Returns the result's folder, which is gone unless `keep` is set."""
        folder = self._work / f"result-{(number := next(self._exports))}"
        url = self._bucket and number % 2 == 0 and f"{PREFIX}/{folder.name}"
        trace = {"revisions": [], "swaps": [], "reads": {}}

        def export():
            try:
                with self.cluster.tracing(trace):
                    self._job(job).export(url or folder, version=version, stall_timeout=patience_s)
            except ElasticError as error:
                if folder.exists():
                    raise AssertionError(f"a failed export left {folder}") from error
                raise
            if url:
                self._bucket.fetch(url, folder)
            return _read_result(folder)

        exported = self._call("export", job, export, version=version, trace=trace, url=url)
        if not keep:
            shutil.rmtree(folder, ignore_errors=True)
        return folder if exported else None

    def wait(self, job, condition, timeout_s=300):
        """The first status that meets the condition, or None if the job ends first or the time runs out."""
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            if status := self.status(job):
                if condition(status):
                    return status
                if status["ended"]:
                    return None
            time.sleep(POLL_S)
        return None

    def _forget(self, job):
        with contextlib.suppress(ValueError):
            self.live.remove(job)

    def _job(self, job):
        cluster = self.cluster
        if job not in self._own.jobs:
            self._own.jobs[job] = cluster.job(job)
        return self._own.jobs[job]

    def _ask(self, verb, job):
        return self._call(verb, job, lambda: msgspec.to_builtins(getattr(self._job(job), verb)()))

    def _call(self, verb, job, call, **sent):
        began, reply, error = self.recorder.now(), None, None
        try:
            reply = call()
        except ElasticError as refusal:
            error = f"{type(refusal).__name__}: {refusal}"
        except Exception as crash:
            error = repr(crash)
            self.recorder.write("crash", request=verb, trace=traceback.format_exc())
        self.recorder.write(verb, job=job, began=began, reply=reply, error=error, **sent)
        return reply

    def _input(self, kind, week):
        name = tensors.name_of(kind, self._riders, week)
        with self._inputs_lock:
            if name not in self._inputs:
                tensor = tensors.make(kind, self._riders, week)
                if not (self._data / name).exists():
                    tensors.write(tensor, self._data / name)
                for path in (self._data / name).iterdir() if self._bucket else ():
                    self._bucket.put(f"team/{name}/{path.name}", path.read_bytes())
                self.recorder.write("input", name=name, **tensor)
                self._inputs.add(name)
        return name

    def _keep_reading(self):
        for turn in itertools.count():
            if self._done.wait(POLL_S):
                return
            for job in list(self.live):
                self.status(job)
                if turn % 4 == 0:
                    self.versions(job)
            if self.submitted and turn % 10 == 0:
                self.status(self.submitted[turn // 10 % len(self.submitted)])

    def _keep_exporting(self, seed):
        """Half of the exports ask for the version that is next to be cleaned up."""
        choices = random.Random(seed)
        while not self._done.wait(EXPORT_EVERY_S):
            for job in self.live[:MOST_EXPORTED_JOBS]:
                if versions := self.versions(job):
                    self.export(job, choices.choice([None, versions[-2:][0]["version"]]))


def _read_result(folder):
    summary = json.loads((folder / "result.json").read_text())
    labels, factors = [], []
    for mode in summary["modes"]:
        table = pq.read_table(folder / "factors" / mode)
        labels.append(table["label"].to_numpy())
        factors.append(np.column_stack([table[f"c{r}"].to_numpy() for r in range(summary["rank"])]))
    fields = ("job", "version", "converged", "loss_name", "loss", "null_loss", "fit", "standard_error")
    fields += ("saturated_loss", "weights", "shape", "nnz")
    found = {"labels": labels, "factors": factors, "warm_start": _origin(summary["warm_start"])}
    return {name: summary[name] for name in fields} | found


def _origin(summary):
    return summary and [summary["job"], summary["version"]]
