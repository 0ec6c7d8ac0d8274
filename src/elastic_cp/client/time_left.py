"""How long the step under way will still take, at its pace so far."""

from elastic_cp.client.wording import duration

_LEAST_S, _LEAST_SHARE = 3.0, 0.02
"""Less of a step says too little of its pace."""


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
