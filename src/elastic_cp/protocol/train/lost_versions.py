"""A fit that has lost every copy of a part of its latest version goes on from its workers' newer rows.

It stalls first, since the holders may only be late. It never goes on from anything older than that version.
"""

from elastic_cp.protocol.epochs.stalls import AwaitingHolders
from elastic_cp.protocol.epochs.view import View

HOLDERS_AWAITED_S = 15.0


def await_holders(view: View, loss: str) -> None:
    """`loss` is the stall's reason, which begins alike for as long as it is of one version."""
    beginning, time = loss.partition(" of shard")[0], view.cluster.host.wall_clock()
    said = (
        event.time for event in view.writer.record.events if event.text.startswith(f"stalled: {beginning} ")
    )
    if (waited_s := abs(time - next(said, time))) < HOLDERS_AWAITED_S:
        raise AwaitingHolders(loss, HOLDERS_AWAITED_S - waited_s)
