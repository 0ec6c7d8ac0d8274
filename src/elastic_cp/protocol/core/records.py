"""What the ledger holds: one record a job, each job's list of inputs, the leader's lease and the roster."""

from collections.abc import Collection
from typing import Literal

import msgspec

from elastic_cp import objects
from elastic_cp.model.exchange import Baseline, Score
from elastic_cp.model.prediction.interval import Interval, likeliest, unbeaten
from elastic_cp.model.problem import Problem, Settings
from elastic_cp.model.search.earlier import Earlier
from elastic_cp.model.search.tournament import Standings
from elastic_cp.protocol.core.datasets import Change, Changed, Pin, Recognized, TileFile, VersionRead
from elastic_cp.protocol.core.ports import Member, Party
from elastic_cp.protocol.core.stored import Folder, Stored
from elastic_cp.tensor.days.calendar import DAYS_A_WEEK, Rescaling, Time, weekday_bounds
from elastic_cp.tensor.days.incomplete import Incomplete
from elastic_cp.tensor.layout.grid import Grid, Sharding
from elastic_cp.tensor.layout.peaks import Memory
from elastic_cp.tensor.source import InputFile, InputOptions, Schema
from elastic_cp.tensor.stored.columns import Holding

State = Literal["queued", "loading", "running", "stalled", "converged", "stopped", "failed", "cancelled"]
ACTIVE: tuple[State, ...] = ("loading", "running", "stalled")
SUCCEEDED: tuple[State, ...] = ("converged", "stopped")
HOLD_S = 600.0
"""A hold or an upload ends when one leader has seen it go unrenewed for this long, by its own clock."""
RENEW_HOLD_S = 60.0
KEPT_VERSIONS = 2
"""The latest, beside the best. A job that has succeeded keeps only each rank's last."""
LONGEST_HISTORY = 2000
PUBLIC_NOTE = "public"
"""The note of a `Spec` that lists, as JSON, the modes that `--public` names."""


class Upload(msgspec.Struct, frozen=True):
    """An input file that the client sent, because the nodes cannot see it."""

    file: InputFile
    """As the client sees it."""
    name: str
    stored: Stored


class WarmStart(msgspec.Struct, frozen=True):
    modes: tuple[str, ...]
    """The names of all modes of the earlier result."""
    rows: Folder
    """`EarlierRows` by mode name, and in a second file any earlier sums by day, for the export."""
    pieces: int = 0
    """So many last files have the rows of large modes."""

    @property
    def piece_files(self) -> range:
        return range(len(self.rows.files) - self.pieces, len(self.rows.files))


class Spec(msgspec.Struct, frozen=True, kw_only=True):
    """What the user asked for."""

    inputs: tuple[str, ...]
    """Absolute files, folders or globs."""
    options: InputOptions
    settings: Settings
    """With the largest rank, for which loading plans."""
    smaller_ranks: tuple[int, ...] = ()
    """To be fitted too, in rising order."""
    grid: tuple[int, ...] | None = None
    partition: Literal["hash", "ranges"] = "hash"
    """`ranges` keeps neighbouring labels in one block, and is off since that skews the blocks. Choose it to
    compare the methods under skew. See journal/skewed-blocks.md."""
    owners: int | None = None
    time_limit_s: float | None = None
    assigns: str | None = None
    """A mode whose rows are all that is fitted. The others stay as the warm start has them."""
    open_parts: tuple[str, dict[str, float]] | None = None
    """A fixed mode of days, and the weights that the input's closed dates give to its labels' cells."""
    earlier: Earlier | None = None
    """Where a Poisson result starts a Poisson fit."""
    change: Change | None = None
    """Such a job fits nothing. Its inputs, if it has any, are added to the dataset."""
    add: "Spec | None" = None
    """Of a refresh: the add that it makes before it fits. See `changes/refresh.py`."""
    name: str | None = None
    submitter: str | None = None
    """As the client says. The nodes are shared among submitters."""
    priority: bool = False
    notes: dict[str, str] = {}
    """The client's own, such as where a warm start came from."""
    known_folders: tuple[str, ...] = ()
    """The cluster's own, whose names the ledger may have. See `bare_paths.py`."""


class Source(msgspec.Struct, frozen=True):
    """One input file and where it can be read."""

    file: InputFile
    machines: dict[str, int] | None = None
    """The machines that have it, with its modification time on each. None: all see the same file."""
    upload: Upload | None = None
    tiles: TileFile | None = None
    holding: Holding | None = None
    cancelled_at: tuple[str, ...] = ()
    """These three if it is a file of a dataset. The addresses have its list of cancelled rows."""
    is_counted: bool = False
    """An earlier add has counted its rows by day, so its reader does not."""

    @property
    def name(self) -> str:
        """What a node opens: the file, or its uploaded copy."""
        return self.upload.name if self.upload else self.file.path

    def seen_from(self, machine: str) -> InputFile:
        mtime_ns = (self.machines or {}).get(machine, self.file.mtime_ns)
        return msgspec.structs.replace(self.file, mtime_ns=mtime_ns)


class Inputs(msgspec.Struct, frozen=True):
    """The list of files, fixed when the job is accepted. It is too large for the job's record."""

    sources: tuple[Source, ...]
    schema: Schema
    seen_on: tuple[str, ...] = ()
    """What "all" were, for files that are recorded as being on all. Later machines may lack them."""
    dataset: VersionRead | None = None
    recognized: Recognized | None = None
    """In an add. With the sources and the schema, it is the whole plan that every epoch works from."""
    is_bare: bool = False
    """Its paths were not bare, so the job's lists have the whole of it. See `label_files.py`."""

    def by_holders(self) -> dict[frozenset[str], list[InputFile]]:
        """The files that lay on machines, by the machines that are known to have had them."""
        files, everywhere = dict[frozenset[str], list[InputFile]](), frozenset(self.seen_on)
        for source in self.sources:
            if not (source.upload or source.tiles or objects.is_url(source.file.path)):
                holders = frozenset(source.machines) if source.machines else everywhere
                files.setdefault(holders, []).append(source.file)
        return files


class Layout(msgspec.Struct, frozen=True, kw_only=True):
    """What loading decided and found."""

    epoch: int
    """In which it was loaded. Blocks and versions mean something only under this layout."""
    schema: Schema
    """With each `auto` label type resolved."""
    grid: Grid
    sharding: Sharding
    problem: Problem
    baseline: Baseline
    repeats: int
    dropped: int
    incomplete: int | None = None
    """The period's rows that `--drop-incomplete` took, here or when they were added."""
    incomplete_days: Incomplete | None = None
    superseded: int = 0
    """Rows that a later one with their key has replaced."""
    equal_rows: int = 0
    """Without a key: rows that have an earlier row's labels and, to the second, its times."""
    days: tuple[int, ...] = ()
    """Those that the timestamps fall on, counted from 1970."""
    slight_days: tuple[int, ...] = ()
    """The last of them, if it only completes the first."""
    partial_days: tuple[int, ...] = ()
    """Those at an end that may not be whole."""
    weekday_hours: tuple[tuple[int, int], ...] = ()
    """As `calendar.WeekdayHours` explains them."""
    day_shares: tuple[tuple[int, float], ...] = ()
    """The dates of which the input has only a part, or nothing, each with that part."""
    strays: tuple[tuple[int, int, float], ...] = ()
    """As `period.Strays` explains them."""
    has_personal_times: bool = False
    """No label of the long mode has two times, so they may be the riders' own, as days of birth are."""
    common_labels: dict[int, bytes] = {}
    """By mode, as `users.packed` gives them: each row's code from `dictionary.common_labels`."""
    in_filters: tuple[str, ...] = ()
    """The same for the labels that filters name, as `filtered_users.of_many` gives them."""
    riders: int | None = None
    """Of a dataset's rows, up to `LEAST_RIDERS`, where no mode's size tells. Ask `headcount.py`."""
    layer_sizes: tuple[tuple[int, ...], ...]
    """By mode, then layer."""
    dictionaries: Folder
    """One file for each shard, and then the sums by day that `load/sums.py` describes."""
    content_hashes: tuple[int, ...] = ()
    """By block, to know a rebuilt one by. Empty in a record from before they were kept."""
    alike: bool = False
    """Whether each block is a fair sample."""
    blocks: Folder | None = None
    """Their copies, each entered when it is made. On one host that is only after a failure."""
    loaded: bool = False
    """Whether it has said that it is loaded, or is on one host: it depends on no one machine of several."""
    memory: tuple[Memory, ...] = ()
    """What each block needs. Empty in a record from before that was kept."""
    checksums: dict[str, float] = {}
    """Of the tensor's totals by label, as `tensor/audit/checksums.py` defines them. Empty likewise."""
    cancelled: float = 0.0
    """At most so much of the rows' sizes has cancelled within cells. Sums of rows are rounded by that too."""
    dataset: VersionRead | None = None

    @property
    def has_earlier_weeks(self) -> bool:
        """Of its own or from a warm start, so that its export tells what has changed."""
        return self.problem.warm or (bool(self.days) and self.days[-1] - self.days[0] >= DAYS_A_WEEK)

    def rescaling(self, earlier: Earlier | None) -> Rescaling | None:
        """None unless both periods have whole days, in other numbers, and a mode tells their weekdays."""
        bounds, dated = (
            weekday_bounds(self.days, self.slight_days, self.partial_days),
            self.schema.dated_mode,
        )
        if not (earlier and earlier.weekdays and bounds and dated) or self.partial_days:
            return None
        counts = zip(bounds, earlier.weekdays, strict=True)
        ratios = tuple(now / before if now and before else 1.0 for (now, _), before in counts)
        column = dated.column or dated.name
        own = {
            mode.time_part: mode.name for mode in self.schema.modes if (mode.column or mode.name) == column
        }
        times: tuple[Time, ...] = ("hour-of-week", "weekday")
        found = (Rescaling(own[time], time, ratios) for time in times if time in own)
        return next(found, None) if set(ratios) != {1.0} else None

    def at_rank(self, rank: int) -> "Layout":
        settings = msgspec.structs.replace(self.problem.settings, rank=rank)
        return msgspec.structs.replace(self, problem=msgspec.structs.replace(self.problem, settings=settings))


class Found(msgspec.Struct, frozen=True):
    """How far the search for one rank's components has come."""

    standings: Standings = Standings()
    models: tuple[Folder, ...] = ()
    """Those that the standings keep, stored as a warm start's rows are, until the first version."""
    counts: tuple[float, ...] = ()
    """The tensor's, in each of a warm start's patterns."""
    absent: tuple[int, ...] = ()
    """Blocks that were out of reach when the samples were drawn. Others stand in for them."""


class Norms(msgspec.Struct, frozen=True):
    """The sums and the sums of squares of a factor's columns."""

    sums: tuple[float, ...]
    squares: tuple[float, ...]


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    """A saved version. It is scored before it is committed."""

    version: int
    epoch: int
    step: int
    shards: Folder
    sequences: tuple[int, ...]
    """Each block's last applied exchange."""
    score: Score
    norms: tuple[Norms, ...]
    """By mode."""
    controller: bytes
    bytes_exchanged: int
    objective: float | None = None
    """The loss with the ridge penalty. None in a record from before it was kept."""
    predictive_interval: Interval | None = None
    repeats: int | None = None
    """The earlier version whose rows this one has, if the fit has gone back to it."""
    undone_exchanges: float = 0.0
    """Made before the fit went back, as a mean per worker."""
    outcome: State | None = None
    """How its rank's fit ended, if it did so on this version."""

    @property
    def rank(self) -> int:
        return len(self.norms[0].sums)

    @property
    def exchanges(self) -> float:
        """The mean per worker."""
        return sum(self.sequences) / len(self.sequences) + self.undone_exchanges


class Version(msgspec.Struct, frozen=True, array_like=True):
    """A line of the job's history, which outlives the version's files."""

    version: int
    loss: float
    fit: float
    seconds: float
    """Of fitting, loading left out."""
    exchanges: float
    bytes_exchanged: int
    rank: int | None = None
    """None in a record from when a job had one rank."""


class Event(msgspec.Struct, frozen=True, array_like=True):
    time: float
    kind: Literal["note", "failure"]
    text: str
    quote: tuple[str, int] | None = None
    """The folder and the number of the whole text, if this is a summary. No folder: it could not be saved."""


class Phase(msgspec.Struct, frozen=True, array_like=True):
    """A stretch of the job's life, by its coordinator's wall clock."""

    name: str
    start: float
    end: float


class Hold(msgspec.Struct, frozen=True):
    """Keeps a version's files while it is exported."""

    version: int
    renewed_at: float = msgspec.field(name="until")
    """By the client's clock, so it only tells one renewal from the next."""


class MemoryKill(msgspec.Struct, frozen=True, array_like=True):
    node: str
    incarnation: str
    """Of the start that told of it."""
    epoch: int
    version: int | None
    """The job's latest, then."""


class Timing(msgspec.Struct, frozen=True, array_like=True):
    """How long a fit took to converge. It names nothing, so it outlives the job's deletion."""

    modes: int
    ranks: tuple[int, ...]
    loss: str
    method: str
    nnz: int
    seconds: float


class JobRecord(msgspec.Struct, frozen=True, kw_only=True):
    """Everything about a job that must be consistent. Every write swaps on the record's revision."""

    id: str
    submitted_at: float
    spec: Spec | None
    """None once the job is deleted. Only earlier releases left such a record in the ledger."""
    said: InputOptions | None = None
    """The command's own options, once those of the spec have been completed from a dataset's."""
    timing: Timing | None = None
    """Of a deleted job."""
    lists: Folder | None = None
    quotes: tuple[Folder, ...] = ()
    """Each has one file, with what may name a rider. See `label_files.py`."""
    is_bare: bool = False
    """False in a record of format 4 or earlier, until `jobs/migration.py` has moved its labels."""
    has_long_lists: bool = False
    """In such a record: whether a part of its spec has a key of its own in the ledger."""
    turn: int = 0
    """Its number among the ledger's submissions, since clients' clocks differ. 0 from an earlier release."""
    state: State = "queued"
    reason: str | None = None
    bad_input: bool = False
    """Whether a failure was the input's fault."""
    uploading: bool = False
    uploads: tuple[Upload, ...] = ()
    warm_start: WarmStart | None = None
    pin: Pin | None = None
    """If its input is a dataset."""
    changed: Changed | None = None
    """What it did to a dataset, once it has succeeded."""
    is_committed: bool = msgspec.field(default=False, name="is_added")
    """Its change has taken effect. That is written in one transaction with the dataset's new version."""
    dataset_life: str | None = None
    """Of a change: which dataset of that name it means. See `Control.dataset_life`."""
    run: int = 0
    """How often it has begun again. Each run lists the inputs anew."""
    restarts: int = 0
    """Those of them that a user has asked for."""
    files_with_news: tuple[str, ...] = ()
    """Of an add: the digests of files that it took for edited ones, until it had read them."""
    rewrites: int = 0
    """How often an input file may have been written to while it was read."""
    rereads: int = 0
    """How often a load has begun again, since a file may have been written to while it was read."""
    epoch: int = 0
    coordinator: str | None = None
    term: int = 0
    """The leader's term in which the epoch was raised."""
    workers: tuple[str, ...] = ()
    """The ids of the nodes that it was last given to work on, which a new leader gives it again."""
    machines: tuple[str, ...] = ()
    """Theirs, with those that read its input or keep its copies."""
    waited_in: int = 0
    """An epoch in which the job waited for its turn or advanced. Earlier failures are not held against it."""
    released_in: int = 0
    """An epoch that was raised only to have the nodes drop the blocks of this stalled job."""
    rolled_back_in: int = 0
    """The last epoch that ended by going back to a version, or with its rank. Workers' rows are void."""
    setbacks: int = 0
    memory_kills: tuple[MemoryKill, ...] = ()
    """The latest of this run."""
    layout: Layout | None = None
    searches: dict[int, Found] = {}
    """By rank."""
    manifests: tuple[Manifest, ...] = ()
    """The versions whose files are kept, oldest first."""
    earlier_run: tuple[Layout, Manifest] | None = None
    """The latest version of a fit that an upgrade has restarted, until there is a newer one."""
    history: tuple[Version, ...] = ()
    restarted_after: int = 0
    """Versions up to this one were given up by a restart. They stay in the history only for the numbering."""
    holds: dict[str, Hold] = {}
    events: tuple[Event, ...] = ()
    seconds: dict[str, float] = {}
    """By phase: those of LOAD_PHASES, then `search`, `train`, `save` (the final version) and `recover`."""
    phases: tuple[Phase, ...] = ()
    """The latest, in order, for the job's trace."""
    one_host: bool = False
    """Whether all copies are on one host."""
    scrubbed_at: float | None = None
    """When the holders last read all of the job's files, by the leader's wall clock."""
    unscrubbed: tuple[str, ...] = ()
    """The ids of the nodes that were away then, and have not been asked since."""
    serial: int = 0
    """Counts the writes."""
    writes: tuple[str, ...] = ()
    """Tokens of the latest writes, by which a writer that got no answer learns whether its swap landed."""

    @classmethod
    def of_deleted(cls, job: str) -> "JobRecord":
        return cls(id=job, submitted_at=0.0, spec=None, state="cancelled", is_bare=True)

    @property
    def deleted(self) -> bool:
        return self.spec is None

    @property
    def known_folders(self) -> tuple[str, ...]:
        return self.spec.known_folders if self.spec else ()

    @property
    def is_added(self) -> bool:
        """Whether it is a refresh whose add is confirmed."""
        return self.is_committed and bool(self.spec and self.spec.add)

    @property
    def change(self) -> Change | None:
        """That of a dataset which it makes. A refresh has one until its add is confirmed."""
        spec = self.spec and (self.spec if self.is_added else self.spec.add or self.spec)
        return spec.change if spec else None

    @property
    def is_changing(self) -> bool:
        """Whether its work is that of a change, and not of a fit."""
        return bool(self.change and not self.pin)

    @property
    def place(self) -> tuple[int, float, str]:
        """Sorts jobs in the order of their submission."""
        return self.turn, self.submitted_at, self.id

    @property
    def party(self) -> Party:
        """Nobody's name is on a sum, so each counts by itself."""
        return Party(self.spec.submitter, self.spec.priority) if self.spec else Party(self.id)

    @property
    def reading(self) -> int:
        """Numbers the readings of the input. Rows of two of them must not meet in a block."""
        return self.run + self.rereads

    @property
    def ended(self) -> bool:
        return self.state != "queued" and self.state not in ACTIVE

    @property
    def ended_at(self) -> float | None:
        return self.events[-1].time if self.ended and self.events else None

    @property
    def version(self) -> int | None:
        return self.history[-1].version if self.history else None

    @property
    def versions(self) -> tuple[Version, ...]:
        """Those of this run."""
        return tuple(line for line in self.history if line.version > self.restarted_after)

    @property
    def ranks(self) -> tuple[int, ...]:
        return (*self.spec.smaller_ranks, self.spec.settings.rank) if self.spec else ()

    @property
    def finals(self) -> dict[int, Manifest]:
        """By rank, for those whose fit has ended."""
        return {each.rank: each for each in self.manifests if each.outcome}

    @property
    def best_ranks(self) -> list[int]:
        """Those that no other is shown to beat. Empty until every rank's fit has ended."""
        finals, layout = self.finals, self.layout
        if layout is None or len(finals) < len(self.ranks):
            return []
        fit = layout.baseline.fit
        return unbeaten({r: (fit(each.score.loss), each.predictive_interval) for r, each in finals.items()})

    @property
    def rank(self) -> int:
        """The smallest whose fit has not ended, or else the one that is kept."""
        finals = self.finals
        if waiting := [rank for rank in self.ranks if rank not in finals]:
            return waiting[0]
        if self.state in SUCCEEDED:
            return self.manifests[-1].rank
        return likeliest({rank: finals[rank].predictive_interval for rank in self.best_ranks})

    @property
    def latest(self) -> Manifest | None:
        """What the fit of that rank goes on from."""
        return self._latest_of(self.rank) if self.manifests else None

    def _latest_of(self, rank: int) -> Manifest | None:
        own = [each for each in self.manifests if each.rank == rank]
        return own[-1] if own else None

    @property
    def best(self) -> Manifest | None:
        """Of the versions of that rank, the last with the lowest objective."""
        rivals = [
            (each.objective, -each.version, each)
            for each in self.manifests
            if each.objective is not None and each.rank == self.rank
        ]
        return min(rivals)[-1] if rivals else None

    @property
    def fruitless_epochs(self) -> int:
        return self.epoch - max(self.waited_in, self.latest.epoch if self.latest else 0)

    @property
    def fit_seconds(self) -> float:
        return sum(seconds for phase, seconds in self.seconds.items() if phase not in LOAD_PHASES)

    def folders(self) -> list[Folder]:
        """The files that the record keeps, uploaded inputs aside."""
        found = [manifest.shards for manifest in self.manifests]
        for rank, search in self.searches.items():
            if self._latest_of(rank) is None:
                found += search.models
        if self.layout:
            found.append(self.layout.dictionaries)
        if self.layout and self.layout.blocks:
            found.append(self.layout.blocks)
        if self.earlier_run:
            found += self.earlier_run[0].dictionaries, self.earlier_run[1].shards
        if self.warm_start:
            found.append(self.warm_start.rows)
        if self.lists and not (self.ended and self.change):  # It is never restarted.
            found.append(self.lists)
        return [*found, *self.quotes]

    def files(self) -> dict[str, Stored]:
        """Every file that the record keeps, by name."""
        found = {upload.name: upload.stored for upload in self.uploads if self.state not in SUCCEEDED}
        for folder in self.folders():
            found |= folder.saved()
        return found

    def given_up(self, state: State, reason: str | None, *, bad_input: bool = False) -> "JobRecord":
        """The record of a job that ends unfinished. Its versions stay; the copies of its blocks can go."""
        layout = self.layout and msgspec.structs.replace(self.layout, blocks=None)
        searches = {rank: Found(each.standings, counts=each.counts) for rank, each in self.searches.items()}
        is_change = self.change  # An erasure would not reach its uploads and its lists.
        return msgspec.structs.replace(
            self,
            uploads=() if is_change else self.uploads,
            lists=None if is_change else self.lists,
            state=state,
            reason=reason,
            bad_input=bad_input,
            layout=layout,
            searches=searches,
        )

    def with_layout_of(self, version: int | None) -> "JobRecord":
        """For an export: as it was before an upgrade restarted it, if the version is from then."""
        if not self.earlier_run or (version != self.earlier_run[1].version and self.manifests):
            return self
        return msgspec.structs.replace(self, layout=self.earlier_run[0], manifests=self.earlier_run[1:])

    def restarted(self) -> "JobRecord":
        """The record of a job that begins again from its input. The history stays."""
        return msgspec.structs.replace(
            self,
            state="queued",
            reason=None,
            bad_input=False,
            setbacks=0,
            seconds={},
            run=self.run + 1,
            epoch=self.epoch + 1,
            waited_in=self.epoch + 1,
            pin=None if self.change else self.pin,
            layout=None,
            searches={},
            manifests=(),
            earlier_run=None,
            holds={},
            memory_kills=(),
        )

    def erased(self) -> "JobRecord":
        """What is left of a deleted job."""
        kept = {name: getattr(self, name) for name in ("id", "submitted_at", "turn", "run", "epoch")}
        kept |= {"timing": self.timing, "is_bare": self.is_bare}
        if self.spec and self.layout and self.state == "converged":
            settings, problem = self.spec.settings, self.layout.problem
            kind = len(problem.shape), self.ranks, settings.loss, settings.method
            kept["timing"] = Timing(*kind, problem.totals.nnz, self.fit_seconds)
        return JobRecord(spec=None, state="cancelled", **kept)

    def pruned(self, expired: Collection[tuple[str, Hold]] = ()) -> "JobRecord":
        """Without the expired holds, and the old versions that no other hold names."""
        holds = {key: hold for key, hold in self.holds.items() if (key, hold) not in expired}
        newest = self.manifests[-1 if self.state in SUCCEEDED else -KEPT_VERSIONS :]
        wanted = {each.version for each in (*newest, *self.finals.values())}
        wanted |= {hold.version for hold in holds.values()}
        if best := self.best:
            wanted.add(best.version)
        manifests = tuple(each for each in self.manifests if each.version in wanted)
        if self.earlier_run and manifests and self.earlier_run[1].version not in wanted:
            return msgspec.structs.replace(self, holds=holds, manifests=manifests, earlier_run=None)
        unchanged = (len(holds), len(manifests)) == (len(self.holds), len(self.manifests))
        return self if unchanged else msgspec.structs.replace(self, holds=holds, manifests=manifests)

    def with_version(self, manifest: Manifest) -> "JobRecord":
        assert self.layout is not None
        line = Version(
            manifest.version,
            manifest.score.loss,
            self.layout.baseline.fit(manifest.score.loss),
            self.fit_seconds,
            manifest.exchanges,
            manifest.bytes_exchanged,
            manifest.rank,
        )
        # A repeated version's copies may have been replaced since it was read.
        shards = next((each.shards for each in self.manifests if each.version == manifest.repeats), None)
        saved = msgspec.structs.replace(manifest, shards=shards or manifest.shards)
        history = (*self.history[-LONGEST_HISTORY + 1 :], line)
        return msgspec.structs.replace(self, manifests=(*self.manifests, saved), history=history)

    def with_event(self, *added: Event) -> "JobRecord":
        """Drops the files of quotes that no event refers to, so give a change's events in one call."""
        events = (*self.events, *added)[-MOST_EVENTS:]
        quoted = {each.quote[0] for each in events if each.quote}
        quotes = tuple(folder for folder in self.quotes if folder.path in quoted)
        return msgspec.structs.replace(self, events=events, quotes=quotes)

    def with_phase(self, phase: Phase) -> "JobRecord":
        earlier = self.phases
        if earlier and (earlier[-1].name, earlier[-1].end) == (phase.name, phase.start):
            earlier, phase = earlier[:-1], Phase(phase.name, earlier[-1].start, phase.end)
        return msgspec.structs.replace(self, phases=(*earlier[-MOST_EVENTS + 1 :], phase))


LOAD_PHASES = ("list", "survey", "shuffle", "labels", "build")
MOST_EVENTS = 200


class Lease(msgspec.Struct, frozen=True):
    """Who leads. The leader rewrites it to show that it is alive; safety never depends on it."""

    leader: Member
    term: int


class Mounts(msgspec.Struct, frozen=True):
    """Where a machine has had mounts below the data folders."""

    sources: dict[str, str] = {}
    """Only its keys count, which are the mount points."""


class Roster(msgspec.Struct, frozen=True):
    """Every node that has joined and has not been forgotten, as last seen."""

    members: dict[str, Member] = {}
    drained: tuple[str, ...] = ()
    """Node ids and machine names that are to get no work and no copies."""
    absent: tuple[str, ...] = ()
    """Ids of nodes that were given up, so that a new leader need not wait for them again."""
    leaving: tuple[str, ...] = ()
    """Incarnations whose machines have been told to stop. They are drained, and their next starts are not."""
    left: tuple[str, ...] = ()
    """Those that have handed everything over. They are forgotten unless they soon start again."""
    unwiped: dict[str, Member] = {}
    """One node of each machine that was so forgotten, and whose disk may still have a dataset's rows."""
    slow: dict[str, float] = {}
    """By machine, its share of the usual speed. These get work only where a job cannot do without them."""

    def is_drained(self, member: Member) -> bool:
        is_named = member.id in self.drained or member.machine in self.drained
        return is_named or member.incarnation in self.leaving
