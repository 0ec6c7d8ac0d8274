"""One call of one token, from its checks to its reply. It runs on a thread of its own."""

import contextlib
import itertools
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

import elastic_cp
from elastic_cp.client.api.cluster import Cluster
from elastic_cp.client.api.datasets import Dataset
from elastic_cp.client.api.forwarding import FUNCTIONS
from elastic_cp.client.api.job import Job
from elastic_cp.client.api.result import Result
from elastic_cp.client.input_names import dataset_in
from elastic_cp.client.options import several
from elastic_cp.client.remote import wire
from elastic_cp.client.results.privacy import are_riders
from elastic_cp.client.results.summary import Event, without_paths
from elastic_cp.client.status import Node, Status
from elastic_cp.errors import STALL_TIMEOUT_S, ElasticError, Forbidden, InputError
from elastic_cp.gateway import privacy, rules
from elastic_cp.gateway.acting import ActingCluster, job_id
from elastic_cp.gateway.headcounts import Headcounts
from elastic_cp.gateway.unpacking import Unpacking, parameters_of, typed
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.tokens import Token
from elastic_cp.tensor.input.inspection import Inspection
from elastic_cp.tensor.source import InputOptions

MOST_RIDERS_FETCHED = 1_000_000
"""Of more, a stripped result is made without their rows. It then cannot count each component's members."""
_CLASSES = {"cluster": Cluster, "job": Job, "dataset": Dataset}
_TABLE = "table.parquet"


def _dated_by(dataset: DatasetRecord | None) -> str | None:
    dated = dataset.schema.dated_mode if dataset and dataset.schema else None
    return "+".join(dated.sources) if dated else None


class Session:
    """`folder` has the call's files. `tell` passes an event on, and raises once nobody listens."""

    def __init__(
        self,
        cluster: Cluster,
        counts: Headcounts,
        token: Token,
        name: str,
        call: wire.Call,
        folder: Path,
        tell: Callable[[wire.Event], None],
    ) -> None:
        self._token, self._name, self._call, self._folder, self._tell = token, name, call, folder, tell
        self._uploads = str(folder / wire.UPLOADS)
        self._cluster = ActingCluster(cluster, token, call.ticket, self._uploads, counts)
        self._is_of_own_files = rules.reads_only_own_files(call.arguments)
        self._is_open = token.sees_labels or self._is_of_own_files
        """Whether its messages may quote the input."""
        self._counts_riders = name == "assign" and "data" not in call.arguments
        self._known = privacy.words_in([call.of, call.arguments])
        self._numbers = itertools.count()

    def run(self) -> tuple[wire.Reply, list[Path]]:
        """With the files that the reply lists."""
        rule = rules.admit(self._token, self._name)
        given = rules.admitted_arguments(self._token, rule, self._call.arguments)
        kind, _, name = self._name.rpartition(".")
        if not kind:
            getattr(elastic_cp, name)  # Imports it.
            self._cluster.note_question()
        function = getattr(_CLASSES[kind], name) if kind else FUNCTIONS[name]
        is_operator, declared = self._token.role == "operator", parameters_of(function)
        unpacking = Unpacking(
            self._folder, self._call.files, self._cluster.config.data_folders, is_operator, self._named_result
        )
        arguments = unpacking.arguments(function, given)
        if rule.is_of_own_jobs and not is_operator:
            self._check_own_jobs(arguments)
        if not self._token.sees_labels:
            self._check_privacy(arguments)
        is_sent = any(each.is_sent for each in unpacking.inputs)
        if any(each.is_table for each in unpacking.inputs):
            self._cluster.note_table()
        supplied = {
            "cluster": None if rule.reads_uploads_here and self._is_of_own_files else self._cluster,
            "upload": is_sent,  # Otherwise this machine's files would be sent.
            "on_status": lambda status: self._tell(wire.Event(status=self._shown(status))),
            "on_step": lambda *step: self._tell(wire.Event(step=step)),
        }
        arguments |= {own: value for own, value in supplied.items() if own in declared}
        if out := arguments.get(wire.OUT):
            out.parent.mkdir(parents=True)
        return self._reply(self._shown(self._carried_out(kind, name, arguments)), out)

    def _carried_out(self, kind: str, name: str, arguments: dict[str, Any]) -> Any:
        if self._name == "job.export" and not self._token.sees_labels:
            return self.stripped(self._call.of, **arguments)
        if self._name == "cluster.delete":
            return self._cluster.delete(arguments.get("id", ""), *arguments.get("more", ()))
        if self._name == "assign" and not self._token.sees_labels and "data" not in arguments:
            omitted = self._strip(arguments["result"], self._new_folder("result")).summary.omitted_components
            return privacy.shown_sizes(FUNCTIONS[name](**arguments), omitted)
        if self._name == "anomalies" and not self._is_open:
            asked = arguments["result"], several(arguments["by"]), arguments.get("lookup")
            return privacy.shown_anomalies(FUNCTIONS[name](**arguments), *asked)
        if not kind:
            return FUNCTIONS[name](**arguments)
        of = self._call.of
        target = {"job": self._cluster._job, "dataset": self._cluster.dataset}.get(
            kind, lambda _: self._cluster
        )
        return getattr(target(of), name)(**arguments)

    def _reply(self, value: Any, out: Path | None) -> tuple[wire.Reply, list[Path]]:
        files = wire.files_under(out, out.parent) if out else {}
        if isinstance(value, pa.Table):
            self._folder.mkdir(exist_ok=True)
            pq.write_table(value, files.setdefault(_TABLE, self._folder / _TABLE))
            reply = wire.Reply("table", _TABLE)
        elif isinstance(value, Result | Path):
            reply = wire.Reply("result" if isinstance(value, Result) else "path")
        else:
            reply = wire.Reply("job", value.id) if isinstance(value, Job) else wire.Reply("value", value)
        return replace(reply, files=[wire.File.at(files[own], own) for own in files]), list(files.values())

    def _check_own_jobs(self, arguments: dict[str, Any]) -> None:
        if "age" in arguments:
            if not arguments.get("mine"):
                raise Forbidden("only an operator deletes other people's jobs; add --mine")
            return
        named = [self._call.of] if self._name.startswith("job.") else [arguments.get("id", "")]
        for job in typed("jobs", [*named, *arguments.get("more", ())], list[str]):
            status = self._cluster._job(job).status()
            if status.submitter != self._token.name or status.change:
                raise Forbidden(f"job {job} is not a fit of yours, so that needs an operator's token")

    def _check_privacy(self, arguments: dict[str, Any]) -> None:
        modes = several(arguments.get("modes", ()))
        privacy.check_public(
            self._token,
            several(arguments.get("public") or ()),
            None if self._name == "cluster.submit" else modes,
            self._is_of_own_files,
        )
        if self._name in ("job.logs", "job.versions"):
            self._status_unless_withheld(self._call.of)
        if self._name == "assign" and not are_riders(arguments.get("mode", "card")):
            raise rules.needs_labels("--mode")
        if self._is_of_own_files:
            return
        lookups = arguments.get("lookup", ())
        privacy.check_derived(self._token, modes, lookups)
        if name := dataset_in(arguments.get("data")):
            dated_by, where = _dated_by(self._cluster.dataset(name)._record()), arguments.get("where", [])
            privacy.check_times(self._token, [*modes, *(own["name"] for own in where)], dated_by)
            privacy.check_filters(self._token, where, lookups, dated_by)
        if "by" in arguments and "result" in arguments:
            privacy.check_by(arguments["result"].summary, several(arguments["by"]))

    def _is_own_input(self, status: Status) -> bool:
        """Whether this very token sent the job's files."""
        is_own = status.job == job_id(self._token, status.submitted_at)
        return is_own and status.submitter == self._token.name and not dataset_in(list(status.inputs) or None)

    def _dataset_of(self, name: str | None) -> DatasetRecord | None:
        with contextlib.suppress(InputError):  # It has been deleted.
            return self._cluster.dataset(name)._record() if name else None
        return None

    def _strip(self, whole: Result, out: Path, omit: Iterable[str] = ()) -> Result:
        dated_by = _dated_by(self._dataset_of(read.name if (read := whole.summary.dataset) else None))
        return whole.strip(out, omit=[*omit, *privacy.of_other_dates(self._token, whole.summary, dated_by)])

    def _status_unless_withheld(self, job: str) -> Status:
        status = self._cluster._job(job).status()
        if dataset := self._dataset_of(status.dataset):
            status = replace(status, filters=(*status.filters, *(own.name for own in dataset.options.where)))
        if self._token.sees_labels or self._is_own_input(status):
            return status
        if why := privacy.why_withheld(status):
            raise rules.needs_labels(f"job {job} is withheld, since {why}. It")
        if dataset and status.shape and not privacy.riders_of(status):
            period = InputOptions.for_new_job({"since": status.since, "until": status.until})
            try:
                self._cluster.require_many_riders(dataset.name, period)
            except InputError as error:  # Others say that its days have been dropped.
                if isinstance(error, Forbidden):
                    raise
        return status

    def _whole(
        self, job: str, version: int | None, stall_timeout: float, **more: Any
    ) -> tuple[Result, Status]:
        """The job's result, with only the public modes that this token may have."""
        status = self._status_unless_withheld(job)
        if status.shape is None and not status.ended:
            raise InputError(f"job {job} has saved no version yet")
        sizes = zip(status.modes or (), status.shape or (), strict=False)
        omit = [mode for mode, size in sizes if are_riders(mode) and size > MOST_RIDERS_FETCHED]
        omit = [] if self._counts_riders else omit
        result = self._cluster._job(job).export(
            self._new_folder(job), version=version, omit=omit, stall_timeout=stall_timeout, **more
        )
        dated_by = _dated_by(self._dataset_of(status.dataset))
        summary = privacy.with_allowed_public(
            self._token, result.summary, dated_by, self._is_own_input(status)
        )
        result.summary = replace(summary, events=privacy.shown_events(summary.events))
        return result, status

    def _new_folder(self, job: str) -> Path:
        return wire.within(self._folder, f"fetched-{next(self._numbers)}/{job}")

    def stripped(
        self,
        job: str,
        out: Path | None = None,
        version: int | None = None,
        omit: Iterable[str] = (),
        stall_timeout: float = STALL_TIMEOUT_S,
        **more: Any,
    ) -> Result:
        whole, _ = self._whole(job, version, stall_timeout, **more)
        return self._strip(whole, out or self._new_folder(job), several(omit))

    def _named_result(self, argument: str, name: wire.ResultName) -> Result:
        """Others' own copies could be forged, so as to make a private mode public or to probe for a label."""
        if self._token.sees_labels:
            return Result(wire.within(self._folder, name.folder or ""))
        try:
            whole, status = self._whole(name.job, name.version, STALL_TIMEOUT_S)
        except Forbidden:
            raise
        except ElasticError as error:  # It may be another's job.
            why = f"{privacy.masked(str(error))}; this token can use a result only while its job is kept"
            raise type(error)(why) from None
        is_of_own_files = self._is_own_input(status)
        if self._counts_riders:
            return whole
        if not (self._is_of_own_files or status.dataset):
            raise rules.needs_labels("a result of files, used on a dataset,")
        # What goes with the caller's own files is open to any option and any message, so it must be theirs.
        if is_of_own_files or (argument == "warm_start" and not self._is_of_own_files):
            return whole
        return self._strip(whole, self._new_folder(name.job))

    def _shown(self, value: Any) -> Any:
        if self._token.sees_labels:
            return value
        match value:
            case list() | tuple():
                return list(map(self._shown, value))
            case Status() if not self._is_own_input(value):
                return privacy.shown_status(self._token, value)
            case Event():
                return privacy.shown_events([value])[0]
            case Node():
                return replace(value, data_dir="")
            case Inspection() if not self._is_of_own_files:
                return replace(value, files=())
            case str():
                return without_paths(value)
        return value

    def told(self, text: str) -> str:
        """An error or a warning, as the caller may read it."""
        for folder in (self._uploads, *map(str, self._folder.glob("fetched-*"))):
            text = text.replace(folder if folder == self._uploads else f"{folder}/", "")
        text = text.replace(f"{self._folder}/", "")
        if self._is_open:
            return text
        if self._name == "job.wait":
            with contextlib.suppress(ElasticError):
                status = self._cluster._job(self._call.of).status()
                if status.bad_input:
                    return self._shown(status).reason or ""
        return privacy.masked(text, self._known)
