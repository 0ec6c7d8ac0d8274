"""What a node's death for lack of memory means for the job that was using it."""

from msgspec.structs import replace

from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import ACTIVE, Event, JobRecord, MemoryKill

MOST_EPOCHS_WITHOUT_VERSION = 3
"""Nodes are started again, so a job that is too large would otherwise kill them for ever."""
KEPT_KILLS = 32


def with_memory_kill(record: JobRecord, successor: Member, time: float) -> JobRecord:
    """`successor` is the killed node's next start."""
    if record.state not in ACTIVE or any(k.incarnation == successor.incarnation for k in record.memory_kills):
        return record
    kill = MemoryKill(successor.id, successor.incarnation, record.epoch, record.version)
    # Of one epoch's kills only the last few are kept, or a mass death would push earlier epochs out.
    earlier = [each for each in record.memory_kills if each.epoch != kill.epoch]
    same_epoch = [each for each in record.memory_kills if each.epoch == kill.epoch]
    kills = (*earlier, *same_epoch[-3:], kill)[-KEPT_KILLS:]
    text = f"{successor.id} was killed for lack of memory"
    record = replace(record, memory_kills=kills)
    if len({each.epoch for each in kills if each.version == record.version}) >= MOST_EPOCHS_WITHOUT_VERSION:
        reason = f"nodes keep being killed for lack of memory ({successor.id})"
        reason += "; use more memory or a lower rank"
        record, text = record.given_up("failed", reason), f"failed: {reason}"
    return record.with_event(Event(time, "failure", text))
