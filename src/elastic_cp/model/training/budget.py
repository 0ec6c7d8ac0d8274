"""How much work a period holds: the same rules for every loss."""

import math
import time
from collections.abc import Callable, Iterator, Sequence

from elastic_cp.model.exchange import Plan
from elastic_cp.model.losses import loss_of
from elastic_cp.model.problem import Problem, Settings
from elastic_cp.model.solvers.steps import are_listed

REFIT_SHARE = 1 / 4
"""Of a time limit: what the search leaves for a refit of the slice mode, and the most that one may take."""
REFIT_GRACE_S = 0.5
"""Beyond its time. That lets a small block make its first round, which gains the most."""
SLOW_REFIT_SHARE = 3 / 4
"""What it leaves under a log link on a sparse tensor, whose slices need many rounds."""
SIGNED_SHARE = 1 / 2
"""What it leaves under the signed losses, whose first passes gain more than further trials."""
LEAST_SLICES_PER_ROW = 160
"""Of the longest shared mode, in a share. Fewer would be learnt by heart, which takes passes to undo."""
LEAST_SHARE_ENTRIES = 1 << 22
"""In a block. Shares cost two exchanges more, which shorter periods would not make up for."""
LONG_PASS_ENTRIES = 1 << 24
"""For each thread. A pass over so many takes longer than an exchange."""
MANY_SLICES = 1 << 15
"""With fewer, a group may be a handful of them whose gain on the null model is near zero."""


def is_large(problem: Problem) -> bool:
    return problem.totals.nnz >= LONG_PASS_ENTRIES


def has_long_passes(problem: Problem) -> bool:
    return problem.totals.nnz >= LONG_PASS_ENTRIES * problem.blocks * problem.threads


def share_after_search(problem: Problem) -> float:
    if loss_of(problem).signed:
        return SIGNED_SHARE
    is_slow = loss_of(problem).log_link and not are_listed(problem.shape, problem.totals.nnz)
    return SLOW_REFIT_SHARE if is_slow else REFIT_SHARE


def least_part_of_slices(problem: Problem) -> float:
    rows = max(size for mode, size in enumerate(problem.shape) if mode != problem.slice_mode)
    return LEAST_SLICES_PER_ROW * rows / problem.shape[problem.slice_mode]


def first_share(problem: Problem) -> float:
    """The part of the slices that a fit begins with. The start's error is larger than such a sample's."""
    settings = problem.settings
    counts_passes = settings.method in ("elastic", "sync") and not (settings.period or settings.batch)
    if problem.warm or not (loss_of(problem).by_counts and problem.has_private_slices and counts_passes):
        return 1.0
    return max(least_part_of_slices(problem), LEAST_SHARE_ENTRIES * problem.blocks / problem.totals.nnz)


class Budget:
    """Counts one period's work. Make it when `train` starts, and run mini-batches while `more()`.

    `entries` is the number of nonzeros in a pass, and `batch` the replica's own choice of mini-batch.
    A period of `sync` is one mini-batch, so there the plan's passes set the batch.
    """

    def __init__(
        self, settings: Settings, plan: Plan, entries: int, batch: int, stopped: Callable[[], bool]
    ) -> None:
        planned = math.ceil(plan.passes * entries)
        if settings.method == "sync":
            self.batch = max(1, min(settings.batch or planned, entries))
            self.planned = self.batch
        else:
            self.batch = max(1, min(settings.batch or batch, entries))
            self.planned = settings.period * self.batch if settings.period else planned
        self.done = self._spared = 0
        # The job's own periods are short, but one that the user gave may be of any length.
        self._longest_s = plan.seconds if settings.period and plan.seconds is not None else math.inf
        self._plan = plan
        self._entries = entries
        self._stopped = stopped
        self._start = time.monotonic()

    @property
    def seconds(self) -> float:
        return time.monotonic() - self._start

    @property
    def passes(self) -> float:
        return self.done / self._entries if self._entries else self._plan.passes

    @property
    def is_overdue(self) -> bool:
        return self._plan.seconds is not None and self.seconds > max(self._plan.seconds, 0) + REFIT_GRACE_S

    def spend(self, entries: int) -> None:
        self.done += entries

    def spare(self, entries: int) -> None:
        """Of the period's, which were visited before its first mini-batch."""
        self.done = self._spared = entries

    def rounds(self, efforts: Sequence[int]) -> Iterator[int]:
        """Those of a refit that are made: the first, and each next one if time is left for half of it."""
        allowed_s, spent = self._plan.seconds, 0
        for effort in efforts:
            if spent and allowed_s is not None and self.seconds * (1 + effort / spent / 2) > allowed_s:
                return
            yield effort
            spent += effort

    def more(self) -> bool:
        """Whether to run another mini-batch. A block with entries always runs one."""
        if self._entries == 0 or self.done >= self.planned:
            return False
        return self.done == self._spared or not (self._stopped() or self.seconds >= self._longest_s)
