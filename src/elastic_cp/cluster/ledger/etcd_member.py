"""Keeps this machine's etcd member running, and replaces it when its data is lost or cannot be used.

with a log      vote when `resuming` allows it; if a later generation serves, set the log aside
no log          take part in the founding, or else join as a learner, which gets a vote once it has caught up
fails at once   after three times, if the others serve and the program is not at fault, set the log aside
"""

import asyncio
import contextlib
import hashlib
import logging
import shutil
import signal
import time
from collections.abc import AsyncIterator, Iterable, Sequence
from typing import Any

import msgspec

from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.ledger import etcd_log, founding, resuming
from elastic_cp.cluster.ledger.etcd_ledger import EtcdLedger, serves
from elastic_cp.cluster.ledger.etcd_process import EtcdProcess, LedgerHost, ledger_hosts_of
from elastic_cp.cluster.ledger.operating import Resume, ask_reports
from elastic_cp.cluster.ledger.resuming import Report
from elastic_cp.cluster.network import sockets
from elastic_cp.cluster.network.server import serve
from elastic_cp.cluster.network.transport import TcpNetwork
from elastic_cp.cluster.processes.backoff import STEADY_S, Backoff
from elastic_cp.cluster.storage import files
from elastic_cp.errors import InputError
from elastic_cp.protocol.core.ports import LedgerUnavailable, Request
from elastic_cp.protocol.core.tasks import first

FAILURES_BEFORE_REPLACING = 3
RETRY_S = 0.25
LOOK_EVERY_S = 1.0
LONGEST_WAIT_S = 4.0
"""Between starts. While this member is out, one more failure may stop the ledger."""

log = logging.getLogger(__name__)


class EtcdMember:
    def __init__(self, config: ClusterConfig, etcd: EtcdProcess) -> None:
        self._config = config
        self._etcd = etcd
        self._me = etcd.host.hostname
        self._hosts = {host.hostname: host for host in ledger_hosts_of(config)}
        self._others = [host for host in self._hosts.values() if host != etcd.host]
        self._network = TcpNetwork(config.key, config.caller_tls)
        self._standing = founding.load(etcd.folder)
        self._votes = False
        """A disk is not swapped under a running process, so this outlasts restarts of etcd alone."""
        self._is_resuming = False
        """This run of etcd begins a generation, and has not served yet."""
        self._complaint = ""
        self._orders: asyncio.Queue[tuple[Resume, asyncio.Future[bool]]] = asyncio.Queue()
        try:
            etcd.check_ports()
            self._listener = sockets.listen(etcd.listen, etcd.host.founding_port)
        except OSError as error:
            raise InputError(f"this machine cannot serve the ledger: {error}") from error

    async def run(self) -> None:
        try:
            async with serve(self._listener, self._answer, self._config.key, self._config.server_tls):
                is_alone = False
                while True:
                    async with asyncio.TaskGroup() as group:
                        supervising = group.create_task(self._supervise(is_alone=is_alone))
                        order, obeyed = await self._orders.get()
                        supervising.cancel()
                    obeyed.set_result(self._obey(order))
                    is_alone = obeyed.result() and order.heir == self._me
        finally:
            await self._network.close()

    async def _answer(self, request: Request[Any]) -> Report | bool:
        if isinstance(request, Resume):
            self._orders.put_nowait((request, obeyed := asyncio.get_running_loop().create_future()))
            return bool(await obeyed)
        return await self._report()

    def _obey(self, order: Resume) -> bool:
        """etcd has stopped. A log that has moved since the order was given shows that the ledger serves."""
        log.warning("the ledger is to resume from %s", order.heir)
        if etcd_log.end_of(self._etcd.folder) != order.log_end:
            return False
        try:
            if order.heir == self._me:
                etcd_log.commit_all(self._etcd.folder)
                self._amend(generation=order.generation, is_learner=False)
                self._votes = True
            else:
                self._set_data_aside()
        except OSError as error:
            self._complain(f"the ledger's folder cannot be written: {error}")
            return False
        return True

    async def _supervise(self, *, is_alone: bool) -> None:
        backoff, failures = Backoff(LONGEST_WAIT_S), 0
        while True:
            try:
                self._etcd.check_ports()
                if failures >= FAILURES_BEFORE_REPLACING and await self._should_be_replaced():
                    self._set_data_aside()
                    failures = 0
                members, token = await self._prepare()
                self._votes, self._complaint, started = True, "", time.monotonic()
                self._is_resuming, is_alone = is_alone, False
                status = await self._run(members, token)
                log.warning("etcd ended with status %d", status)
                gave_up_at_once = status >= 0 and time.monotonic() - started < STEADY_S
                failures = failures + 1 if gave_up_at_once else 0
            except OSError as error:
                log.error("etcd cannot start: %s", error)
                failures = 0
            await asyncio.sleep(backoff.after_end_s())

    async def _should_be_replaced(self) -> bool:
        """The data is at fault only if the same program and settings have served, here or on another host."""
        reports = await self._reports()
        is_proven = any(each.standing.served_with == self._etcd.setup for each in reports.values())
        if etcd_log.has_log(self._etcd.folder) and not is_proven:
            self._complain(
                f"{self._etcd.program.path} keeps failing, and has served on no ledger host with these"
                " settings, so the data is kept; go back to the release that ran before"
            )
            return False
        return await self._others_serve(reports)

    async def _run(self, members: Sequence[LedgerHost], token: str | None) -> int:
        running = asyncio.create_task(self._etcd.run(members, token, is_alone=self._is_resuming))
        try:
            await first(asyncio.shield(running), self._watch(), self._settle_in())
        finally:
            running.cancel()
            await asyncio.wait([running])
        return -signal.SIGTERM if running.cancelled() else running.result()

    async def _watch(self) -> None:
        """Returns if the ledger has resumed without this member, which was only paused or cut off."""
        while self._votes:
            await asyncio.sleep(LOOK_EVERY_S)
            reports, mine = await self._reports(), self._standing.generation
            self._votes = all(each.standing.generation <= mine for each in reports.values())
            if not self._is_resuming and resuming.is_sole_heir(self._me, reports, len(self._hosts)):
                async with self._ledger([]) as own:
                    if not await serves(own):
                        order = Resume(self._me, resuming.next_generation(reports), reports[self._me].log_end)
                        self._orders.put_nowait((order, asyncio.Future()))

    async def _settle_in(self) -> None:
        """Has a learner promoted, which etcd refuses until it has caught up. Never returns."""
        own = sockets.join_address(self._etcd.listen, self._etcd.host.port)
        while True:
            await asyncio.sleep(RETRY_S)
            with contextlib.suppress(LedgerUnavailable, OSError):
                async with self._ledger([own]) as ledger:
                    status = await ledger.gateway.post_patiently("maintenance/status", {})
                    if not status.get("isLearner"):
                        await ledger.peek("probe")
                        self._is_resuming = False
                        self._amend(served_with=self._etcd.setup, is_learner=False)
                        log.info("this member serves")
                        break
                async with self._ledger(host.client_address for host in self._others) as others:
                    me = {"ID": status["header"]["member_id"]}
                    await others.gateway.post("cluster/member/promote", me)
        await asyncio.Future()

    async def _prepare(self) -> tuple[Sequence[LedgerHost], str | None]:
        """Waits until etcd may start. Returns its fellow members, and the token if it is a founder."""
        hosts = list(self._hosts.values())
        if etcd_log.has_log(self._etcd.folder):
            if self._votes or await first(self._until_others_serve(), self._until_safe()):
                return hosts, None
            log.warning("the ledger has resumed without this member")
            self._set_data_aside()
        self._votes = False
        while True:
            reports = await self._reports()
            others = [reports[h.hostname].standing if h.hostname in reports else None for h in self._others]
            if marks := founding.my_founding(self._standing, others, is_first=self._etcd.host == hosts[0]):
                log.info("founding the ledger")
                self._amend(founding=marks, is_blank=False)
                return hosts, hashlib.sha256("".join(marks).encode()).hexdigest()
            if await self._others_serve(reports):
                with contextlib.suppress(LedgerUnavailable):
                    return await self._join(reports), None
            if all(each.standing.is_blank for each in reports.values()):
                self._complain(
                    f"waiting for all the ledger hosts, to found the ledger{self._silent(reports)}"
                )
            else:
                self._complain(
                    f"waiting for a majority of the ledger's members, to join{self._silent(reports)}"
                )
            await asyncio.sleep(RETRY_S)

    async def _until_others_serve(self) -> bool:
        """Returns whether this host's log is of their generation."""
        while not await self._others_serve(reports := await self._reports()):
            await asyncio.sleep(RETRY_S)
        return self._me in resuming.current(reports)

    async def _until_safe(self) -> bool:
        while True:
            if silent := self._silent(reports := await self._reports()):
                self._complain(f"waiting for all the ledger hosts, since one may have a newer log{silent}")
            elif resuming.may_vote(self._me, reports):
                return True
            else:
                self._complain("waiting for the hosts with newer logs to serve")
            await asyncio.sleep(RETRY_S)

    async def _others_serve(self, reports: dict[str, Report]) -> bool:
        """Whether the latest generation commits without this member."""
        async with self._ledger(self._voting(reports)) as others:
            return bool(self._voting(reports)) and await serves(others)

    def _voting(self, reports: dict[str, Report]) -> list[str]:
        voting = [name for name, each in resuming.current(reports).items() if each.votes and name != self._me]
        return [self._hosts[name].client_address for name in voting]

    async def _join(self, reports: dict[str, Report]) -> list[LedgerHost]:
        """A new identity has cast no votes and acknowledged nothing, so it has nothing to forget."""
        log.warning("this machine has no ledger data; joining the ledger as a new member")
        generation = max(each.standing.generation for each in resuming.current(reports).values())
        self._amend(founding=(), is_blank=False, is_learner=True, generation=generation)
        mine, present = self._etcd.host.peer_url, {self._hosts[name].peer_url for name in reports}
        async with self._ledger(self._voting(reports)) as others:
            listing, _ = await others.gateway.post("cluster/member/list", {})
            for member in listing["members"]:
                (url,) = member["peerURLs"]
                # etcd takes one learner at a time.
                if url == mine or (member.get("isLearner") and url not in present):
                    await others.gateway.post("cluster/member/remove", {"ID": member["ID"]})
            listing, _ = await others.gateway.post(
                "cluster/member/add", {"peerURLs": [mine], "isLearner": True}
            )
        urls = {url for member in listing["members"] for url in member["peerURLs"]}
        return [host for host in self._hosts.values() if host.peer_url in urls]

    @contextlib.asynccontextmanager
    async def _ledger(self, addresses: Iterable[str]) -> AsyncIterator[EtcdLedger]:
        assert self._config.caller_tls is not None
        ledger = EtcdLedger(list(addresses) or [self._etcd.host.client_address], self._config.caller_tls)
        try:
            yield ledger
        finally:
            await ledger.close()

    async def _report(self) -> Report:
        log_end = await asyncio.to_thread(etcd_log.end_of, self._etcd.folder)
        return Report(self._standing, log_end, self._votes, self._complaint)

    async def _reports(self) -> dict[str, Report]:
        """Of the hosts that answer, this one included."""
        return await ask_reports(self._network, self._others) | {self._me: await self._report()}

    def _silent(self, reports: dict[str, Report]) -> str:
        silent = [name for name in self._hosts if name not in reports]
        return f"; no answer from {', '.join(silent)}" if silent else ""

    def _complain(self, text: str) -> None:
        if text != self._complaint:
            log.warning("%s", text)
            self._complaint = text

    def _amend(self, **changes: Any) -> None:
        if (standing := msgspec.structs.replace(self._standing, **changes)) != self._standing:
            self._take(standing)

    def _take(self, standing: founding.Standing) -> None:
        founding.store(self._etcd.folder, standing)
        self._standing = standing

    def _set_data_aside(self) -> None:
        folder = self._etcd.folder
        aside = folder.with_name(f"{folder.name}.old")
        # First, since whatever fails later, a host without its log must never pass for the founder it was.
        # On a full disk this raises, and the log, which is not at fault, stays.
        self._take(founding.fresh(is_blank=False))
        self._votes = False
        log.warning("this member is replaced; its last log is kept in %s", aside)
        if etcd_log.has_log(folder):
            shutil.rmtree(aside, ignore_errors=True)
            folder.rename(aside)
        else:
            shutil.rmtree(folder, ignore_errors=True)
        files.sync(folder.parent)
        self._take(founding.fresh(is_blank=False))
