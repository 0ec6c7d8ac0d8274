"""What a node is asked about its machine."""

from elastic_cp.protocol.core.ports import Member, Request


class GetSpeed(Request[float | None], frozen=True):
    """None if the node has hardly worked since it was last asked."""

    urgent = True
    trial_s: float = 0.0
    """For so long it first keeps a thread busy, and only that time counts."""


class EnterSlow(Request[bool], frozen=True):
    """From a slow leader to a quicker node, which enters the machine in the roster."""

    urgent = True
    machine: str
    share: float
    term: int


class EndWork(Request[None], frozen=True):
    """To a slow node that a job has left, so that it has its processor for handing its blocks out."""

    urgent = True
    job: str
    before_epoch: int


class Leave(Request[list[str]], frozen=True):
    """From a machine that is to stop, to one of its nodes. The reply says what was not handed over."""

    nodes: tuple[Member, ...]
    grace_s: float
