"""Writing a file to its replica holders, and the moment at which it counts as saved."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Sequence

from elastic_cp.protocol.core.peers import Caller, ask
from elastic_cp.protocol.core.ports import Refused, Unreachable
from elastic_cp.protocol.core.tasks import Scope, Signal, beside, every, now
from elastic_cp.protocol.core.watched_disk import GetDiskWait
from elastic_cp.protocol.core.zones import Zoned, only_zone
from elastic_cp.protocol.storage.messages import ReplicaHolder

SAVED_AT_COPIES = 2
SLOW_COPY_S = 1.0
"""No machine is asked beside a slow one before this."""
SLOWER = 4.0
"""A slow disk takes so many times as long as the first copy. If all are busy, more copies do not help."""


def is_saved(holders: Collection[Zoned], replica_holders: Collection[Zoned]) -> bool:
    """On two machines, which share a zone only if all the replica holders do."""
    return len(holders) >= SAVED_AT_COPIES and only_zone(holders) == only_zone(replica_holders)


async def replicate(
    put: Callable[[ReplicaHolder], Awaitable[None]],
    replica_holders: Sequence[ReplicaHolder],
    copies: int,
    scope: Scope,
    caller: Caller | None = None,
) -> tuple[str, ...]:
    """Starts `copies` copies, and returns the holders once the file is saved. The rest follow within `scope`.

    Replica holders must be on different machines. One that fails is replaced by the next: the next in another
    zone, if the other copies share one. One more is asked if the file waits only for slow disks, which
    the `caller` finds out.
    """
    waiting = list(replica_holders)
    chosen: list[ReplicaHolder] = []
    holders: list[ReplicaHolder] = []
    failures: list[str] = []
    changed = Signal()
    busy = copies

    async def make_copy() -> None:
        nonlocal busy
        try:
            while waiting:
                shared = only_zone(chosen)
                replica_holder = next(
                    (each for each in waiting if shared and each.zone != shared), waiting[0]
                )
                waiting.remove(replica_holder)
                chosen.append(replica_holder)
                try:
                    await put(replica_holder)
                except (Refused, Unreachable) as error:
                    chosen.remove(replica_holder)
                    failures.append(f"{replica_holder.id}: {error}")
                else:
                    holders.append(replica_holder)
                    return
        finally:
            busy -= 1
            changed.notify()

    def would_save(replica_holder: ReplicaHolder) -> bool:
        return replica_holder not in holders and is_saved([*holders, replica_holder], replica_holders)

    async def writing_s(replica_holder: ReplicaHolder) -> float:
        wait = await ask(caller, replica_holder.address, GetDiskWait(), SLOW_COPY_S) if caller else None
        return wait.writing_s if wait else 0.0

    async def go_round_slow_disks() -> None:
        nonlocal busy
        began = now()
        await changed.until(lambda: holders)
        slow_s = max(SLOW_COPY_S, SLOWER * (now() - began))
        while caller and any(map(would_save, waiting)):
            await asyncio.sleep(slow_s)
            waits_s = await every(map(writing_s, filter(would_save, chosen)))
            if min(waits_s, default=0.0) >= slow_s / 2 and any(map(would_save, waiting)):
                waiting.sort(key=lambda each: not would_save(each))
                busy += 1
                tasks.append(scope.spawn(make_copy()))

    tasks = [scope.spawn(make_copy()) for _ in range(copies)]
    with beside(go_round_slow_disks()):
        await changed.until(lambda: is_saved(holders, replica_holders) or not busy)
    if not is_saved(holders, replica_holders):
        for task in tasks:
            if task.done() and not task.cancelled():
                task.result()  # A bug must not pass for a full disk, which is waited out.
        failures.sort()
        if len(holders) >= SAVED_AT_COPIES:
            failures.insert(0, f"one must be outside zone {only_zone(holders)}")
        raise Refused("disk", "; ".join(failures) or "fewer than two machines can keep files")
    return tuple(holder.id for holder in holders)
