"""Runs one etcd process, with the settings that the ledger needs."""

import asyncio
import contextlib
import ctypes
import os
import re
import shutil
import signal
import subprocess
import sys
import zlib
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from elastic_cp.cluster.config import ClusterConfig, Keys
from elastic_cp.cluster.network import sockets
from elastic_cp.errors import InputError
from elastic_cp.protocol.core.tasks import beside

STOP_S = 3.0
GARBAGE_PERCENT = 25
"""Of what etcd holds, which is its last 5,000 writes of any size. Go's default of 100 doubles that."""
LEAST_PATCH = {(3, 4): 21, (3, 5): 8, (3, 6): 6}
"""The first safe release of each series of etcd that the ledger can use.

3.3 lacks flags that are used here. Before 3.4.21, a single member confirms a write before it is on the disk
(etcd's issue 14370). 3.5 turned TLS 1.3 off at first. An early 3.6 can panic after members were replaced
(issue 20340). 3.7 lists keys from its memory, so the checks for damage would no longer read the disk.
"""
_PR_SET_PDEATHSIG = 1

Watch = Callable[[asyncio.subprocess.Process], Awaitable[object]]


@dataclass(frozen=True)
class Program:
    path: str
    release: tuple[int, ...]


def find_program(name: str | Path) -> Program:
    """Refuses releases that would start, but never serve, or lose writes."""
    path = shutil.which(name)
    if path is None:
        raise InputError(
            f"this machine is a ledger host, but has no program {name};"
            " install etcd (Debian: etcd-server), or give its path with --etcd"
        )
    said = subprocess.run([path, "--version"], capture_output=True, env=_without_etcd_settings()).stdout
    release, go = _numbers(rb"etcd Version: (\d+)\.(\d+)\.(\d+)", said), _numbers(rb"go(\d+)\.(\d+)", said)
    which = f"etcd {'.'.join(map(str, release))}" if release else "not etcd"
    if () < go < (1, 13):
        which += ", built without TLS 1.3"
    elif any(release[:2] == series and release[2] >= patch for series, patch in LEAST_PATCH.items()):
        return Program(path, release)
    usable = ", or ".join(f"{a}.{b}.{patch} or a later {a}.{b}" for (a, b), patch in LEAST_PATCH.items())
    raise InputError(f"{path} is {which}; the ledger needs etcd {usable}")


def _numbers(pattern: bytes, text: bytes) -> tuple[int, ...]:
    found = re.search(pattern, text)
    return tuple(map(int, found.groups())) if found else ()


def _without_etcd_settings() -> dict[str, str]:
    """etcd refuses to start if the environment repeats a flag, and would call its peers through a proxy."""
    return {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("ETCD_") and not name.lower().endswith("_proxy")
    }


@dataclass(frozen=True)
class LedgerHost:
    """A machine that runs a member of the ledger."""

    member_name: str = field(compare=False)
    """By its place in the list, which changes if it was added beside another."""
    hostname: str
    port: int

    @property
    def client_address(self) -> str:
        return sockets.join_address(self.hostname, self.port)

    @property
    def peer_url(self) -> str:
        return f"https://{sockets.join_address(self.hostname, self.port + 1)}"

    @property
    def founding_port(self) -> int:
        return self.port + 2

    @property
    def gate_address(self) -> str:
        return sockets.join_address(self.hostname, self.founding_port)


def ledger_hosts_of(config: ClusterConfig) -> list[LedgerHost]:
    addresses = map(sockets.split_address, config.ledger_hosts)
    return [LedgerHost(f"ledger-{number}", *address) for number, address in enumerate(addresses)]


@dataclass(frozen=True)
class EtcdProcess:
    program: Program
    host: LedgerHost
    listen: str
    folder: Path
    keys: Keys
    also_listen: tuple[str, ...] = ()
    """For callers on this machine, where its own name has a loopback address."""

    @property
    def addresses(self) -> tuple[str, ...]:
        return self.listen, *self.also_listen

    @property
    def setup(self) -> str:
        """Changes with an upgrade of etcd, or of the settings that it is given."""
        names = " ".join(self._flags((), None)).encode()
        return f"{'.'.join(map(str, self.program.release))} {zlib.crc32(names):08x}"

    @property
    def _peer_files(self) -> tuple[Path, Path]:
        return self.folder / "peer-authority.pem", self.folder / "peer-certificate.pem"

    def check_ports(self) -> None:
        """Raises OSError if one is taken, which must not be mistaken for damaged data."""
        for address in self.addresses:
            sockets.listen(address, self.host.port).close()
        sockets.listen(self.listen, self.host.port + 1).close()

    async def run(
        self, members: Sequence[LedgerHost], founding_token: str | None = None, watch: Watch | None = None
    ) -> int:
        """Returns the exit status. Once there is a log, neither the members nor the token count."""
        return await self._run(self._flags(members, founding_token), watch)

    async def run_alone(self, client_port: int, peer_port: int) -> int:
        """Removes all other members, and takes a snapshot at every chance, on ports that nobody calls."""
        private = {
            "listen-client-urls": _urls([self.listen], client_port),
            "listen-peer-urls": _urls([self.listen], peer_port),
            "force-new-cluster": "true",
            "snapshot-count": 1,
        }
        return await self._run(self._flags([self.host], None) | private)

    async def _run(self, flags: dict[str, object], watch: Watch | None = None) -> int:
        # Imported here so that clients do not pay for the library that signs.
        from elastic_cp.cluster.ledger import peer_certificates

        peer_certificates.write(self.keys, self.host.hostname, *self._peer_files)
        process = await asyncio.create_subprocess_exec(
            self.program.path,
            *(f"--{name}={value}" for name, value in flags.items()),
            stdin=asyncio.subprocess.DEVNULL,
            env={"GOGC": str(GARBAGE_PERCENT)} | _without_etcd_settings(),
            preexec_fn=_end_with_parent if sys.platform == "linux" else None,
        )
        try:
            with beside(watch(process)) if watch else contextlib.nullcontext():
                return await process.wait()
        except asyncio.CancelledError:
            with contextlib.suppress(ProcessLookupError, TimeoutError):
                process.terminate()  # Lets a leader hand over.
                await asyncio.wait_for(process.wait(), STOP_S)
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()
            raise

    def _flags(self, members: Sequence[LedgerHost], founding_token: str | None) -> dict[str, object]:
        tls = {
            "cert-file": self.keys.certificate,
            "key-file": self.keys.private_key,
            "trusted-ca-file": self.keys.authority,
            "client-cert-auth": "true",
        }
        peer_authority, peer_certificate = self._peer_files
        peer_tls = tls | {"cert-file": peer_certificate, "trusted-ca-file": peer_authority}
        experimental = "experimental-" if self.program.release < (3, 6) else ""
        return {
            "name": next((host for host in members if host == self.host), self.host).member_name,
            "data-dir": self.folder,
            "listen-client-urls": _urls(self.addresses, self.host.port),
            "listen-peer-urls": _urls([self.listen], self.host.port + 1),
            "advertise-client-urls": f"https://{self.host.client_address}",
            "initial-advertise-peer-urls": self.host.peer_url,
            "initial-cluster": ",".join(f"{host.member_name}={host.peer_url}" for host in members),
            "initial-cluster-state": "new" if founding_token else "existing",
            "initial-cluster-token": founding_token or "unused",
            **tls,
            **{f"peer-{name}": value for name, value in peer_tls.items()},
            # A host may call from another address than its certificate names.
            f"{experimental}peer-skip-client-san-verification": "true",
            "pre-vote": "true",  # A member that returns must not depose the leader.
            # The check would refuse to add a member back while another of five is down.
            "strict-reconfig-check": "false",
            "auto-compaction-mode": "periodic",
            "auto-compaction-retention": "1m",  # Old revisions are never read.
            "quota-backend-bytes": 8 << 30,
            "max-request-bytes": 10 << 20,  # Above the largest value. Some releases cannot replay more.
            "snapshot-count": 5000,  # Entries stay in memory until a snapshot, and manifests are large.
            "logger": "zap",
            "log-level": "error",
        }


def _urls(addresses: Sequence[str], port: int) -> str:
    return ",".join(f"https://{sockets.join_address(address, port)}" for address in addresses)


def _end_with_parent() -> None:
    """An orphaned member would hold the ports and the folder against its successor."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
