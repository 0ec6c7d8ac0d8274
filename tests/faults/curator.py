"""A user who fills one dataset after another, drops and erases from it, fits it, and deletes the one before.

Each change is repeated until it is confirmed, so the record says exactly what each version must hold.
"""

import itertools
import threading
import time
from datetime import date

import msgspec

from tests.faults.clients import _read_result
from tests.faults.workload import ENDING_PATIENCE_S
from tests.simulation.feeds import write_feed

MODES, TAPS = ["rider", "station", "fare"], 3000
LOOK_EVERY_S = 0.5


class Curator:
    def __init__(self, clients, data_folder):
        self._clients, self._name = clients, None
        self._feed = write_feed(data_folder / "feed", 1, taps=TAPS)
        files = {
            path: [row._replace(time=str(row.time)) for row in rows]
            for path, rows in self._feed.files.items()
        }
        clients.recorder.write("feed", files=files)
        self.rounds = 0
        self._closed_at = None
        self._threads = [threading.Thread(target=each, daemon=True) for each in (self._curate, self._watch)]

    def __enter__(self):
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, error, *_):
        self._closed_at = time.monotonic() - (ENDING_PATIENCE_S if error else 0)
        for thread in self._threads:
            thread.join()

    def _curate(self):
        paths = list(self._feed.files)
        changes = [{"files": paths[:nights]} for nights in (2, 3, 4, 6)]
        changes[2:2] = [{"erased": ["card 5", "card 77"]}, {"before": str(date(2025, 3, 6))}]
        for number in itertools.count():
            earlier, self._name = self._name, f"taps-{number}"
            for step, change in enumerate(changes):
                if self._closed_at is not None:
                    return
                self._insist("change", self._change, dataset=self._name, **change)
                if step % 3 == 2:
                    self._insist("dataset fit", self._fit, dataset=self._name)
            if earlier:
                self._insist("dataset delete", self._delete, dataset=earlier)
            self.rounds += 1

    def _watch(self):
        clients = self._clients
        while self._threads[0].is_alive():
            clients._call("datasets", None, lambda: msgspec.to_builtins(clients.cluster.datasets()))
            clients.nodes()
            time.sleep(LOOK_EVERY_S)

    def _change(self, dataset, files=(), before=None, erased=()):
        own = self._clients.cluster.dataset(dataset)
        if files:
            return msgspec.to_builtins(own.add(files, **self._feed.options))
        return msgspec.to_builtins(own.drop(before) if before else own.erase({"rider": erased}))

    def _fit(self, dataset):
        job = self._clients.cluster.submit(f"dataset:{dataset}", 2, modes=MODES)
        result = _read_result(job.finish(self._clients._work / job.id).path)
        summary = job.status()
        return result | {
            "labels": [own.tolist() for own in result["labels"]],
            "read": summary.dataset_version,
        }

    def _delete(self, dataset):
        if any(each.name == dataset for each in self._clients.cluster.datasets()):
            self._clients.cluster.dataset(dataset).delete()
        return True

    def _insist(self, verb, call, **sent):
        while not self._clients._call(verb, None, lambda: call(**sent), **sent):
            if self._closed_at is not None and time.monotonic() > self._closed_at + ENDING_PATIENCE_S:
                self._clients.recorder.write("gave up", job=verb, last=sent)
                return
            time.sleep(1)
