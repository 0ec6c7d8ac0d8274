"""Whether the blocks' copies would fill the link between two zones, and for how long."""

from elastic_cp.protocol.core.peers import TryPath, ask
from elastic_cp.protocol.core.records import Layout
from elastic_cp.protocol.core.tasks import every, now
from elastic_cp.protocol.epochs.view import View

COPIED_BYTES = 2.0
"""That cross between zones for each nonzero, both ways together."""
LEAST_COPIED_BYTES = 10e6
PROBE_BYTES, PROBES, PROBE_WAIT_S = 1 << 19, 3, 5.0
THIN_BYTES_PER_S = 15e6
"""Of one probe's way there and back. A busy node on a wide link is quicker at least once."""
LONGEST_WAIT_S = 600.0


async def copying_s(view: View, layout: Layout) -> float:
    """Zero unless a link is thin. A fit that puts them off so long loses at most half as much to them."""
    size, me = COPIED_BYTES * layout.problem.totals.nnz, view.cluster.host.me
    beyond = {node.zone: node.address for node in view.workers if node.zone != me.zone}
    if size < LEAST_COPIED_BYTES or not beyond or layout.grid.in_hash_order:  # Tiles need no copies.
        return 0.0
    byte_s = max(await every(_byte_s(view, address) for address in beyond.values()))
    return min(size * byte_s, LONGEST_WAIT_S)


async def _byte_s(view: View, address: str) -> float:
    times = []
    for _ in range(PROBES):
        began = now()
        echo = await ask(view.cluster.peers, address, TryPath(bytes(PROBE_BYTES)), PROBE_WAIT_S)
        times.append((now() - began) / (2 * PROBE_BYTES))
        if echo is None or times[-1] < 1 / THIN_BYTES_PER_S:
            return 0.0
    return min(times)
