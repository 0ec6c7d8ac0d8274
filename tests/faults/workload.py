"""Analysts who keep a cluster busy: every loss and method, queued, warm, uploaded, cancelled and deleted."""

import itertools
import random
import threading
import time

from tests.faults.tensors import KIND_FOR_LOSS

METHODS = ("elastic", "tied", "average", "sync")
ANALYSTS = 2
ENDING_PATIENCE_S = 300.0
"""How long a job may take once the faults have stopped."""


class Workload:
    def __init__(self, clients, seed, blocks, time_limit_s):
        self._clients, self._blocks, self._time_limit_s = clients, blocks, time_limit_s
        others = [loss for loss in KIND_FOR_LOSS if loss != "poisson"]
        random.Random(seed).shuffle(others)
        # Every third job is the main one, Poisson by the default method.
        mixed = zip(itertools.cycle([*others, *["poisson"] * 2]), itertools.cycle(METHODS))
        self._kinds = itertools.chain.from_iterable(
            zip(itertools.repeat(("poisson", "elastic")), mixed, mixed)
        )
        self._earlier = None
        self._closed_at = None
        self._threads = [
            threading.Thread(target=self._keep_submitting, args=[random.Random(f"{seed}-{n}")], daemon=True)
            for n in range(ANALYSTS)
        ]

    def __enter__(self):
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, error, *_):
        """Submits nothing more, and sees the jobs to their end."""
        self._closed_at = time.monotonic() - (ENDING_PATIENCE_S if error else 0)
        for thread in self._threads:
            thread.join()

    def _keep_submitting(self, choices):
        while self._closed_at is None:
            loss, method = next(self._kinds)
            warm_start = self._earlier if loss == "poisson" and choices.random() < 0.5 else None
            splits = 2 if self._blocks % 2 == 0 and choices.random() < 0.3 else 1
            job = self._clients.submit(
                loss=loss,
                method=method,
                week=int(warm_start is not None),
                warm_start=warm_start,
                upload=choices.random() < 0.3,
                grid=(self._blocks // splits, splits, 1, 1),
                owners=choices.choice([2, 3]),
                seed=choices.randrange(1000),
                time_limit=None if (loss, method) == ("poisson", "elastic") else self._time_limit_s,
            )
            if job is None:
                time.sleep(1)
            else:
                self._follow(job, loss == "poisson", choices)

    def _follow(self, job, warms_others, choices):
        clients, whim = self._clients, choices.random()
        if whim < 0.2 and self._insist(job, lambda: self._status_with(job, "version")):
            if whim < 0.1:
                self._insist(job, lambda: self._delete(job))
                return
            if self._insist(job, lambda: clients.cancel(job)):
                self._insist(job, lambda: clients.restart(job) or self._has_result(job))
        status = self._insist(job, lambda: self._status_with(job, "ended"))
        if status and status["state"] != "failed":
            result = self._insist(job, lambda: clients.export(job, keep=warms_others))
            if warms_others:
                self._earlier = result
            if whim > 0.7:
                self._insist(job, lambda: self._delete(job))

    def _status_with(self, job, field):
        status = self._clients.status(job)
        return status if status and (status[field] or status["ended"]) else None

    def _delete(self, job):
        """A delete that reported an error may have landed."""
        return self._clients.delete(job) or self._clients.lacks(job)

    def _has_result(self, job):
        return (self._clients.status(job) or {}).get("state") in ("converged", "stopped")

    def _insist(self, job, attempt):
        while not (answer := attempt()):
            if self._closed_at is not None and time.monotonic() > self._closed_at + ENDING_PATIENCE_S:
                self._clients.recorder.write("gave up", job=job, last=self._clients.status(job))
                return None
            time.sleep(0.2)
        return answer
