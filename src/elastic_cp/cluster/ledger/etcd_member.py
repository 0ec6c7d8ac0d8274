"""Keeps this machine's etcd member running, and replaces it when its data is lost or cannot be used.

with a log         vote when `restart_rules` allows it
no log             take part in the founding, or else join as a learner, with a vote once it has caught up
a flaw, or a lineage that does not serve: set the log aside, but only while the others serve
another ledger's   stay out, and leave the data alone
a missing disk     stay out, since the disk would hide this log, and its absence bring the log back
a replaced disk    its log never counts: set it aside while the others serve
fails at once      after three times that is a flaw, but the data is kept unless the program is not at fault
"""

import asyncio
import contextlib
import hashlib
import logging
import secrets
import signal
import time
from collections.abc import Sequence
from typing import Any

import msgspec

from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.ledger import (
    bootstrap,
    database_comparison,
    etcd_log,
    handover,
    host_list,
    key_checksum,
    lineages,
    restart_rules,
    source_checks,
    stuck_leader,
    succession,
)
from elastic_cp.cluster.ledger.etcd_database import Writes
from elastic_cp.cluster.ledger.etcd_ledger import PROBE_S
from elastic_cp.cluster.ledger.etcd_process import EtcdProcess, LedgerHost
from elastic_cp.cluster.ledger.ledger_peers import (
    AskAllLogged,
    AskLogged,
    AskReports,
    AskWrites,
    Halt,
    LedgerPeers,
    Resume,
)
from elastic_cp.cluster.ledger.lineages import Flaw, Report, Reports
from elastic_cp.cluster.ledger.member_folder import MemberFolder
from elastic_cp.cluster.network import sockets
from elastic_cp.cluster.network.server import serve
from elastic_cp.cluster.network.transport import TcpNetwork
from elastic_cp.cluster.processes.backoff import STEADY_S, Backoff
from elastic_cp.cluster.storage import disk_ids
from elastic_cp.errors import InputError
from elastic_cp.protocol.core.ports import LedgerUnavailable, Request
from elastic_cp.protocol.core.tasks import every, first

FAILURES_BEFORE_REPLACING = 3
RETRY_S = 0.25
LOOK_EVERY_S = 1.0
LONGEST_WAIT_S = 4.0
"""Between starts. While this member is out, one more failure may stop the ledger."""
COMPARE_EVERY_S = 20.0
VALUES_EVERY = 30
"""The other comparisons are of keys and revisions. Values are large, and have checksums of their own."""
LAG_S = 30.0
"""For a member to learn of a new one. If it takes longer, the new one may have to join again."""
UNFIT_S = 30.0
"""After a lineage could not begin here, so that the next recovery source gets its turn."""

log = logging.getLogger(__name__)


class EtcdMember:
    def __init__(
        self, config: ClusterConfig, etcd: EtcdProcess, records: disk_ids.Records, zone: str
    ) -> None:
        self._zone = zone
        self._config = config
        self._etcd = etcd
        self._me = etcd.host.hostname
        self._own_address = sockets.join_address(etcd.listen, etcd.host.port)
        self._network = TcpNetwork(config.key, config.caller_tls)
        self._peers = LedgerPeers(config, self._network, etcd.host)
        self._votes = False
        """It outlasts restarts of etcd alone, unless the data has changed for the worse meanwhile."""
        self._is_resuming = False
        self._wait = ""
        self._waits_heard: dict[str, str] = {}
        self._served_during: tuple[str, ...] = ()
        self._unfit_as, self._unfit_until = Flaw.FAILING, 0.0
        self._complaint = ""
        self._orders: asyncio.Queue[tuple[Resume | Halt, Reports, asyncio.Future[bool]]] = asyncio.Queue()
        try:
            self._folder = MemberFolder(etcd.folder, etcd.host, records)
            etcd.check_ports()
            self._listeners = [sockets.listen(each, etcd.host.founding_port) for each in etcd.addresses]
        except OSError as error:
            raise InputError(f"this machine cannot serve the ledger: {error}") from error

    @property
    def _count(self) -> int:
        return len(self._config.ledger_hosts)

    async def until_dispensable(self) -> None:
        """Returns once a replaced host may stop. One that gave way votes until it has no seat."""
        has_seat = handover.has_given_way(self._config, self._etcd.host)
        while has_seat and self._votes:
            try:
                async with self._peers.ledger(self._peers.hosts) as others:
                    await handover.unseat_former_hosts(self._config, others)
                has_seat = False
            except LedgerUnavailable:
                await asyncio.sleep(RETRY_S)

    async def run(self) -> None:
        await asyncio.to_thread(self._folder.inspect)
        if self._count > 1 and not self._folder.flaw:
            await host_list.learn_from_database(self._config, self._etcd.folder)
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(asyncio.to_thread, self._folder.disk.release)
            stack.push_async_callback(self._network.close)
            for listener in self._listeners:
                gate = serve(listener, self._answer, self._config.key, self._config.server_tls)
                await stack.enter_async_context(gate)
            while True:
                async with asyncio.TaskGroup() as group:
                    supervising = group.create_task(self._supervise())
                    order, present, obeyed = await self._orders.get()
                    supervising.cancel()
                if isinstance(order, Halt):
                    log.warning("the ledger is to resume from another host")
                    self._votes = False
                has_obeyed = isinstance(order, Halt) or await self._begin_lineage(order, present)
                if not obeyed.done():
                    obeyed.set_result(has_obeyed)

    async def _answer(self, request: Request[Any]) -> Report | dict[str, Report] | Writes | bool:
        if isinstance(request, AskWrites):
            return await asyncio.to_thread(source_checks.readable_writes, self._etcd.folder)
        if isinstance(request, AskLogged):
            return await asyncio.to_thread(source_checks.is_logged, self._etcd.folder, request.revisions)
        if isinstance(request, AskAllLogged):
            return await asyncio.to_thread(source_checks.are_all_logged, self._etcd.folder, request.writes)
        if isinstance(request, Halt):
            mine = await self._report()
            return not mine.is_resuming and mine.log_end == request.log_end and await self._obey(request, {})
        if isinstance(request, Resume):
            if request.recovery_source != self._me:
                return await self._peers.order(request.recovery_source, request)
            return await self._resume(request, await self._reports())
        return await (self._reports() if isinstance(request, AskReports) else self._report())

    async def _obey(self, order: Resume | Halt, present: Reports) -> bool:
        self._orders.put_nowait((order, present, obeyed := asyncio.get_running_loop().create_future()))
        return bool(await obeyed)

    async def _resume(self, order: Resume, reports: Reports) -> bool:
        """Unless this host is not the recovery source, or the ledger serves after all, or has resumed
        meanwhile.
        """
        if not succession.should_begin(self._me, reports, self._count, loses_history=order.loses_history):
            return False
        if await self._peers.first_serving(lineages.groups({n: r for n, r in reports.items() if r.votes})):
            return False
        is_as_before = (
            not self._is_resuming and self._folder.standing.lineage == reports[self._me].standing.lineage
        )
        return is_as_before and await self._obey(order, reports)

    async def _begin_lineage(self, order: Resume, present: Reports) -> bool:
        """etcd has stopped."""
        log.warning("the ledger is to resume from this host")
        self._is_resuming = True
        try:
            has_begun = await succession.begin_lineage(
                self._etcd,
                self._folder,
                self._peers,
                present,
                self._reports,
                loses_history=order.loses_history,
            )
        except succession.Unfit as error:
            self._complain(f"the ledger cannot resume from this host: {error}")
            self._unfit_as, self._unfit_until, has_begun = error.flaw, time.monotonic() + UNFIT_S, False
            self._votes &= error.flaw == Flaw.FAILING
        finally:
            self._is_resuming = False
        self._votes |= has_begun
        return has_begun

    async def _supervise(self) -> None:
        if (disk := self._folder.disk).is_missing:
            word = disk_ids.giving_up(disk.records)
            self._complain(f"waiting for the ledger's disk, since {disk.why_missing()}; {word}")
            await asyncio.Future()
        backoff, failures, with_room = Backoff(LONGEST_WAIT_S), 0, 0
        while True:
            try:
                self._etcd.check_ports()
                if failures >= FAILURES_BEFORE_REPLACING and await self._give_way(with_room):
                    failures = with_room = 0
                if self._votes and not await asyncio.to_thread(self._folder.inspect):
                    self._votes = False
                members, token = await self._prepare()
                self._folder.stamp()
                self._votes, self._complaint, started = True, "", time.monotonic()
                status = await self._run(members, token)
                log.warning("etcd ended with status %d", status)
                gave_up_at_once = status >= 0 and time.monotonic() - started < STEADY_S
                failures = failures + 1 if gave_up_at_once else 0
                with_room = with_room + 1 if gave_up_at_once and self._folder.has_room() else 0
            except OSError as error:
                self._complain(f"etcd cannot start: {error}")
                failures = with_room = 0
            await asyncio.sleep(backoff.after_end_s())

    async def _give_way(self, failures_with_room: int) -> bool:
        """Lets the others start without a member that keeps failing. Returns whether it is replaced.

        The data is at fault only if the same program and settings have served, here or on another host,
        and only the failures count that a full disk does not explain.
        """
        reports = await self._reports()
        has_log, mine = etcd_log.has_log(self._etcd.folder), reports[self._me]
        serving = await self._peers.serving(reports)
        if serving is None:
            self._unfit_as, self._unfit_until = Flaw.FAILING, time.monotonic() + LONGEST_WAIT_S
            self._votes &= len(reports) < self._count  # It could not get its vote back without all hosts.
        if has_log and not any(each.standing.served_with == self._etcd.setup for each in reports.values()):
            self._complain(
                f"{self._etcd.program.path} keeps failing, and has served on no ledger host with these"
                " settings, so the data is kept; go back to the release that ran before"
            )
            return False
        if has_log and not self._folder.has_room():
            self._complain(
                f"etcd keeps failing, and its disk is nearly full; make room for {self._etcd.folder}"
            )
            return False
        if has_log and failures_with_room < FAILURES_BEFORE_REPLACING:
            return False
        if serving is None or (has_log and not _is_of_one_lineage(mine, lineages.any_of(serving))):
            return False
        self._votes = False
        self._folder.set_aside(keeps_log=not mine.standing.is_learner)
        return True

    async def _run(self, members: Sequence[LedgerHost], token: str | None) -> int:
        running = asyncio.create_task(self._etcd.run(members, token, self._watch_lead))
        try:
            checking = self._compare() if self._count > 1 else self._check_keys()
            await first(asyncio.shield(running), self._watch(), self._settle_in(), checking)
        finally:
            running.cancel()
            await asyncio.wait([running])
        return -signal.SIGTERM if running.cancelled() else running.result()

    async def _watch_lead(self, process: asyncio.subprocess.Process) -> None:
        if self._count > 1:
            async with self._peers.ledger_at([self._own_address]) as ledger:
                await stuck_leader.keep_watch(process, ledger.gateway, self._etcd.folder)

    async def _watch(self) -> None:
        """Returns if the ledger has resumed without this member, which was only paused or cut off.

        Also if it has no seat, as when etcd has learned its id from a member that lagged.
        """
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            if await self._is_overruled(reports := await self._reports()):
                return
            if await self._lacks_seat(reports):
                self._folder.flaw, self._votes = Flaw.UNSEATED, False
                return
            self._folder.note_incarnations(self._me, self._voting_with_me(reports))
            await self._resume_if_due(reports)

    async def _lacks_seat(self, reports: Reports) -> bool:
        if not self._folder.standing.is_learner or not (others := self._voting_with_me(reports)):
            return False
        if (found := await asyncio.to_thread(etcd_log.read, self._etcd.folder)) is None:
            return False
        with contextlib.suppress(LedgerUnavailable, TimeoutError):
            async with self._peers.ledger(others) as ledger, asyncio.timeout(PROBE_S):
                await ledger.read("probe")  # The member that answers next has then applied every change.
                listing, _ = await ledger.gateway.post("cluster/member/list", {})
                return all(int(member["ID"]) != found.member for member in listing["members"])
        return False

    async def _compare(self) -> None:
        """Returns if this member's database is found to differ from the others'."""
        wait_s, agreed = RETRY_S, 0
        while True:
            await asyncio.sleep(wait_s)
            voting = self._voting_with_me(await self._reports())
            # Until a learner has its seat, the ledger may stop without this member.
            others = [name for name, each in voting.items() if not each.standing.is_learner]
            is_outvoted = await database_comparison.is_outvoted(
                self._own_address, self._peers, others, with_values=agreed % VALUES_EVERY == 0
            )
            if is_outvoted:
                self._folder.flaw, self._votes = Flaw.DIFFERS, False
                return
            agreed += is_outvoted is not None
            wait_s = min(1.2 * wait_s, COMPARE_EVERY_S) if is_outvoted is None else COMPARE_EVERY_S

    async def _check_keys(self) -> None:
        """Returns if one is damaged, which the inspection before the next start then finds too."""
        while True:
            wait_s = RETRY_S
            with contextlib.suppress(LedgerUnavailable, OSError):
                async with self._peers.ledger_at([self._own_address]) as ledger:
                    if not await key_checksum.check_and_extend(self._etcd.folder, ledger):
                        return
                wait_s = COMPARE_EVERY_S
            await asyncio.sleep(wait_s)

    def _voting_with_me(self, reports: Reports) -> dict[str, Report]:
        mine = reports[self._me]
        return {n: r for n, r in reports.items() if n != self._me and r.votes and _is_of_one_lineage(mine, r)}

    async def _is_overruled(self, reports: Reports) -> bool:
        must_stop, rivals = restart_rules.rivals(self._me, reports, self._count)
        if must_stop or await self._peers.first_serving(rivals):
            self._votes = False
        return not self._votes

    async def _resume_if_due(self, reports: Reports) -> None:
        if restart_rules.goes_on_unasked(self._me, reports, self._count):
            await self._resume(Resume(self._me, loses_history=False), reports)

    async def _settle_in(self) -> None:
        """Has a learner promoted once it has caught up, and then sees to replacements. Never returns."""
        while True:
            await asyncio.sleep(RETRY_S)
            with contextlib.suppress(LedgerUnavailable, OSError):
                async with self._peers.ledger_at([self._own_address]) as ledger:
                    status = await ledger.gateway.post_patiently("maintenance/status", {})
                    if not status.get("isLearner"):
                        waits = tuple(self._waits_heard.values())
                        await ledger.peek("probe")
                        self._unfit_until, self._served_during = 0.0, waits
                        self._folder.amend(served_with=self._etcd.setup, is_learner=False)
                        log.info("this member serves")
                        break
                async with self._peers.ledger(host.hostname for host in self._peers.others) as others:
                    me = {"ID": status["header"]["member_id"]}
                    await others.gateway.post("cluster/member/promote", me)
        while True:
            with contextlib.suppress(LedgerUnavailable, OSError):
                await handover.advance(self._config, self._peers, (await self._report()).seats)
            await asyncio.sleep(LOOK_EVERY_S)

    async def _prepare(self) -> tuple[Sequence[LedgerHost], str | None]:
        """Waits until etcd may start. Returns the other members, and the token if it is a founder."""
        hosts = list(self._peers.hosts.values())
        if etcd_log.has_log(self._etcd.folder):
            if self._votes and not await self._is_overruled(await self._reports()):
                return hosts, None
            if not (why := await self._until_admitted()):
                return hosts, None
            log.warning("%s", why)
            self._folder.set_aside(keeps_log=True)
        self._votes = False
        while True:
            reports = await self._reports()
            if marks := self._my_founding(reports):
                log.info("founding the ledger")
                self._folder.amend(founding=marks, is_blank=False)
                return hosts, hashlib.sha256("".join(marks).encode()).hexdigest()
            if serving := await self._peers.serving(reports):
                # After a restart they would not wait for this host, though it may have the newest log.
                me = self._etcd.host.client_address
                if unaware := [name for name, each in serving.items() if me not in each.hosts_on_file]:
                    self._complain(
                        f"waiting until the cluster files of {', '.join(unaware)} name this host; run"
                        " `elastic-cp cluster replace`, or see their logs"
                    )
                    await asyncio.sleep(LOOK_EVERY_S)
                    continue
                with contextlib.suppress(LedgerUnavailable):
                    if await source_checks.is_safe_to_join(self._peers, serving):
                        return await self._join(serving, reports), None
                    self._complain(
                        f"not joining, since the databases of {', '.join(serving)} differ, and nothing shows"
                        " which is sound; stop the one that you trust least, and run `cluster resume`"
                    )
                    await asyncio.sleep(COMPARE_EVERY_S)
                    continue
            self._complain(self._why_not_joining(reports))
            await asyncio.sleep(RETRY_S)

    def _my_founding(self, reports: Reports) -> tuple[str, ...]:
        if self._folder.disk.is_replaced:
            return ()
        names = [host.hostname for host in self._peers.others]
        return bootstrap.my_founding(
            reports[self._me].standing,
            [reports[name].standing if name in reports else None for name in names],
            is_first=self._me == next(iter(self._peers.hosts)),
            # The entries that list the founders have the term 1.
            has_had_leader=any(each.log_end and each.log_end.term > 1 for each in reports.values()),
        )

    def _why_not_joining(self, reports: Reports) -> str:
        silent = self._peers.silent(reports)
        if bare := [name for name, each in reports.items() if each.flaw in (Flaw.MISSING, Flaw.REPLACED)]:
            return f"waiting for the ledger's disks on {', '.join(sorted(bare))}{silent}"
        if all(each.standing.is_blank for each in reports.values()):
            return f"waiting for all the ledger hosts, to found the ledger{silent}"
        if silent or any(each.log_end or each.votes for each in reports.values()):
            return f"waiting for a majority of the ledger's members, to join{silent}"
        return (
            "no host has the ledger's log, and a ledger is founded only once; mount its disks, or restore a"
            " backup; to begin anew, empty every data directory and repeat `elastic-cp cluster init`"
        )

    async def _until_admitted(self) -> str:
        """Returns when this host's log may vote, or else, once the others serve, why it never can."""
        self._wait, self._served_during = secrets.token_hex(8), ()
        while True:
            if serving := await self._peers.serving(reports := await self._reports()):
                with contextlib.suppress(LedgerUnavailable):
                    if reports[self._me].ledger in (0, lineages.any_of(serving).ledger):
                        return await self._why_not_with(serving, reports)
            elif restart_rules.is_vouched_for(self._me, reports, self._count):
                return ""
            elif len(reports) == self._count and restart_rules.may_vote(self._me, reports):
                reports = await self._reports()  # A probe that fails takes seconds.
                if len(reports) == self._count and restart_rules.may_vote(self._me, reports):
                    return ""
            self._complain(self._why_not_voting(reports))
            await self._resume_if_due(reports)
            await asyncio.sleep(LOOK_EVERY_S if serving else RETRY_S)

    async def _why_not_with(self, serving: Reports, reports: Reports) -> str:
        mine = lineages.judged(self._me, reports, self._count)
        if not _is_of_one_lineage(mine, lineages.any_of(serving)):
            return "the ledger has resumed without this member"
        if flaw := self._folder.flaw or (mine.flaw if mine.flaw == Flaw.SUPERSEDED else None):
            return flaw.value
        if restart_rules.knows_fewer_voters(mine, serving.values()):
            return "its log is from a time when the ledger had fewer voters"
        differs = await database_comparison.differs_at_rest(self._etcd.folder, self._peers, serving)
        return Flaw.DIFFERS.value if differs else ""

    def _why_not_voting(self, reports: Reports) -> str:
        mine, sides = lineages.judged(self._me, reports, self._count), lineages.sides(reports, self._count)
        if mine.ledger and sides and all(lineages.any_of(side).ledger != mine.ledger for side in sides):
            return (
                f"{self._etcd.folder} holds another cluster's ledger, and is left alone;"
                " start this host on its own data directory, or on an empty one"
            )
        if self._folder.disk.is_replaced:
            return (
                f"this member cannot vote: {(self._folder.flaw or Flaw.REPLACED).value}; waiting for the"
                " ledger to serve without it; or start this host on the disk that it last used;"
                f" {disk_ids.giving_up(self._folder.disk.records)}"
            )
        if len(sides) > 1:
            return "waiting for the operator, since the hosts hold different ledgers"
        reasons = [f"this member cannot vote: {mine.flaw.value}"] if mine.flaw else []
        if silent := self._peers.silent(reports):
            reasons.append(f"waiting for all the ledger hosts, since one may have a newer log{silent}")
        return "; ".join(reasons) or "waiting for the hosts with newer logs to serve"

    async def _join(self, serving: Reports, reports: Reports) -> list[LedgerHost]:
        """A new identity has cast no votes and acknowledged nothing, so it has nothing to forget."""
        log.warning("this machine has no ledger data; joining the ledger as a new member")
        generation, resumptions = lineages.any_of(serving).standing.lineage
        # Now, since the only host that has heard of an incarnation may be away by the time that this member
        # votes.
        ledger = lineages.any_of(serving).ledger
        heard = [
            r.standing.incarnations_seen.get(self._me, ()) for r in reports.values() if r.ledger == ledger
        ]
        self._folder.amend(
            founding=(),
            is_blank=False,
            is_learner=True,
            generation=generation,
            resumptions=resumptions,
            incarnations=tuple(
                sorted(set(self._folder.standing.incarnations).union(self._folder.disk.incarnations, *heard))
            ),
        )
        mine, present = self._etcd.host.peer_url, {self._peers.host(name).peer_url for name in reports}
        async with self._peers.ledger(serving) as others:
            members = await handover.current_members(self._config, others)
            hosts = self._peers.hosts
            if mine not in (named := {host.peer_url for host in hosts.values()}):
                raise LedgerUnavailable("this host has been replaced")
            for member in sorted(members, key=lambda each: each["peerURLs"][0] in named):
                (url,) = member["peerURLs"]
                # etcd takes one learner at a time. A host that the file no longer names has been replaced.
                if url == mine or url not in named or (member.get("isLearner") and url not in present):
                    await others.gateway.post("cluster/member/remove", {"ID": member["ID"]})
            listing, _ = await others.gateway.post(
                "cluster/member/add", {"peerURLs": [mine], "isLearner": True}
            )
        await every(self._until_listed(name, listing["member"]["ID"]) for name in serving)
        urls = {url for member in listing["members"] for url in member["peerURLs"]}
        return [host for host in hosts.values() if host.peer_url in urls]

    async def _until_listed(self, name: str, member: str) -> None:
        """etcd takes its id from whichever member it asks first, and one that lags has the former id."""
        with contextlib.suppress(LedgerUnavailable, TimeoutError):
            async with self._peers.ledger([name]) as ledger, asyncio.timeout(LAG_S):
                while True:
                    listing = await ledger.gateway.post_patiently("cluster/member/list", {})
                    if any(each["ID"] == member for each in listing["members"]):
                        return
                    await asyncio.sleep(RETRY_S)

    async def _report(self) -> Report:
        found = await asyncio.to_thread(self._folder.report)
        while (
            found.standing != self._folder.standing
        ):  # A lineage must not be told with another lineage's vote.
            found = await asyncio.to_thread(self._folder.report)
        is_unfit = found.flaw in (None, Flaw.AHEAD) and time.monotonic() < self._unfit_until
        flaw = self._unfit_as if is_unfit else found.flaw
        is_blank = found.standing.is_blank and bool(self._config.file.id) and not self._folder.disk.records
        return msgspec.structs.replace(
            found,
            standing=msgspec.structs.replace(found.standing, is_blank=is_blank),
            votes=self._votes,
            complaint=self._complaint,
            flaw=flaw,
            is_resuming=self._is_resuming,
            release=self._etcd.program.release[:2],
            zone=self._zone,
            wait="" if self._votes else self._wait,
            served_during=self._served_during,
            replacements=self._config.replacements,
            hosts_on_file=self._config.file.hosts_after(self._config.file.replacements),
        )

    async def _reports(self, among: Reports | None = None) -> dict[str, Report]:
        """Of the hosts that answer, this one included."""
        others = await self._peers.reports(among or self._peers.hosts)
        self._waits_heard |= {name: each.wait for name, each in others.items() if each.wait}
        return others | {self._me: await self._report()}

    def _complain(self, text: str) -> None:
        if text != self._complaint:
            log.warning("%s", text)
            self._complaint = text


def _is_of_one_lineage(one: Report, other: Report) -> bool:
    return one.ledger in (0, other.ledger) and one.standing.lineage == other.standing.lineage
