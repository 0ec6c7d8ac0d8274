"""Works out where a real machine stands in the network."""

import contextlib
import ipaddress
import socket
from collections.abc import Sequence

from elastic_cp.cluster.network import sockets
from elastic_cp.errors import InputError


def resolve(host: str) -> str:
    """An IPv4 address if the name has one."""
    try:
        found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError) as error:
        raise InputError(f"cannot find the address of {host}: {error}") from error
    return str(min(found, key=lambda entry: entry[0] != socket.AF_INET)[4][0])


def resolve_those_known(hosts: Sequence[str]) -> dict[str, str]:
    """A ledger host that is down may have lost its name too, and this machine must still start."""
    addresses = {}
    for host in hosts:
        with contextlib.suppress(InputError):
            addresses[host] = resolve(host)
    return addresses


def is_loopback(address: str) -> bool:
    return ipaddress.ip_address(address).is_loopback


def aliases(own_name: str, listen: str) -> tuple[str, ...]:
    """Where else this machine must listen to be found by its own name, which Debian gives 127.0.1.1."""
    found = resolve_those_known([own_name]).get(own_name, listen)
    is_covered = found == listen or ipaddress.ip_address(listen).is_unspecified
    return (found,) if is_loopback(found) and not is_covered else ()


def source_toward(address: str) -> str | None:
    """The address from which this machine would call there. Nothing is sent."""
    try:
        with socket.socket(sockets.family_of(address), socket.SOCK_DGRAM) as probe:
            probe.connect((address, 1))
            return str(probe.getsockname()[0])
    except OSError:
        return None


def is_mine(address: str) -> bool:
    return is_loopback(address) or source_toward(address) == address


def default_address(ledger_addresses: Sequence[str]) -> str:
    """Loopback comes last, because many systems give their own name a loopback address."""
    for address in sorted(ledger_addresses, key=is_loopback):
        if source := source_toward(address):
            return source
    raise InputError("this machine has no route to any ledger host; check their names, or give --address")
