"""How the ranks of a job share its time limit.

Rules:
- Each rank in turn has an even share of the time that is left when it begins, for its search and its
  training. What it does not use goes to the later ones.
- A share follows from the job's record, so every epoch of a rank has the same.
"""

from typing import NamedTuple

from elastic_cp.protocol.epochs.view import View


class Share(NamedTuple):
    limit_s: float
    """With its part of the loading."""
    left_s: float


def of_the_rank(view: View) -> Share | None:
    """That of the rank under way, if the job has a limit."""
    record, limit_s = view.writer.record, view.spec.time_limit_s
    if limit_s is None:
        return None
    waiting, loading_s = (
        len(record.ranks) - len(record.finals),
        sum(record.seconds.values()) - record.fit_seconds,
    )
    earlier_s = max((line.seconds for line in record.versions if line.rank in record.finals), default=0.0)
    began_s = loading_s + earlier_s
    ends_s = began_s + (limit_s - began_s) / waiting
    return Share((limit_s - earlier_s) / waiting, ends_s - view.writer.seconds())


def left_but_for_s(view: View, kept_back: float) -> float | None:
    """What is left of the rank's share, less this part of all of it."""
    share = of_the_rank(view)
    return None if share is None else max(0.0, share.left_s - kept_back * share.limit_s)
