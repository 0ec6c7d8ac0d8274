"""How long a step or a fit will still take, at its pace so far."""

import math

from elastic_cp.client.status import Status
from elastic_cp.client.wording import duration

_LEAST_S, _LEAST_SHARE = 3.0, 0.02
"""Less of a step says too little of its pace."""
_USUAL_WORK_A_SECOND, _USUAL_PERIODS, _USUAL_FALL = 1e9, 6, math.log(5)
"""Until a fit has shown its own: a node's nonzeros times the rank, and the residual's fall in a period."""
_MOST_RESIDUALS = 64


class TimeLeft:
    def __init__(self) -> None:
        self._step: object = None
        self._first_s = self._first_done = 0.0

    def words(self, step: object, done: float | None, now_s: float) -> str:
        """To end a line of progress with. Empty while it cannot be told."""
        left_s = self.seconds(step, done, now_s)
        return "" if left_s is None else f", about {duration(left_s)} left in this step"

    def seconds(self, step: object, done: float | None, now_s: float) -> float | None:
        if done is None or step != self._step or done < self._first_done:
            self._step, self._first_s, self._first_done = step, now_s, done or 0.0
            return None
        spent_s, gained = now_s - self._first_s, done - self._first_done
        if spent_s < _LEAST_S or gained < _LEAST_SHARE or done >= 1:
            return None
        return (1 - done) / gained * spent_s


class FitPace:
    """How long a running fit will still take, from itself alone. journal/the-gateway.md has its errors."""

    def __init__(self) -> None:
        self._rank = 0
        self._residuals: list[tuple[float, float]] = []
        """Seconds of fitting, and the logarithm of the residual, which is at most 0 once it has converged."""

    def seconds(self, job: Status, nodes: int) -> float | None:
        if job.state != "running" or job.fit_seconds is None or not job.nnz:
            return None
        if job.phase == "search" and job.version is not None:  # A status has the rank that was last saved.
            self._rank = min((own for own in job.ranks if own > job.rank), default=job.rank)
        told, rank = job.controller, max(self._rank, job.rank)
        pass_s = told.get("pass_seconds") or job.nnz * rank / (_USUAL_WORK_A_SECOND * max(nodes, 1))
        period_s = pass_s * told.get("period_passes", 1.0)
        if 0 < (residual := told.get("residual", 0.0)) < math.inf:
            left_s = period_s + self._until_converged(job.fit_seconds, max(math.log(residual), 0), period_s)
        else:
            self._residuals.clear()
            left_s = _USUAL_PERIODS * period_s + (job.phase == "search") * max(job.fit_seconds, _LEAST_S)
        if job.loss_name != "poisson":  # Their residuals fall by fits and starts.
            left_s = max(left_s, job.fit_seconds / 2)
        ranks_done = sum(own for own in job.ranks if own <= rank)
        return left_s + (job.fit_seconds + left_s) * (sum(job.ranks) - ranks_done) / max(ranks_done, 1)

    def _until_converged(self, now_s: float, residual: float, period_s: float) -> float:
        """At the pace of the later half of what was seen. One that stands still takes as long again."""
        if not self._residuals or self._residuals[-1][1] != residual:
            self._residuals = [*self._residuals[-_MOST_RESIDUALS:], (now_s, residual)]
        (then_s, then), (last_s, _) = self._residuals[(len(self._residuals) - 1) // 2], self._residuals[-1]
        if last_s <= then_s:
            return residual / _USUAL_FALL * period_s
        return min(residual * (last_s - then_s) / max(then - residual, 1e-9), max(now_s, period_s * residual))
