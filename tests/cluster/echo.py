"""A stand-in for the protocol's node, so that the plumbing is tested alone. Also an entry script."""

import asyncio

import numpy as np

from elastic_cp.cluster.processes import parent
from elastic_cp.protocol.core.ports import Member, Request

ENTRY = (__file__,)


class Echo(Request[np.ndarray], frozen=True):
    rows: np.ndarray


class WhoAreYou(Request[Member], frozen=True):
    urgent = True


class EchoNode:
    def __init__(self, host):
        self.host = host

    async def handle(self, request):
        return request.rows if isinstance(request, Echo) else self.host.me

    async def run(self):
        await asyncio.Event().wait()


if __name__ == "__main__":
    parent.main(EchoNode)
