"""A client's connection to a cluster."""

import abc
import contextlib
import copy
import functools
import getpass
import os
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from datetime import date, timedelta
from pathlib import Path
from types import ModuleType
from typing import TYPE_CHECKING, Any, Self, TypeVar, Unpack

import msgspec

from elastic_cp import objects
from elastic_cp.client.api import component_names, public, refresh
from elastic_cp.client.api import warm_start as warm
from elastic_cp.client.api.bridge import Errands
from elastic_cp.client.api.datasets import Dataset, change_of_add, telling_large_drops
from elastic_cp.client.api.fix_checks import modes_to_fix
from elastic_cp.client.api.fixed_result import FixedResult, OnOpenDates
from elastic_cp.client.api.forwarding import GatewayCluster
from elastic_cp.client.api.job import Job
from elastic_cp.client.api.machines import Machine, machines
from elastic_cp.client.api.observer import Observer
from elastic_cp.client.api.own_files import Comparison
from elastic_cp.client.api.result import Result
from elastic_cp.client.api.statuses import look_up
from elastic_cp.client.indices import counted_as, renumbered
from elastic_cp.client.input_names import dataset_in, paths_in
from elastic_cp.client.options import (
    Location,
    Options,
    Ranks,
    checked,
    checked_ranks,
    parse_age,
    several,
    with_list_read,
)
from elastic_cp.client.remote.wire import is_address
from elastic_cp.client.results.kept_sums import to_hand_on
from elastic_cp.client.results.staging_folder import check_destination
from elastic_cp.client.status import OnStatus
from elastic_cp.client.tables import as_paths
from elastic_cp.client.unknown import given_cells
from elastic_cp.errors import STALL_TIMEOUT_S, InputError, require_local, require_whole_package
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Settings
from elastic_cp.protocol.access import backups, datasets, machine_removal, tokens
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.erased_filter import without_erased
from elastic_cp.protocol.access.overview import delete_ended
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core.datasets import DatasetRecord, named_by
from elastic_cp.protocol.core.records import Spec
from elastic_cp.protocol.core.registry import OnStall
from elastic_cp.protocol.core.tokens import Role, Token
from elastic_cp.resources import parse_memory
from elastic_cp.tensor.factor_files import EarlierRows
from elastic_cp.tensor.input import manifests
from elastic_cp.tensor.input.files import check_present, local_files
from elastic_cp.tensor.input.zones import rules_for
from elastic_cp.tensor.source import InputFile, InputOptions
from elastic_cp.tensor.sums.tables import Sums

if TYPE_CHECKING:
    from elastic_cp.protocol.query.scheduler import Query

T = TypeVar("T")

_JOIN_TIMEOUT_S = 120.0


def _local() -> ModuleType:
    require_whole_package("a local cluster")
    from elastic_cp.cluster import local

    return local


def _user() -> str:
    try:
        return getpass.getuser()
    except (KeyError, OSError):  # A container's user may have no name.
        return f"uid {os.getuid()}"


class Cluster(Observer, metaclass=abc.ABCMeta):
    """Opened from a local cluster's folder, a cluster file or a gateway's address. Its jobs outlast it.

    While a call waits for a silent ledger or a second machine, `on_stall` is told so, on another thread.
    """

    def __new__(cls, path: object = None, *_: object, on_stall: OnStall | None = None) -> Any:
        return GatewayCluster(cls, str(path), on_stall) if is_address(path) else super().__new__(cls)

    def __init__(self, path: Location, *, on_stall: OnStall | None = None) -> None:
        super().__init__(path, on_stall=on_stall)  # Type checkers would otherwise go by `__new__`.

    @classmethod
    def up(cls, folder: Location, nodes: int | None = None, *, memory: int | str | None = None) -> Self:
        """Starts a local cluster, or those of its nodes that are dead. It runs until `down`."""
        require_local(folder)
        _local().up(Path(folder), nodes, memory=parse_memory(memory))
        cluster = cls(folder)
        cluster.wait_for_nodes()
        return cluster

    def down(self) -> None:
        """Stops a local cluster and keeps its data."""
        _local().down(self.config.path)

    def wait_for_nodes(self) -> None:
        """Returns once the leader has heard from every running node of a local cluster."""
        self._run(self._control.wait_for_nodes(len(_local().running(self.config.path)), _JOIN_TIMEOUT_S))

    def wait_for_ledger(self, stall_timeout: float) -> None:
        """Raises Stalled if it does not answer in that time."""
        self._within(stall_timeout, self._control.registry.lease)

    def _unjudged(self) -> Self:
        """For a query of the program's own, whose sums nobody is told. A gateway counts no riders for it."""
        return self

    def _within(self, stall_timeout: float, call: Callable[[], Awaitable[T]]) -> T:
        return self._run(Patience(stall_timeout).within(call, self._control.registry.why_silent))

    def submit(
        self,
        data: Any,
        rank: Ranks | None = None,
        *,
        warm_start: Result | Location | None = None,
        upload: bool | None = None,
        stall_timeout: float | None = None,
        **options: Unpack[Options],
    ) -> Job:
        """Queues a fit of `data`, which is in any form that `fit` takes.

        Files are sent to the cluster if its nodes cannot see them, or if `upload` says so.
        A ledger that is away gets `stall_timeout`, or 30 s.
        """
        return self._submit(data, rank, warm_start, upload, stall_timeout, options)

    def refresh(
        self,
        dataset: str,
        data: Any,
        weeks: int,
        out: Location,
        *,
        warm_start: Result | Location | None = None,
        rank: Ranks | None = None,
        until: date | str | None = None,
        keep: bool = False,
        yes: bool = False,
        no_key: bool = False,
        equal_rows_are_usual: bool | None = None,
        moved: Mapping[str, Location] | None = None,
        reverts: bool | None = None,
        settled_before: date | str | None = None,
        edited: bool = False,
        upload: bool | None = None,
        omit: Sequence[str] = (),
        overwrite: bool = False,
        stall_timeout: float = STALL_TIMEOUT_S,
        on_status: OnStatus | None = None,
        **options: Any,
    ) -> Result:
        """Adds `data` to a dataset, fits the `weeks` that end on `until` or last Sunday, and exports them.

        Earlier days are dropped unless you `keep` them. It is one job, and safe to repeat and to interrupt.
        A refusal changes nothing. The other arguments are those of `Dataset.add` and of `fit`.
        """
        began, stored = time.monotonic(), self.dataset(dataset)
        since, last = refresh.period(weeks, until)
        given = refresh.checked_options(options, since, last)
        earlier = warm_start if isinstance(warm_start, Result | None) else Result(warm_start)
        with objects.patience(stall_timeout):
            overwrite = overwrite or refresh.is_repeated(out, stored.name, since, last)
            check_destination(out, overwrite)
        record = self._within(stall_timeout, lambda: self._control.registry.dataset(stored.name))
        of_add, of_fit = refresh.divided(given, earlier, is_first=not (record and record.exists))
        life = str(record.deleted_in if record else 0)  # Those options suit no later dataset of its name.
        told = yes, no_key, equal_rows_are_usual, moved, reverts, settled_before, edited
        change = change_of_add(stored.name, None if keep else since, *told)
        with stored._spec_of_add(data, change, of_add) as add:
            job = self._submit(stored, rank, earlier, upload, stall_timeout, of_fit, add, life)
        with telling_large_drops(), refresh.telling_what_is_kept(job):
            return job.finish(
                out,
                omit=omit,
                overwrite=overwrite,
                stall_timeout=stall_timeout,
                began=began,
                on_status=on_status,
            )

    def _submit(
        self,
        data: Any,
        rank: Ranks | None,
        warm_start: Result | Location | None,
        upload: bool | None,
        stall_timeout: float | None,
        options: Options,
        add: Spec | None = None,
        life: str | None = None,
    ) -> Job:
        earlier = warm_start if isinstance(warm_start, Result | None) else Result(warm_start)
        if earlier:
            rank, options = earlier.rank if rank is None else rank, warm.continued(earlier, options)
        if options.get("unknown") is not None and (name := dataset_in(data)):
            options = with_list_read(options, self._run(datasets.dataset_record(self._control, name)).options)
        *smaller_ranks, largest = checked_ranks(rank)
        if smaller_ranks and earlier:
            raise InputError("a warm start keeps the earlier result's rank, so it cannot try several")
        values = checked(largest, options)
        settings = msgspec.convert(values | {"fix": modes_to_fix(earlier, values)}, Settings)
        loss_named(settings.loss)
        assigned = earlier.assigned if isinstance(earlier, FixedResult) else None
        named = values.get("public") or ()
        rows = (earlier.modes, warm.rows_of(earlier, settings, assigned, named)) if earlier else None
        reading = warm.reading_as(earlier, values) if earlier else InputOptions.for_new_job(values)
        if earlier and not (assigned or dataset_in(data) or values.get("leave_out") == {}):
            warm.refuse_after_erasures(earlier, reading)
        if earlier and assigned:
            sayable = "multiline", "count_rows", "value", "since", "until", "closed", "unknown", "where"
            own = {name: getattr(reading, name) for name in (*sayable, "allow_overlap", "set_aside")}
            reading = msgspec.structs.replace(earlier.summary.reading(), **own)
        notes = public.notes_on(named, reading.modes, earlier)
        notes |= component_names.notes_on(values.get("names") or {}, earlier)
        data = given_cells(data) if settings.only_given else data
        # A file may gain the index 0 on the user's word, where the earlier rows are only a start.
        is_told = values.get("first_index") == 0 and not (settings.fix or assigned)
        with as_paths(renumbered(earlier, data) if is_told else counted_as(earlier, data, reading)) as paths:
            spec = Spec(
                inputs=tuple(paths),
                options=reading,
                add=add,
                assigns=assigned,
                open_parts=earlier.open_parts if isinstance(earlier, OnOpenDates) else None,
                earlier=warm.figures_of(earlier, settings) if earlier and not assigned else None,
                settings=settings,
                smaller_ranks=tuple(smaller_ranks),
                grid=tuple(values["grid"]) if values.get("grid") else None,
                partition=values.get("partition", "hash"),
                owners=values.get("owners"),
                time_limit_s=values.get("time_limit"),
                name=values.get("name"),
                submitter=values.get("submitter"),
                priority=values.get("priority", False),
                notes=notes | (warm.notes_on(earlier, values.get("read_alike", False)) if earlier else {}),
            )
            sums = to_hand_on(earlier, reading.since, reading.until) if earlier and not assigned else None
            is_table = "from_memory" in add.notes if add else paths_in(data) is None
            return self._send(spec, is_table or upload, stall_timeout, rows, sums, life)

    def _send(
        self,
        spec: Spec,
        upload: bool | None,
        stall_timeout: float | None,
        rows: tuple[Sequence[str], Mapping[str, EarlierRows]] | None = None,
        sums: Sums | None = None,
        life: str | None = None,
    ) -> Job:
        """`life` is that of the dataset which it is to change, as in `Control.dataset_life`."""
        control = self._control if stall_timeout is None else self._control.with_stall_timeout(stall_timeout)
        if life and not control.meant:
            control = copy.copy(control)
            control.meant = life
        if not self.config.is_local:
            self._run(control.until_assembled())
        name, reader = named_by(spec.inputs), spec.add or spec
        if spec.add and name:  # The first refresh begins its dataset.
            dataset = self._run(control.registry.dataset(name))
        else:
            dataset = self._run(datasets.dataset_record(control, name)) if name else None
        if dataset and dataset.exists:
            spec, sifted, sums = self._run(
                without_erased(control, dataset, spec, rows[1] if rows else {}, sums)
            )
            spec = warm.with_fewer_rows(spec, rows[1], sifted) if rows else spec
            rows = rows and (rows[0], sifted)
        if uploads := [] if name and not spec.add else self._uploads(control, list(reader.inputs), upload):
            manifests.check_here(reader.inputs, uploads, reader.options)
        if spec.change and spec.inputs:
            dataset = self._run(control.registry.dataset(spec.change.dataset))
        if spec.add:
            options = self._with_zone_rules(spec.add.options, dataset)
            spec = msgspec.structs.replace(spec, add=msgspec.structs.replace(spec.add, options=options))
        if spec.inputs:
            spec = msgspec.structs.replace(spec, options=self._with_zone_rules(spec.options, dataset))
        known = self._known_folders(control) if reader.inputs and not named_by(reader.inputs) else ()
        add = spec.add and msgspec.structs.replace(spec.add, known_folders=known)
        spec = msgspec.structs.replace(
            spec, submitter=spec.submitter or _user(), add=add, known_folders=known
        )
        job = self._job(self._run(control.submit(spec, uploads, rows, sums)))
        job._paths = spec.inputs
        return job

    def _known_folders(self, control: Control) -> tuple[str, ...]:
        if self.config.data_folders is None:
            return (str(self.config.path.parent),)
        later = self._run(control.registry.folders()).changes.folders
        return (*self.config.data_folders, *(each.path for each in later))

    def _with_zone_rules(self, options: InputOptions, dataset: DatasetRecord | None) -> InputOptions:
        """The nodes may have other releases of `tzdata`."""
        zone = options.timezone
        if dataset and (not zone or "timezone" in options.borrowed):
            zone = dataset.options.timezone or zone
        return msgspec.structs.replace(options, zone_rules=rules_for(zone))

    def dataset(self, name: str) -> Dataset:
        """It need not exist before its first `add`."""
        return Dataset(name, self._control, self._bridge, self._send)

    def keep_dataset_files(self, *, undo: bool = False) -> None:
        """Until it is undone no dataset's file leaves a disk, so that running machines can be backed up."""
        self._run(backups.keep_files(self._control, undo=undo))

    def job(self, id: str, *, stall_timeout: float | None = None) -> Job:
        """Raises InputError if there is no such job. A ledger that is away gets `stall_timeout`, or 30 s."""
        job, look = self._job(id), functools.partial(look_up, self._control, id)
        job._lookup = self._run(look()) if stall_timeout is None else self._within(stall_timeout, look)
        return job

    def delete(self, id: str, *more: str) -> None:
        """As `job(id).delete()` for each, and also for a job that the ledger has lost by going back.

        An id that names no job raises InputError once the others are deleted.
        """
        self._run(self._control.delete(id, *more))

    def delete_older_than(self, age: timedelta | str, *, mine: bool = False) -> list[str]:
        """Deletes the jobs that ended at least so long ago, such as `7d`. Returns their ids."""
        return self._run(delete_ended(self._control, parse_age(age), _user() if mine else None))

    def machines(self) -> list[Machine]:
        """With their memory, disks and speed. Those that need the operator come first."""
        return self._run(machines(self._control))

    def drain(self, name: str, *, undo: bool = False) -> None:
        """Moves work and copies off a node or a machine, or lets it have them again."""
        self._run(self._control.drain(name, undo=undo))

    def forget(self, name: str, *, lose_input: bool = False, lose_files: bool = False) -> None:
        """Removes a node or a machine that will not come back, so that nothing waits for it.

        If it alone had some of a job's input, that needs `lose_input`; if of its saved files, `lose_files`.
        """
        self._run(machine_removal.forget(self._control, name, lose_input=lose_input, lose_files=lose_files))

    def add_token(
        self, name: str, role: Role, *, private_labels: bool = False, public: Sequence[str] = ()
    ) -> str:
        """Returns a new secret for a gateway, which is never shown again. docs/gateway.md has the roles."""
        return self._run(tokens.add(self._control, name, role, private_labels, several(public)))

    def tokens(self) -> list[Token]:
        """Oldest first."""
        return self._run(self._control.ledger_registry.tokens())

    def revoke_token(self, name: str) -> None:
        """Every gateway refuses it within 5 s. Its jobs stay."""
        self._run(tokens.revoke(self._control, name))

    def confirm_tokens(self) -> None:
        """After a restore, says that you have repeated any later revocations. Until then none is served."""
        self._run(tokens.confirm(self._control))

    def query(
        self,
        paths: list[str],
        options: InputOptions,
        work: Callable[["Query"], Awaitable[T]],
        errands: Errands | None = None,
    ) -> T:
        """For `anomalies`, `inspect` and `verify`: lets `work` ask the nodes about this input."""
        from elastic_cp.protocol.query.scheduler import run_query  # A fit's client need not import it.

        if not (self.config.is_local or named_by(tuple(paths))):
            Comparison(self._control, self._run, paths).require_seen(self.config)
        name = named_by(tuple(paths))
        record = self._run(self._control.registry.dataset(name)) if name else None
        options = self._with_zone_rules(options, record)
        return self._bridge.run(run_query(self._control, paths, options, work), errands)

    def _job(self, id: str) -> Job:
        return Job(id, self, self._control, self._bridge)

    def _uploads(self, control: Control, paths: list[str], upload: bool | None) -> list[InputFile]:
        if upload is not None:
            return local_files(paths) if upload else []
        if self.config.is_local:
            check_present(paths)  # The nodes see what the client does, so a typo can be refused now.
            return []
        return Comparison(control, self._run, paths).files_to_send(self.config)


Cluster.register(GatewayCluster)


def connected(cluster: Cluster | Location | None) -> contextlib.AbstractContextManager[Cluster]:
    """One that is open already stays so."""
    assert cluster is not None
    return contextlib.nullcontext(cluster) if isinstance(cluster, Cluster) else Cluster(cluster)
