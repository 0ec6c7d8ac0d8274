"""One node: answers requests in whatever roles it has been given, and follows or leads the cluster."""

import asyncio
import contextlib
import dataclasses
import functools
import logging
from collections.abc import Callable, Coroutine, Mapping
from typing import Any, TypeAlias, TypeVar

from elastic_cp.protocol.access.departure import leave
from elastic_cp.protocol.access.shard_renderer import Render, Renderer, RenderLabels
from elastic_cp.protocol.assignment import messages as reassigning
from elastic_cp.protocol.assignment import momentum, range_transfer
from elastic_cp.protocol.changes import messages as changes
from elastic_cp.protocol.changes.add import changed_files
from elastic_cp.protocol.changes.head_start import HeadStart, OpenAhead
from elastic_cp.protocol.changes.removal import receipts
from elastic_cp.protocol.changes.rewriter import Rewriting
from elastic_cp.protocol.changes.verdicts import cut_times, late_options, lost_zeros, speller
from elastic_cp.protocol.core.numerics import GENERALIZED_CP, Numerics
from elastic_cp.protocol.core.peers import Greet, GreetUrgently, Peers, TryPath, ask
from elastic_cp.protocol.core.ports import Epoch, Host, Member, Refused, Request
from elastic_cp.protocol.core.records import Lease
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.tasks import both, every
from elastic_cp.protocol.core.timeline import GetTimeline, NodeTimeline, Timelines, span
from elastic_cp.protocol.core.tree_calls import Forward, Forwarder, Replied
from elastic_cp.protocol.core.watched_disk import GetDiskWait, WatchedDisk
from elastic_cp.protocol.epochs.handouts import PassOn, pass_on
from elastic_cp.protocol.epochs.messages import Confirm, GetRoom, Open, Opened
from elastic_cp.protocol.epochs.periods import Periods
from elastic_cp.protocol.epochs.session import HeldBlock, KeptRows, Session
from elastic_cp.protocol.jobs.election import Election
from elastic_cp.protocol.jobs.leader import Leader
from elastic_cp.protocol.listing import messages as listing
from elastic_cp.protocol.listing.lister import Lister
from elastic_cp.protocol.listing.manifests import CheckClaims
from elastic_cp.protocol.load import cell_counts, notes, sums
from elastic_cp.protocol.load import messages as load
from elastic_cp.protocol.load.block_store import Keeping
from elastic_cp.protocol.load.drafts import Drafts
from elastic_cp.protocol.load.labeller import Labeller
from elastic_cp.protocol.load.opener import OpenWindow, open_window
from elastic_cp.protocol.load.reader import Reader
from elastic_cp.protocol.load.remote_reads import borrow
from elastic_cp.protocol.load.repeats import SampleRows, SampleVariety, SumRows
from elastic_cp.protocol.load.shuffler import Shuffler
from elastic_cp.protocol.load.spellings import SearchKeys
from elastic_cp.protocol.nodes.early_connections import keep_greeting
from elastic_cp.protocol.nodes.heartbeat_sender import Following
from elastic_cp.protocol.nodes.heartbeats import Heartbeat, Probe, Rouse, WhoLeads
from elastic_cp.protocol.nodes.messages import EnterSlow, GetSpeed, Leave
from elastic_cp.protocol.nodes.speeds import enter_slow, tell_speed
from elastic_cp.protocol.nodes.usage import GetUsage, tell_usage
from elastic_cp.protocol.query.handlers import query_handlers
from elastic_cp.protocol.search import messages as search
from elastic_cp.protocol.search.searcher import Searches, Searching
from elastic_cp.protocol.storage import messages as storage
from elastic_cp.protocol.storage.garbage_collection import Retentions, Sweeper
from elastic_cp.protocol.storage.pieces import Pieces
from elastic_cp.protocol.storage.store import Store
from elastic_cp.protocol.train import inheritance
from elastic_cp.protocol.train import messages as train
from elastic_cp.protocol.train.announcements import Announcing
from elastic_cp.protocol.train.owner import Rows
from elastic_cp.protocol.train.predictive_scores import gather_and_fit
from elastic_cp.protocol.train.previews import PackShards
from elastic_cp.protocol.train.shard_server import ReadToSave, Serving
from elastic_cp.protocol.train.whole_scores import ScoreWhole, score_whole
from elastic_cp.protocol.train.worker import Working
from elastic_cp.protocol.windows.parts import GetParts, Parts
from elastic_cp.protocol.windows.progress import GetShareDone, share_done

T = TypeVar("T")
Handler: TypeAlias = Callable[[Any], Coroutine[Any, Any, Any]]

RELEASE_AFTER_S = 0.5
REMEMBERED_JOBS = 4096

log = logging.getLogger(__name__)


async def _acknowledge(_: Request[None]) -> None:
    pass


async def _send_back(request: TryPath) -> bytes:
    return request.padding


class Roles:
    """A node's roles in one epoch of one job, and how each request to them is made safe to repeat."""

    def __init__(
        self, session: Session, reader: Reader, parts: Parts, drafts: Drafts, searches: Searches
    ) -> None:
        self.session, self.drafts, self.searches = session, drafts, searches
        shuffler = Shuffler(session, reader, drafts)
        of_keys = Shuffler(session, reader, drafts.of_keys)

        def shuffler_for(
            request: load.Prepare | load.Shuffle | load.Resend | load.Deliver | load.CountUndelivered,
        ) -> Shuffler:
            return of_keys if request.of_keys else shuffler

        labeller, summing = Labeller(session, shuffler, drafts), sums.Summing(session, shuffler)
        serving, working, keeping = Serving(session), Working(session), Keeping(session)
        searching, rewriting = Searching(session, searches), Rewriting(session, parts, drafts)
        ahead = HeadStart(session, parts, rewriting)
        self._repeatable: dict[type, Handler] = {
            search.GetExcerpt: searching.excerpt,
            search.GetPackedExcerpt: searching.packed_excerpt,
            search.FetchFirstRows: searching.fetch_first_rows,
            search.EndSearch: searching.end,
            Confirm: _acknowledge,
            inheritance.AddCounts: functools.partial(inheritance.add_counts, session),
            inheritance.GetSubsets: functools.partial(inheritance.get_subsets, session),
            load.SurveyPiece: shuffler.survey_piece,
            load.Deliver: lambda request: shuffler_for(request).deliver(request),
            load.CountUndelivered: lambda request: shuffler_for(request).count_undelivered(request),
            load.GetVocabularies: shuffler.get_vocabularies,
            load.LendFile: lambda request: reader.lend(request.source, drafts.notes),
            load.BorrowFile: functools.partial(borrow, session, drafts),
            load.GetSuperseded: of_keys.get_superseded,
            load.ReadStamps: lambda request: notes.read_stamps(reader, request.paths),
            load.FindRewritten: lambda _: notes.find_rewritten(reader, drafts.notes, drafts.of_keys.notes),
            load.Offers: labeller.take_offers,
            sums.GetSums: summing.get,
            load.GetDictionaries: labeller.get_dictionaries,
            GetShareDone: functools.partial(share_done, session),
            reassigning.PutOffCopies: functools.partial(range_transfer.put_off_copies, session),
            reassigning.GetPace: functools.partial(range_transfer.tell_pace, session),
            reassigning.CountSlices: functools.partial(range_transfer.count_slices, session),
            changes.GetCancelled: rewriting.get_cancelled,
            changes.GetWritePace: rewriting.get_pace,
        }
        # The most frequent, which end with the epoch by themselves and so need no task of its scope.
        self._direct: dict[type, Handler] = {
            train.Stage: serving.stage,
            train.Read: serving.read,
            train.ReadPinned: serving.read_pinned,
            ReadToSave: serving.read_to_save,
            train.Apply: serving.apply,
            train.Hurry: working.hurry,
            train.Recall: working.recall,
            train.RecallSnapshot: working.recall_snapshot,
            train.Refitted: serving.refitted,
            train.GetFirstRows: serving.first_rows,
            train.Collect: serving.collect,
            train.RelayFirst: serving.relay_read,
            train.RelayPinned: serving.relay_read,
            train.Announce: Announcing(session).announce,
        }
        # Each runs once for each value of the named fields.
        self._once: dict[type, tuple[Handler, tuple[str, ...]]] = {
            load.Prepare: (lambda each: shuffler_for(each).prepare(ahead.noting(each)), ("of_keys", "run")),
            load.Shuffle: (lambda request: shuffler_for(request).shuffle(request), ("of_keys", "bundle")),
            load.Resend: (lambda each: shuffler_for(each).resend(each), ("of_keys", "split", "blocks")),
            load.CountLabels: (shuffler.count_labels, ()),
            load.SaveDictionaries: (labeller.save_dictionaries, ()),
            sums.SaveSums: (summing.save, ()),
            load.Build: (labeller.build, ()),
            load.Rebuild: (labeller.rebuild, ()),
            load.EndLoading: (labeller.end_loading, ("keeps_chunks",)),
            load.MeasureBaseline: (labeller.measure_baseline, ()),
            load.FetchBlocks: (keeping.fetch_blocks, ()),
            load.SaveBlock: (keeping.save_block, ("block", "attempt")),
            reassigning.JoinRanges: (functools.partial(range_transfer.join_ranges, session), ()),
            momentum.GetMomentum: (functools.partial(momentum.get_momentum, session), ("block",)),
            momentum.TakeMomentum: (functools.partial(momentum.take_momentum, session), ()),
            reassigning.DropRanges: (functools.partial(range_transfer.drop_ranges, session), ()),
            reassigning.SaveRanges: (
                functools.partial(range_transfer.save_ranges, session),
                ("block", "attempt"),
            ),
            PassOn: (functools.partial(pass_on, session), ("checksum",)),
            cell_counts.OpenCells: (functools.partial(cell_counts.open_cells, session, drafts), ("block",)),
            OpenWindow: (
                lambda each: shuffler.fill(open_window(session, parts, drafts, ahead.take, each)),
                ("block",),
            ),
            OpenAhead: (ahead.open_ahead, ("block",)),
            changes.FindErased: (rewriting.find_erased, ("block", "part")),
            changes.Rewrite: (ahead.rewrite, ("block", "part")),
            changes.SaveCancelled: (rewriting.save_cancelled, ("path",)),
            late_options.FindMarkers: (
                functools.partial(late_options.find_markers, session, parts),
                ("block",),
            ),
            speller.FindPaddedHours: (
                functools.partial(speller.find_padded_hours, session, parts),
                ("block",),
            ),
            speller.ShowSigns: (functools.partial(speller.show_signs, session, parts), ("block",)),
            cut_times.ShowPrecision: (
                functools.partial(cut_times.show_precision, session, parts),
                ("block", "doubt"),
            ),
            speller.SearchSpellings: (
                functools.partial(speller.search_spellings, session, parts),
                ("block", "sought"),
            ),
            cut_times.FindCutKeys: (
                functools.partial(cut_times.find_cut_keys, session, parts),
                ("block", "sought"),
            ),
            lost_zeros.ShowZeros: (
                functools.partial(lost_zeros.show_zeros, session, parts),
                ("block", "mode"),
            ),
            changed_files.SumStoredRows: (
                functools.partial(changed_files.sum_stored_rows, session, parts),
                ("block", "summed"),
            ),
            changes.SaveNotes: (rewriting.save_notes, ("path",)),
            search.RunTrial: (searching.run_trial, ("rank", "generation", "seed")),
            search.Continue: (searching.continue_from, ()),
            search.KeepTrial: (searching.keep_trial, ("file",)),
            search.SaveTrial: (searching.save_trial, ("file",)),
            train.Serve: (serving.serve, ("is_early",)),
            inheritance.GetLostCounts: (functools.partial(inheritance.get_lost_counts, session), ()),
            inheritance.Inherit: (functools.partial(inheritance.inherit, session), ("block",)),
            train.BackUp: (working.back_up, ("block",)),
            train.Work: (working.work, ("block",)),
            train.SaveShards: (serving.save, ("step", "attempt")),
            PackShards: (serving.pack, ("step",)),
            train.WeighShards: (serving.weigh, ("step",)),
            train.ScoreBlock: (working.score, ("step", "block")),
            train.CrossValidate: (working.cross_validate, ("step", "block")),
            train.FitAfresh: (functools.partial(gather_and_fit, session), ("block",)),
            ScoreWhole: (functools.partial(score_whole, session), ("step", "block")),
        }

    def end(self) -> None:
        """Also the work that would outlive the epoch."""
        self.session.scope.close()
        self.session.periods.clear()
        self.drafts.drop_writes()
        self.searches.keep_only(())

    async def handle(self, request: Request[Any]) -> Any:
        kind = type(request)
        if kind in self._direct:
            return await self._direct[kind](request)
        if kind in self._repeatable:
            return await self.session.scope.run(self._repeatable[kind](request))
        handler, fields = self._once[kind]
        details = {field: getattr(request, field) for field in fields}

        async def timed() -> Any:
            shown = {field: own for field, own in details.items() if isinstance(own, int | float | str)}
            with span(kind.__name__, epoch=self.session.epoch.number, **shown):
                return await handler(request)

        return await self.session.scope.once((kind, *details.values()), timed)


class Node:
    def __init__(self, host: Host, numerics: Numerics = GENERALIZED_CP) -> None:
        self._disk = WatchedDisk(host.disk)
        self._host = host = dataclasses.replace(host, disk=self._disk)
        self._numerics = numerics
        self._timelines = Timelines(host.wall_clock)
        self._registry = Registry(host.ledger)
        self._peers = Peers(host, self.handle)
        self._store = Store(host, self._peers)
        self._reader = Reader(host, self._store)
        self._parts = Parts(host, self._peers, self._store)
        self._lister = Lister(host, self._reader)
        self._forwarder = Forwarder(host.me, self._peers)
        self._following = Following(host.me, self._peers)
        self._retentions = Retentions(self._peers, self._following)
        self._peers.on_gone = self._following.hurry
        self._election = Election(
            host.me,
            self._registry,
            self._following,
            self._make_leader,
            host.network,
            host.bookmark,
            host.ledger_hosts,
        )
        self._roles: dict[str, Roles] = {}
        self._open_from: dict[str, int] = {}
        self._sweeper = Sweeper(
            host.disk, self._store, self._retentions, self._following, self._roles, self._let_go
        )
        self._has_freed_blocks = False
        self._renderer = Renderer(host, self._store)
        self._handlers: dict[type, Handler] = {
            Probe: self._probe,
            GetUsage: functools.partial(tell_usage, host),
            Heartbeat: self._following.hear,
            Rouse: self._following.roused,
            WhoLeads: self._following.who_leads,
            Forward: self._forwarder.forward,
            Replied: self._forwarder.replied,
            storage.Sweep: self._retentions.pass_on,
            storage.SweepNews: self._retentions.pass_on,
            Greet: _acknowledge,
            GreetUrgently: _acknowledge,
            TryPath: _send_back,
            Open: self._open,
            GetRoom: self._room,
            GetDiskWait: self._disk.tell_wait,
            GetSpeed: functools.partial(tell_speed, host),
            EnterSlow: functools.partial(enter_slow, self._registry, self._following),
            Leave: functools.partial(leave, host),
            train.StageAndRead: self._stage_and_read,
            **self._store.handlers(),
            receipts.MakeReceipt: functools.partial(receipts.make, host, self._store),
            storage.PutPiece: Pieces(self._store, host.me).put,
            listing.ListInputs: self._lister.list_inputs,
            listing.ListShare: self._lister.list_share,
            listing.FindFiles: self._lister.find_files,
            listing.Describe: self._reader.describe,
            SampleRows: self._reader.sample_rows,
            SampleVariety: self._reader.sample_variety,
            SumRows: self._reader.sum_rows,
            SearchKeys: self._reader.search_keys,
            **query_handlers(host, self._peers, self._reader, self._parts),
            **cell_counts.CellTables(host, self._peers, self._parts).handlers(),
            listing.HashInput: self._reader.hash_input,
            load.HashFiles: self._reader.hash_files,
            reassigning.ListRanges: lambda request: range_transfer.list_ranges(
                self._holder(request), request
            ),
            reassigning.GetRange: lambda request: range_transfer.get_range(self._holder(request), request),
            reassigning.EndWork: self._end_work,
            GetParts: self._parts.get,
            CheckClaims: self._reader.check_claims,
            Render: self._render,
            RenderLabels: self._renderer.render_labels,
            GetTimeline: self._timeline,
        }

    async def run(self) -> None:
        try:
            following = self._following
            duties = (self._election.run(), self._sweeper.run(self._release_memory), following.branch.run())
            await every([following.run(), keep_greeting(self._host.me, self._peers, following), *duties])
        finally:
            for roles in self._roles.values():
                roles.end()

    async def handle(self, request: Request[T]) -> T:
        handler, epoch = self._handler_for(request), getattr(request, "epoch", None)
        with self._timelines.recording(epoch.job) if epoch else contextlib.nullcontext():
            reply: T = await handler(request)
        return reply

    def _handler_for(self, request: Request[Any]) -> Handler:
        if isinstance(request, Leader.REQUESTS) or getattr(request, "to_leader", False):
            if self._election.leader is None:
                raise Refused("stale", f"{self._host.me.id} does not lead")
            return self._election.leader.handle
        if handler := self._handlers.get(type(request)):
            return handler
        epoch: Epoch = request.epoch  # type: ignore[attr-defined]
        roles = self._roles.get(epoch.job)
        if roles is None or roles.session.epoch != epoch or roles.session.scope.closed:
            raise Refused("stale", f"{self._host.me.id} is not in epoch {epoch.number}")
        return roles.handle

    def _holder(self, request: reassigning.ListRanges | reassigning.GetRange) -> Session | None:
        """The session with the blocks of that layout. Its epoch may have ended."""
        roles = self._roles.get(request.job)
        return roles.session if roles and roles.session.opened.layout_epoch == request.layout_epoch else None

    async def _end_work(self, request: reassigning.EndWork) -> None:
        if (roles := self._roles.get(request.job)) and roles.session.epoch.number < request.before_epoch:
            roles.end()

    def _make_leader(self, lease: Lease) -> Leader:
        return Leader(
            self._host, self._registry, self._forwarder, self._numerics, lease.term, self._timelines
        )

    async def _render(self, request: Render) -> object:
        job, _, name = request.rows.name.partition("/")
        with self._timelines.recording(job), span("Render", file=name):
            return await self._renderer.render(request)

    async def _timeline(self, request: GetTimeline) -> NodeTimeline:
        return NodeTimeline(self._host.wall_clock(), self._timelines.spans(request.job), self._host.me.id)

    async def _probe(self, _: Probe) -> Member:
        return self._host.me

    async def _room(self, _: GetRoom) -> int:
        """A node whose disk has failed can still work, and others keep its files."""
        try:
            return await self._host.disk.free_bytes()
        except OSError:
            return 0

    async def _stage_and_read(self, request: train.StageAndRead) -> Rows:
        stage = request.stage
        await self.handle(stage)
        read = train.Read(stage.epoch, stage.shard, stage.block, stage.sequence, request.subsets)
        return await self.handle(read)

    async def _open(self, request: Open) -> Opened:
        job, number = request.epoch.job, request.epoch.number
        if request.incarnation != self._host.me.incarnation or number < self._open_from.get(job, 0):
            raise Refused("stale", f"{self._host.me.id} cannot open epoch {number}")
        self._open_from[job] = number
        roles = self._roles.get(job)
        if roles and roles.session.epoch == request.epoch and roles.session.opened.leader != request.leader:
            raise Refused("stale", f"{self._host.me.id} has had another epoch {number}")
        if roles is None or roles.session.epoch != request.epoch:
            blocks: dict[int, HeldBlock] = {}
            kept: dict[int, KeptRows] = {}
            spare: list[HeldBlock] = []
            periods = roles.session.periods if roles else Periods()
            drafts, searches = (roles.drafts, roles.searches) if roles else (Drafts(), Searches())
            if roles is not None:
                roles.session.scope.close()
                same_layout = roles.session.opened.layout_epoch == request.layout_epoch
                searches.keep_only(request.searches if same_layout else ())
                if same_layout:
                    blocks, kept, spare = roles.session.blocks, roles.session.kept, roles.session.spare
                else:
                    periods.clear()
            log.info(
                "job %s: epoch %d opened by %s, with %d blocks", job, number, request.coordinator, len(blocks)
            )
            session = Session(
                request, self._host, self._peers, self._store, self._numerics, blocks, kept, spare, periods
            )
            roles = self._roles[job] = Roles(session, self._reader, self._parts, drafts, searches)
        me, timeout_s = self._host.me.address, request.listing_timeout_s
        files, free_bytes = await both(
            ask(self._peers, me, request.listing, timeout_s), ask(self._peers, me, GetRoom(), timeout_s)
        )
        held, reader = tuple(roles.session.blocks), self._reader
        positions = {block: rows.position for block, rows in roles.session.kept.items()}
        return Opened(
            held,
            free_bytes or 0,
            reader.hung(),
            reader.patience_s,
            roles.drafts.report(),
            positions,
            files or {},
            self._host.cores,
            roles.searches.trials(),
            self._host.disk_bytes,
            roles.drafts.of_keys.report(),
            tuple(each.ranges for each in roles.session.spare),
            roles.session.could_not_spill,
            roles.session.period_states(),
            roles.drafts.of_add.report() if roles.drafts.of_add else None,
        )

    async def _release_memory(self) -> None:
        """Waits a moment first, for the threads of an epoch that has just ended."""
        if not self._roles or self._has_freed_blocks:
            await asyncio.sleep(RELEASE_AFTER_S)
        if not self._roles or self._has_freed_blocks:
            self._has_freed_blocks = False
            self._host.release_memory()

    def _let_go(self, retentions: Mapping[str, storage.Retention]) -> None:
        """Ends the epochs that are over, and frees the memory that no job needs any longer."""
        for job, retention in retentions.items():
            roles, open_from = self._roles.get(job), retention.open_from
            if roles is not None and retention.deleted:
                open_from = max(open_from, roles.session.epoch.number + 1)
            self._open_from[job] = max(self._open_from.pop(job, 0), open_from)
            if roles is not None and roles.session.epoch.number < open_from:
                if not roles.session.scope.closed:
                    log.info("job %s: epoch %d has ended", job, roles.session.epoch.number)
                roles.session.scope.close()
                if retention.idle:
                    self._store.late.end(job)
                    self._has_freed_blocks |= bool(roles.session.blocks or roles.drafts.report())
                    self._roles.pop(job).end()
        if len(self._open_from) > 2 * REMEMBERED_JOBS:
            latest = {*list(self._open_from)[-REMEMBERED_JOBS:], *self._roles}
            self._open_from = {job: number for job, number in self._open_from.items() if job in latest}
