"""Asks a machine's kernel whether it is there, by beginning a connection to one of its nodes."""

import asyncio
import errno
import socket

from elastic_cp.cluster.network.sockets import family_of, split_address

LOOKUP_S = 0.1
_NO_ROUTE = (errno.EHOSTUNREACH, errno.ENETUNREACH, errno.EHOSTDOWN, errno.ETIMEDOUT)


async def ping(address: str) -> None:
    """A refusal is an answer too. It also returns if it cannot tell, for want of a socket or of the name."""
    loop, (host, port) = asyncio.get_running_loop(), split_address(address)
    try:
        async with asyncio.timeout(LOOKUP_S):
            found = await loop.getaddrinfo(host, port, family=family_of(host), type=socket.SOCK_STREAM)
        with socket.socket(family_of(host)) as sock:
            sock.setblocking(False)
            await loop.sock_connect(sock, found[0][-1])
    except OSError as error:
        if error.errno in _NO_ROUTE:
            await asyncio.Future()
