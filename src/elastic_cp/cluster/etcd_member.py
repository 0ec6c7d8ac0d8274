"""Keeps this machine's etcd member running, and replaces it when its data is lost or cannot be used.

with a log      resume when `resuming` allows it
no log          take part in the founding, or else have the others remove this member and add a new one
fails at once   after three times, if the others are serving and the program is not at fault, set the data
                aside and go on with no log
"""

import asyncio
import contextlib
import hashlib
import logging
import shutil
import signal
import time
from collections.abc import Sequence
from typing import Any

import msgspec

from elastic_cp.cluster import etcd_log, files, founding, resuming, sockets
from elastic_cp.cluster.backoff import STEADY_S, Backoff
from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.etcd_ledger import EtcdLedger
from elastic_cp.cluster.etcd_process import EtcdProcess, LedgerHost
from elastic_cp.cluster.server import serve
from elastic_cp.cluster.transport import TcpNetwork
from elastic_cp.errors import InputError
from elastic_cp.protocol.core.ports import LedgerUnavailable, Position
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.tasks import first

FAILURES_BEFORE_REPLACING = 3
OTHERS_S = 6.0
NOTES_EVERY_S = 1.0
LONGEST_WAIT_S = 4.0
"""Between starts. While this member is out, one more failure may stop the ledger."""

log = logging.getLogger(__name__)


def ledger_hosts_of(config: ClusterConfig) -> list[LedgerHost]:
    addresses = map(sockets.split_address, config.file.ledger_hosts)
    return [LedgerHost(f"ledger-{number}", *address) for number, address in enumerate(addresses)]


class EtcdMember:
    def __init__(self, config: ClusterConfig, etcd: EtcdProcess) -> None:
        assert config.caller_tls is not None
        self._config = config
        self._etcd = etcd
        self._hosts = ledger_hosts_of(config)
        self._other_hosts = [host for host in self._hosts if host != etcd.host]
        addresses = [host.client_address for host in self._other_hosts]
        self._others = EtcdLedger(addresses, config.caller_tls) if addresses else None
        self._network = TcpNetwork(config.key, config.caller_tls)
        self._standing = founding.load(etcd.folder)
        self._own = EtcdLedger([sockets.join_address(etcd.listen, etcd.host.port)], config.caller_tls)
        gates = {host.hostname: host.gate_address for host in self._hosts}
        self._gate = resuming.Gate(self, self._network, etcd.host.hostname, gates)
        try:
            etcd.check_ports()
            self._listener = sockets.listen(etcd.listen, etcd.host.founding_port)
        except OSError as error:
            raise InputError(f"this machine cannot serve the ledger: {error}") from error

    async def run(self) -> None:
        try:
            async with serve(self._listener, self._gate.answer, self._config.key, self._config.server_tls):
                await self._supervise()
        finally:
            await self._network.close()
            await self._own.close()
            if self._others is not None:
                await self._others.close()

    @property
    def standing(self) -> founding.Standing:
        return self._standing

    def amend(self, **changes: Any) -> None:
        if (standing := msgspec.structs.replace(self._standing, **changes)) != self._standing:
            self._take(standing)

    async def log_end(self) -> Position | None:
        return await asyncio.to_thread(etcd_log.end_of, self._etcd.folder)

    async def others_serve(self) -> bool:
        """Whether the other members commit without this one."""
        if self._others is None:
            return False
        try:
            await asyncio.wait_for(self._others.read("probe"), OTHERS_S)
        except (LedgerUnavailable, TimeoutError):
            return False
        return True

    async def _supervise(self) -> None:
        backoff = Backoff(LONGEST_WAIT_S)
        failures = 0
        while True:
            try:
                self._etcd.check_ports()
                if failures >= FAILURES_BEFORE_REPLACING and await self._should_be_replaced():
                    self._set_data_aside()
                    failures = 0
                members, token = await self._prepare()
                self._gate.votes, started = True, time.monotonic()
                status = await self._run_until_left_out(members, token)
                log.warning("etcd ended with status %d", status)
                gave_up_at_once = status >= 0 and time.monotonic() - started < STEADY_S
                failures = failures + 1 if gave_up_at_once else 0
            except OSError as error:
                log.error("etcd cannot start: %s", error)
                failures = 0
            await asyncio.sleep(backoff.after_end_s())

    async def _should_be_replaced(self) -> bool:
        """The data is at fault only if the same program and settings have served, here or on another host."""
        standings = (self._standing, *await self._ask_others())
        is_proven = any(standing and standing.served_with == self._etcd.setup for standing in standings)
        if etcd_log.has_log(self._etcd.folder) and not is_proven:
            self._gate.complain(
                f"{self._etcd.program.path} keeps failing, and has served on no ledger host with these"
                " settings, so the data is kept; go back to the release that ran before"
            )
            return False
        return await self.others_serve()

    async def _run_until_left_out(self, members: Sequence[LedgerHost], token: str | None) -> int:
        running = asyncio.create_task(self._etcd.run(members, token))
        try:
            await first(asyncio.shield(running), self._until_left_out(), self._keep_notes())
        finally:
            running.cancel()
            await asyncio.wait([running])
        return -signal.SIGTERM if running.cancelled() else running.result()

    async def _until_left_out(self) -> None:
        """A member that was only paused or cut off when the others resumed never passes the gate."""
        while True:
            await asyncio.sleep(NOTES_EVERY_S)
            with contextlib.suppress(OSError):
                if await self._gate.is_left_out() and await self.others_serve():
                    self._gate.votes = False
                    return

    async def _keep_notes(self) -> None:
        """Of what the next start will need, when the ledger cannot be asked."""
        while True:
            await asyncio.sleep(NOTES_EVERY_S)
            with contextlib.suppress(LedgerUnavailable, OSError):
                witnesses = resuming.choose_witnesses(await Registry(self._own).peek_roster())
                self.amend(witnesses=witnesses, served_with=self._etcd.setup)

    async def _prepare(self) -> tuple[Sequence[LedgerHost], str | None]:
        """Waits until etcd may start. Returns its fellow members, and the token if it is a founder."""
        if etcd_log.has_log(self._etcd.folder):
            if await self._gate.wait():
                return self._hosts, None
            log.warning("the ledger has resumed without the end of this member's log")
            self._set_data_aside()
        self._gate.votes = False
        while True:
            others = await self._ask_others()
            marks = founding.my_founding(self._standing, others, is_first=self._etcd.host == self._hosts[0])
            if marks:
                log.info("founding the ledger")
                self._commit_to(marks)
                return self._hosts, hashlib.sha256("".join(marks).encode()).hexdigest()
            if any(other and not other.is_blank for other in others) and await self.others_serve():
                self.amend(resumed=max(other.resumed for other in others if other))
                with contextlib.suppress(LedgerUnavailable):
                    return await self._replace_member(), None
            self._complain_of(others)
            await asyncio.sleep(resuming.RETRY_S)

    async def _ask_others(self) -> list[founding.Standing | None]:
        addresses = [host.gate_address for host in self._other_hosts]
        return await founding.ask_each(self._network, addresses, founding.AskStanding())

    async def _replace_member(self) -> list[LedgerHost]:
        """A new identity has cast no votes and acknowledged nothing, so it has nothing to forget."""
        assert self._others is not None
        gateway, my_urls = self._others.gateway, [self._etcd.host.peer_url]
        log.warning("this machine has no ledger data; joining the ledger as a new member")
        self._commit_to(())
        listing, _ = await gateway.post("cluster/member/list", {})
        for member in listing["members"]:
            if member["peerURLs"] == my_urls:
                await gateway.post("cluster/member/remove", {"ID": member["ID"]})
        listing, _ = await gateway.post("cluster/member/add", {"peerURLs": my_urls})
        urls = {url for member in listing["members"] for url in member["peerURLs"]}
        return [host for host in self._hosts if host.peer_url in urls]

    def _commit_to(self, marks: tuple[str, ...]) -> None:
        self.amend(founding=marks, is_blank=False)

    def _take(self, standing: founding.Standing) -> None:
        founding.store(self._etcd.folder, standing)
        self._standing = standing

    def _set_data_aside(self) -> None:
        folder = self._etcd.folder
        aside = folder.with_name(f"{folder.name}.old")
        # First, since whatever fails later, a host without its log must never pass for the founder it was.
        # On a full disk this raises, and the log, which is not at fault, stays.
        self._take(founding.fresh(is_blank=False))
        log.warning("this member is replaced; its last log is kept in %s", aside)
        if etcd_log.has_log(folder):
            shutil.rmtree(aside, ignore_errors=True)
            folder.rename(aside)
        else:
            shutil.rmtree(folder, ignore_errors=True)
        files.sync(folder.parent)
        self._take(founding.fresh(is_blank=True))

    def _complain_of(self, others: Sequence[founding.Standing | None]) -> None:
        silent = [
            host.hostname for host, other in zip(self._other_hosts, others, strict=True) if other is None
        ]
        if any(other and not other.is_blank for other in others):
            complaint = "waiting for a majority of the ledger's members, to join them"
        else:
            complaint = "waiting for all the ledger hosts, to found the ledger"
        if silent:
            complaint += f"; no answer from {', '.join(silent)}"
        self._gate.complain(complaint)
