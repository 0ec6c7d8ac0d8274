"""Analysts who keep a cluster busy: every loss and method, queued, warm, uploaded, cancelled and deleted.

They begin with the trials: jobs that have no time limit, and are repeated until one has saved a version, met
a fault, and saved another. Without those, the speed of the host would decide which losses meet a fault.
"""

import collections
import itertools
import logging
import random
import threading
import time
from typing import NamedTuple

from tests.faults.tensors import KIND_FOR_LOSS

METHODS = ("elastic", "tied", "average", "sync")
ENDING_PATIENCE_S = 300.0
"""How long a job may take once the faults have stopped."""

log = logging.getLogger(__name__)


class Trial(NamedTuple):
    loss: str
    method: str
    ending: str
    """After the recovery: `cancel`, `delete`, or `wait` for the job's own end."""
    warm: bool = False
    upload: bool = False
    ranks: bool = False
    gridless: bool = False
    """The job chooses its nodes, and keeps some spare."""


class Workload:
    def __init__(self, clients, seed, blocks, time_limit_s, analysts):
        self._clients, self._blocks, self._time_limit_s = clients, blocks, time_limit_s
        others = [loss for loss in KIND_FOR_LOSS if loss != "poisson"]
        random.Random(seed).shuffle(others)
        self._trials = collections.deque([Trial("poisson", "elastic", "cancel")])
        for n, loss in enumerate(others):
            self._trials.append(Trial(loss, METHODS[n % 4], ("cancel", "delete")[n % 2], upload=n % 3 == 0))
        self._trials.append(Trial("poisson", "elastic", "wait", warm=True))
        self._trials.insert(1, Trial("poisson", "elastic", "wait", ranks=True))
        self._trials.insert(2, Trial("poisson", "elastic", "wait", gridless=True))
        self.owed = set(self._trials)
        """The trials that have not yet recovered from a fault."""
        # Then every third job is the main one, Poisson by the default method.
        mixed = zip(itertools.cycle([*["poisson"] * 2, *others]), itertools.cycle(reversed(METHODS)))
        self._kinds = itertools.chain.from_iterable(
            zip(itertools.repeat(("poisson", "elastic")), mixed, mixed)
        )
        self._earlier = None
        self._closed_at = None
        self._threads = [
            threading.Thread(target=self._keep_submitting, args=[random.Random(f"{seed}-{n}")], daemon=True)
            for n in range(analysts)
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
            try:
                trial = self._trials.popleft()
            except IndexError:
                self._run_ordinary_job(choices)
                continue
            self._run_trial(trial, choices)
            if trial in self.owed:
                self._trials.append(trial)

    def _run_trial(self, trial, choices):
        clients, warm_start = self._clients, self._earlier if trial.warm else None
        if not (job := self._submit(trial, warm_start, None, choices)):
            return
        if recovered := self._await_recovery(job) and trial.warm == (warm_start is not None):
            self.owed.discard(trial)
            log.info("%s by %s has recovered; %d trials are left", trial.loss, trial.method, len(self.owed))
        if trial.ending != "wait" and (recovered or self._closed_at is not None):
            if trial.ending == "delete":
                if recovered:
                    self._insist(job, lambda: clients.export(job))
                self._insist(job, lambda: self._delete(job))
                return
            self._insist(job, lambda: clients.cancel(job) or self._has_result(job))
        self._collect(job, trial.loss == "poisson" and not trial.ranks)

    def _await_recovery(self, job):
        """Whether the job stalled with a version, and then saved another in a new epoch."""
        status = running = self._insist(job, lambda: self._status_with(job, "version"))
        stalled = reopened = None
        while status and not status["ended"] and self._closed_at is None:
            time.sleep(0.05)
            if not (status := self._insist(job, lambda: self._clients.status(job))):
                break
            if reopened and status["version"] > reopened["version"]:
                return True
            if stalled and status["state"] == "running":
                # Reseeding also raises the epoch, and a short stall need not.
                reopened = reopened or (status if status["epoch"] > stalled["epoch"] else None)
                stalled = None
            elif status["state"] == "stalled":
                stalled = stalled or running
            if status["state"] == "running":
                running = status
        return False

    def _run_ordinary_job(self, choices):
        loss, method = next(self._kinds)
        warm_start = self._earlier if loss == "poisson" and choices.random() < 0.5 else None
        time_limit_s = None if (loss, method) == ("poisson", "elastic") else self._time_limit_s
        kind = Trial(loss, method, "wait", upload=choices.random() < 0.3, gridless=choices.random() < 0.3)
        if job := self._submit(kind, warm_start, time_limit_s, choices):
            self._follow(job, loss == "poisson", choices)

    def _submit(self, kind, warm_start, time_limit_s, choices):
        splits = 2 if self._blocks % 2 == 0 and choices.random() < 0.3 else 1
        job = self._clients.submit(
            loss=kind.loss,
            method=kind.method,
            week=int(warm_start is not None),
            warm_start=warm_start,
            upload=kind.upload,
            ranks=kind.ranks,
            grid=None if kind.gridless else (self._blocks // splits, splits, 1, 1),
            owners=choices.choice([2, 3]),
            seed=choices.randrange(1000),
            time_limit=time_limit_s,
        )
        if job is None:
            time.sleep(1)
        return job

    def _follow(self, job, warms_others, choices):
        clients, whim = self._clients, choices.random()
        if whim < 0.2 and self._insist(job, lambda: self._status_with(job, "version")):
            if whim < 0.1:
                self._insist(job, lambda: self._delete(job))
                return
            if self._insist(job, lambda: clients.cancel(job)):
                self._insist(job, lambda: clients.restart(job) or self._has_result(job))
        if self._collect(job, warms_others) and whim > 0.7:
            self._insist(job, lambda: self._delete(job))

    def _collect(self, job, warms_others):
        """Waits for the job's end, and exports its result if it has one."""
        status = self._insist(job, lambda: self._status_with(job, "ended"))
        if not status or status["state"] == "failed" or not status["version"]:
            return False
        result = self._insist(job, lambda: self._clients.export(job, keep=warms_others))
        if warms_others:
            self._earlier = result
        return True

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
