"""Writing a file to its keepers, and the moment at which it counts as saved."""

from collections.abc import Awaitable, Callable, Collection, Sequence

from elastic_cp.protocol.core.ports import Refused, Unreachable
from elastic_cp.protocol.core.tasks import Scope, Signal
from elastic_cp.protocol.core.zones import Zoned, only_zone
from elastic_cp.protocol.storage.messages import Keeper

SAVED_AT_COPIES = 2


def is_saved(holders: Collection[Zoned], keepers: Collection[Zoned]) -> bool:
    """On two machines, which share a zone only if all the keepers do."""
    return len(holders) >= SAVED_AT_COPIES and only_zone(holders) == only_zone(keepers)


async def replicate(
    put: Callable[[Keeper], Awaitable[None]], keepers: Sequence[Keeper], copies: int, scope: Scope
) -> tuple[str, ...]:
    """Starts `copies` copies, and returns the holders once the file is saved. The rest follow within `scope`.

    Keepers must be on different machines. One that fails is replaced by the next: the next in another zone,
    if the other copies share one.
    """
    waiting = list(keepers)
    chosen: list[Keeper] = []
    holders: list[Keeper] = []
    failures: list[str] = []
    changed = Signal()
    busy = copies

    async def make_copy() -> None:
        nonlocal busy
        try:
            while waiting:
                shared = only_zone(chosen)
                keeper = next((each for each in waiting if shared and each.zone != shared), waiting[0])
                waiting.remove(keeper)
                chosen.append(keeper)
                try:
                    await put(keeper)
                except (Refused, Unreachable) as error:
                    chosen.remove(keeper)
                    failures.append(f"{keeper.id}: {error}")
                else:
                    holders.append(keeper)
                    return
        finally:
            busy -= 1
            changed.notify()

    tasks = [scope.spawn(make_copy()) for _ in range(copies)]
    await changed.until(lambda: is_saved(holders, keepers) or not busy)
    if not is_saved(holders, keepers):
        for task in tasks:
            if task.done() and not task.cancelled():
                task.result()  # A bug must not pass for a full disk, which is waited out.
        failures.sort()
        if len(holders) >= SAVED_AT_COPIES:
            failures.insert(0, f"one must be outside zone {only_zone(holders)}")
        raise Refused("disk", "; ".join(failures) or "fewer than two machines can keep files")
    return tuple(holder.id for holder in holders)
