"""Opens a node's connections before a job needs them, and keeps any tunnel under them awake.

Each costs milliseconds of TLS. Only speed depends on this.
"""

import asyncio
import zlib

from elastic_cp.protocol.core.peers import Greet, Peers, ask
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.nodes.heartbeat_sender import Following

GREET_EVERY = 2.0
"""In patiences. The nodes' turns are spread over this time, and so are their handshakes."""


async def keep_greeting(me: Member, peers: Peers, following: Following) -> None:
    """Its row and column of the mesh, its neighbours in the tree, and those with which it shares files."""
    turn = zlib.crc32(me.id.encode()) / 2**32
    while True:
        await asyncio.sleep(turn * GREET_EVERY * following.pulse.patience_s)
        patience_s, around = following.pulse.patience_s, following.neighbours
        following.hurry()  # It needs its own way up for news, and learns here if that is cut.
        if around.peers is not None:
            others = [*around.peers, *(around.tops if following.leads else around.children)]
            await every(ask(peers, other, Greet(), patience_s) for other in dict.fromkeys(others))
        await asyncio.sleep((1 - turn) * GREET_EVERY * patience_s)
