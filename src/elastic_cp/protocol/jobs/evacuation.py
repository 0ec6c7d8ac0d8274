"""When a job leaves a machine that is slow or about to stop, without waiting for its next save.

It then goes on as if the machine were lost, except that its input and its copies can still be read.
"""

import math
from collections import Counter

from elastic_cp.protocol.assignment.range_assignment import can_reassign
from elastic_cp.protocol.assignment.reassignment import COST_S, fixed_cost_s
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import JobRecord, Layout
from elastic_cp.protocol.core.stored import UNSAVED
from elastic_cp.protocol.epochs.view import View, some
from elastic_cp.protocol.load.copies import reading_s
from elastic_cp.protocol.load.remote_reads import can_lend
from elastic_cp.protocol.nodes.speeds import PLAINLY_SLOW, described

WAITED_SHARE = 0.25
"""Of what a move costs. So much is first lost by staying, in case the machine recovers or the job ends."""
FETCHING_SHARE = 0.25
"""Of a load's time, what it takes to fetch a stored block and refit its rows."""
NEARLY_READ = 0.75
MOVE_PASSES = 5.0
"""What a move costs in training: fetching and refitting, and two rounds until convergence can be seen."""
TRUSTED_FOR_MOVES = 3.0
"""A forecast of the end is not believed once the machine has cost as much as so many moves."""


def why_move(view: View, slow_for_s: float) -> str | None:
    """`slow_for_s` is for how long the view has had `slow_workers`."""
    members, record, read = view.cluster.members, view.writer.record, _share_read(view)
    leaving = [node for node in view.workers if node.incarnation in members.roster.leaving]
    has_others = len({node.machine for node in members.usable() if node.works}) >= 2 if leaving else False
    if has_others and read < NEARLY_READ and not _have_input(view, leaving):
        return f"{some(sorted({node.machine for node in leaving}))} is stopping"
    if not (slow := slow_workers(view)):
        return None
    if view.spec.change and (
        view.writer.phase == "save" or (view.writer.phase == "build" and view.writer.done is not None)
    ):
        return None  # `changes/write_pace.py` knows how much is left.
    machine = min(sorted({node.machine for node in slow}), key=members.slow.__getitem__)
    if can_reassign(view):
        return described(machine, members.slow[machine]) if _pays(view, machine, slow_for_s) else None
    is_stored = is_past_input(record)
    lends = all(
        can_lend(each, slow) for each in view.cluster.allocation.sources(view.epoch.job) if each.machines
    )
    if not (is_stored or lends) and read > 1 - NEARLY_READ and _have_input(view, slow):
        return None  # It would have to read its input again.
    lost_s = slow_for_s * (1 - members.slow[machine] * _burden(view, slow))
    cost_s = _reading_s(view) * (FETCHING_SHARE if is_stored else read)
    if machine == view.cluster.host.me.machine:
        cost_s = 0.0  # It gives up the lead, which ends the epoch anyway.
    has_cost_enough = lost_s >= WAITED_SHARE * cost_s + (cost_s and fixed_cost_s(view) - COST_S)
    return described(machine, members.slow[machine]) if has_cost_enough else None


def _pays(view: View, machine: str, slow_for_s: float) -> bool:
    """Whether the machine would hold up the passes that are left for longer than a move takes.

    Among many nodes it must first have cost as much, since it may recover. Only a plainly slow one interrupts
    the last save, since others would have to refit and score its slices.
    """
    speed, phase = view.cluster.members.slow[machine], view.writer.phase
    if phase not in ("train", "save") and not view.writer.record.warm_start:
        return True  # Beside a search.
    lost_s, cost_s = slow_for_s * (1 - speed), fixed_cost_s(view) + MOVE_PASSES * view.pass_s
    if lost_s < fixed_cost_s(view) - COST_S:
        return False
    if phase == "save":
        return speed <= PLAINLY_SLOW
    if not view.pass_s or lost_s >= TRUSTED_FOR_MOVES * cost_s:
        return True
    return view.passes_left * view.pass_s * (1 / speed - 1) > cost_s


def slow_workers(view: View) -> list[Member]:
    """Those that the job's next epoch would do without."""
    if not view.cluster.members.slow:
        return []
    passed_over = view.cluster.allocation.passed_over(view.epoch.job)
    return [node for node in view.workers if node in passed_over]


def is_past_input(record: JobRecord) -> bool:
    """Whether the job can move to other nodes without any one machine's input."""
    return record.layout is not None and (record.layout.loaded or are_stored(record.layout))


def are_stored(layout: Layout) -> bool:
    return layout.blocks is not None and UNSAVED not in layout.blocks.files


def _have_input(view: View, nodes: list[Member]) -> bool:
    """That no other machine has."""
    machines, sources = {node.machine for node in nodes}, view.cluster.allocation.sources(view.epoch.job)
    return any(source.machines and machines.issuperset(source.machines) for source in sources)


def _share_read(view: View) -> float:
    phase = view.writer.phase
    return 0.0 if phase in ("list", "survey") else (view.writer.done or 0.0) if phase == "shuffle" else 1.0


def _reading_s(view: View) -> float:
    record = view.writer.record
    if record.layout is None:
        return view.writer.seconds() - record.seconds.get("list", 0.0)
    return reading_s(record)


def _burden(view: View, slow: list[Member]) -> float:
    """The busiest machine's work after the move, over what it has now. A load would be cut anew."""
    if view.writer.record.layout is None:
        return 1.0
    members = view.cluster.members
    nodes = Counter(node.machine for node in members.usable() if node.works and not members.is_slow(node))
    homeless = min(len(slow), max(0, len(view.blocks) - nodes.total()))
    return 1 + math.ceil(homeless / len(nodes)) * len(nodes) / nodes.total()
