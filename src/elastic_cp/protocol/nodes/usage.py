"""How full a node's memory and disk are, for display alone."""

import contextlib

import msgspec

from elastic_cp.protocol.core.ports import Host, Request


class Usage(msgspec.Struct, frozen=True):
    resident_bytes: int
    disk_bytes: int
    free_bytes: int
    """0 on a disk that has failed."""


class GetUsage(Request[Usage], frozen=True):
    pass


async def tell_usage(host: Host, _: GetUsage) -> Usage:
    free_bytes = 0
    with contextlib.suppress(OSError):
        free_bytes = await host.disk.free_bytes()
    return Usage(host.resident_bytes(), host.disk_bytes, free_bytes)
