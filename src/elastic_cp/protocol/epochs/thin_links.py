"""Whether copies would fill the link between two zones, and for how long."""

from elastic_cp.protocol.core.peers import TryPath, ask
from elastic_cp.protocol.core.tasks import every, now
from elastic_cp.protocol.epochs.view import View

LEAST_BYTES = 10e6
PROBE_BYTES, PROBES, PROBE_WAIT_S = 1 << 19, 3, 5.0
THIN_BYTES_PER_S = 15e6
"""Of one probe's way there and back. A busy node on a wide link is quicker at least once."""
LONGEST_S = 600.0


async def crossing_s(view: View, size: float) -> float:
    """What so many bytes take between zones, one way after the other. Zero unless a link is thin."""
    beyond = {node.zone: node.address for node in view.workers if node.zone != view.cluster.host.me.zone}
    if size < LEAST_BYTES or not beyond:
        return 0.0
    return min(size * max(await every(_byte_s(view, address) for address in beyond.values())), LONGEST_S)


async def _byte_s(view: View, address: str) -> float:
    times = []
    for _ in range(PROBES):
        began = now()
        echo = await ask(view.cluster.peers, address, TryPath(bytes(PROBE_BYTES)), PROBE_WAIT_S)
        times.append((now() - began) / (2 * PROBE_BYTES))
        if echo is None or times[-1] < 1 / THIN_BYTES_PER_S:
            return 0.0
    return min(times)
