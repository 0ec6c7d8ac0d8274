"""One call of one token, from its checks to its reply. It runs on a thread of its own."""

import contextlib
import itertools
import math
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

import elastic_cp
from elastic_cp.client.api.changes import LISTED, changes
from elastic_cp.client.api.cluster import Cluster
from elastic_cp.client.api.datasets import Dataset
from elastic_cp.client.api.description import summary_of_the_load
from elastic_cp.client.api.forwarding import FUNCTIONS
from elastic_cp.client.api.job import Job
from elastic_cp.client.api.machines import Machine
from elastic_cp.client.api.result import Result
from elastic_cp.client.input_names import dataset_in
from elastic_cp.client.options import several
from elastic_cp.client.pages.report import report_page
from elastic_cp.client.remote import wire
from elastic_cp.client.results.folder import previous_file
from elastic_cp.client.results.summary import SavedVersion, without_paths
from elastic_cp.client.results.table_files import check_table_file, write_table_file
from elastic_cp.client.status import Node, Status
from elastic_cp.errors import STALL_TIMEOUT_S, ElasticError, Forbidden, InputError
from elastic_cp.gateway import privacy, rules, withholding
from elastic_cp.gateway.acting import ActingCluster, job_id
from elastic_cp.gateway.headcounts import Headcounts
from elastic_cp.gateway.masking import masked
from elastic_cp.gateway.unpacking import Unpacking, parameters_of, typed
from elastic_cp.protocol.access.label_files import with_lists
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core import headcount
from elastic_cp.protocol.core.dataset_states import DatasetState
from elastic_cp.protocol.core.datasets import DatasetRecord, VersionRead, named_by
from elastic_cp.protocol.core.records import JobRecord, Layout
from elastic_cp.protocol.core.tokens import Token
from elastic_cp.protocol.jobs.edits import existing
from elastic_cp.tensor.input.inspection import Inspection
from elastic_cp.tensor.input.zones import disputed_by

MOST_RIDERS_FETCHED = 1_000_000
"""Of more, a stripped result is made without their rows. It then cannot count each component's members."""
PAGE_PATIENCE_S = 3.0
"""With a cluster that stalls, and for a new job to find fault with a form's entries."""
_CLASSES = {"cluster": Cluster, "job": Job, "dataset": Dataset}
_TABLE = "table.parquet"


def _dated_by(dataset: DatasetRecord | VersionRead | None) -> str | None:
    dated = dataset.schema.dated_mode if dataset and dataset.schema else None
    return "+".join(dated.sources) if dated else None


def _counted_since(record: JobRecord) -> float:
    """From when its log is of the rows whose riders were counted. A restart reads anew, and keeps the log."""
    if record.layout is None or record.spec is None or record.spec.change:
        return math.inf
    is_second = record.run or record.spec.add
    return (
        max((own.start for own in record.phases if own.name == "build"), default=math.inf) if is_second else 0
    )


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
        self._cluster = ActingCluster(cluster, token, self._uploads, counts)
        self._is_of_own_files = rules.reads_only_own_files(call.arguments)
        self._is_open = token.sees_labels or self._is_of_own_files
        """Whether its messages may quote the input."""
        self._counts_riders = name == "assign" and "data" not in call.arguments
        self._known = privacy.words_in([call.of, call.arguments])
        self._numbers, self._counts = itertools.count(), counts
        self._copies: dict[str, Result] = {}
        """By argument, what the token has of the result that it names."""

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
        self._cluster.disputed = disputed_by(self._call.zones)
        for own in given if is_operator and "upload" not in given else ():
            if wire.KINDS.get(own) == "input" and (sent := typed(own, given[own], wire.Input)).is_sent:
                whole = self._cluster.whole_input(sent, self._call.files) if not sent.is_table else sent
                given[own], self._is_of_own_files = whole, self._is_of_own_files and whole.is_sent
        unpacking = Unpacking(
            self._folder, self._call.files, self._cluster.config.data_folders, is_operator, self._named_result
        )
        arguments = unpacking.arguments(function, given)
        if rule.is_of_own_jobs and not is_operator:
            self._check_own_jobs(arguments)
        if not self._token.sees_labels:
            self._check_privacy(arguments)
        if rule.reads_uploads_here and (result := arguments.get("result")):
            reading = result.summary.options  # The gateway reads the files by these.
            reading["zone_rules"] = msgspec.to_builtins(self._cluster.rules_for(reading.get("timezone")))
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
        if self._token.sees_labels:
            return self._reply(self._carried_out(kind, name, arguments), out)
        return self._reply(self._withheld_from(kind, name, arguments), out)

    def _withheld_from(self, kind: str, name: str, arguments: dict[str, Any]) -> Any:
        """The answer for a token that sees no private labels."""
        if self._name == "job.export":
            return self.stripped(self._call.of, **arguments)
        if self._name in ("job.logs", "job.versions"):
            record, _ = self._unless_withheld(self._call.of)
            if self._name == "job.logs":
                events = self._cluster._job(record.id).logs()
                return withholding.shown_events(events, _counted_since(record), [*self._known])
        if names := arguments.get("names"):
            arguments["names"] = self._renumbered(names, arguments.get("warm_start"))
        if "result" not in arguments:
            return self._shown(self._carried_out(kind, name, arguments))
        out, by = arguments.pop(wire.OUT, None), several(arguments.get("by", ()))
        answer = self._carried_out(kind, name, arguments)
        if not self._is_of_own_files:
            answer = self._shown_answer(answer, self._copies["result"], by, arguments.get("lookup"))
        if out:
            write_table_file(check_table_file(out, LISTED), [answer], LISTED)
        return answer

    def _shown_answer(self, answer: Any, copy: Result, by: Iterable[str], lookup: Any) -> Any:
        modes = [copy.summary.names.called(own) or own.strip().lower() for own in by]
        return withholding.shown_answer(answer, copy, modes, lookup)

    def _renumbered(self, names: dict[str, str], earlier: Result | None) -> dict[str, str]:
        """A client numbers components as the whole result does, and its own files start from the copy."""
        omitted = earlier.summary.omitted_components if earlier else []
        fitted = [str(at) for at in range(earlier.rank + len(omitted) if earlier else 0) if at not in omitted]
        return {str(fitted.index(own)) if own in fitted else own: name for own, name in names.items()}

    def _carried_out(self, kind: str, name: str, arguments: dict[str, Any]) -> Any:
        if self._name == "cluster.delete":
            return self._cluster.delete(arguments.get("id", ""), *arguments.get("more", ()))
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
            record = self._cluster._run(self._cluster._control.registry.job(job))
            if self._name.endswith(".delete") and record and record.deleted:
                continue
            spec = existing(job, record).spec
            if not spec or spec.submitter != self._token.name or spec.change or spec.add:
                raise Forbidden(f"job {job} is not a fit of yours, so that needs an operator's token")

    def _check_privacy(self, arguments: dict[str, Any]) -> None:
        modes = several(arguments.get("modes", ()))
        privacy.check_public(
            self._token,
            several(arguments.get("public") or ()),
            None if self._name == "cluster.submit" else modes,
            self._is_of_own_files,
        )
        mode = self._name == "assign" and arguments.get("mode")
        if mode and mode not in arguments["result"].summary.rider_modes:
            raise rules.needs_labels("--mode")
        if self._is_of_own_files:
            return
        lookups, by = arguments.get("lookup", ()), several(arguments.get("by", ()))
        earlier, columns = arguments.get("warm_start") or arguments.get("result"), list[str]()
        if name := dataset_in(arguments.get("data")):
            record, where = self._cluster.dataset(name)._record(), arguments.get("where", [])
            columns = [own for mode in (record.schema.modes if record.schema else ()) for own in mode.sources]
            self._known.update(columns)
            privacy.check_times(self._token, [*modes, *(own["name"] for own in where)], _dated_by(record))
            privacy.check_filters(self._token, where, lookups, _dated_by(record))
        fitted = modes or (earlier.modes if earlier else ())
        lookups = [*lookups, *(privacy.handed_on(earlier.summary, modes) if earlier else ())]
        privacy.check_derived(self._token, modes, lookups, [*fitted, *by, *columns] if fitted else [])
        if by and "result" in arguments:
            privacy.check_by(self._copies["result"].summary, by)

    def _is_own_input(self, job: Status | JobRecord) -> bool:
        """Whether this very token sent the job's files."""
        id, given = (job.job, job) if isinstance(job, Status) else (job.id, job.spec)
        is_own = given and id == job_id(self._token, job.submitted_at) and given.submitter == self._token.name
        return bool(is_own and given and not named_by(given.inputs))

    def _unless_withheld(self, job: str) -> tuple[JobRecord, Layout | None]:
        """With the load that its versions come from, which alone decides."""
        record = self._cluster._job(job)._record()
        layout = record.layout or (record.earlier_run[0] if record.earlier_run else None)
        is_judged = not (self._token.sees_labels or self._is_own_input(record))
        if is_judged and layout and layout.dataset and not headcount.riders_of(layout):
            dataset = self._cluster._run(self._cluster._control.registry.dataset(layout.dataset.name))
            layout = headcount.as_told_since(layout, dataset)
        if is_judged and layout and (why := headcount.why_withheld(layout)):
            raise rules.needs_labels(f"job {job} is withheld, since {why}. It")
        if layout:
            self._known.update(own for mode in layout.schema.modes for own in (mode.name, *mode.sources))
        return record, layout

    def _whole(
        self, job: str, version: int | None, stall_timeout: float, **more: Any
    ) -> tuple[Result, list[str]]:
        """The job's result, with only the public modes that this token may have, and the modes to omit."""
        record, layout = self._unless_withheld(job)
        if layout is None:
            raise InputError(f"job {job} has saved no version" + " yet" * (not record.ended))
        riders, dated_by = headcount.mode_of_riders(layout), _dated_by(layout.dataset)
        is_large = riders is not None and layout.problem.shape[riders] > MOST_RIDERS_FETCHED
        omit = [layout.schema.modes[riders or 0].name] if is_large and not self._counts_riders else []
        result = self._cluster._job(job).export(
            self._new_folder(job), version=version, omit=omit, stall_timeout=stall_timeout, **more
        )
        if omit:  # That has taken out its lists too, by which a question must read the dataset.
            patience = Patience(stall_timeout)
            record = self._cluster._run(patience.during(with_lists(self._cluster._control, record, patience)))
            options = summary_of_the_load(record).options
            lists = {name: options[name] for name in ("where", "leave_out", "lookup")}
            result.summary = replace(
                result.summary, options=result.summary.options | lists, withheld_lists={}
            )
        is_own = self._is_own_input(record)
        summary = privacy.with_allowed_public(self._token, result.summary, dated_by, is_own)
        if not (self._token.sees_labels or is_own):
            versions = {own.dataset and own.dataset.version for own in (summary, layout)}
            if not summary.is_aggregate and (None in versions or len(versions) > 1):  # It has been restarted.
                raise rules.needs_labels(f"job {job} is withheld. It")
            if summary.warm_start and not summary.warm_start.is_aggregate:
                summary = summary.without_origin()
                for mode in summary.modes:
                    previous_file(result.path, mode).unlink(missing_ok=True)
        events = withholding.shown_events(summary.events, _counted_since(record), summary.modes)
        result.summary = replace(summary, events=events)
        return result, privacy.of_other_dates(self._token, summary, dated_by)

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
        whole, of_other_dates = self._whole(job, version, stall_timeout, **more)
        return whole.strip(out or self._new_folder(job), omit=[*several(omit), *of_other_dates])

    def _copy_and_source(self, job: str) -> tuple[Result, Result]:
        """For a page: the stripped result, and the one that its counts may come from."""
        whole, of_other_dates = self._whole(job, None, PAGE_PATIENCE_S)
        copy = whole.strip(self._new_folder(job), omit=of_other_dates)
        return copy, copy if of_other_dates else whole

    def report(self, job: str) -> str:
        copy, source = self._copy_and_source(job)
        return report_page(copy, copy.hidden_modes(), source)

    def compared(self, job: str) -> tuple[Result, Callable[[str], pa.Table]]:
        """The stripped result, and `changes` by one of its modes."""
        copy, source = self._copy_and_source(job)
        return copy, lambda by: self._shown_answer(changes(source, by=by), copy, [by], None)

    def _named_result(self, argument: str, name: wire.ResultName) -> Result:
        """Others' own copies could be forged, so as to make a private mode public or to probe for a label."""
        if self._token.sees_labels:
            return Result(wire.within(self._folder, name.folder or ""))

        def tell_stall(status: Status) -> None:
            self._tell(wire.Event(stall=self._shown(status).reason if status.state == "stalled" else None))

        given = self._call.arguments.get("stall_timeout")
        patience = STALL_TIMEOUT_S if given is None else typed("stall_timeout", given, float)
        try:
            whole, of_other_dates = self._whole(name.job, name.version, patience, on_status=tell_stall)
        except Forbidden:
            raise
        except ElasticError as error:  # It may be another's job.
            why = "; this token can use a result only while its job is kept" * isinstance(error, InputError)
            raise type(error)(masked(str(error)) + why) from None
        if not (self._is_of_own_files or self._counts_riders or whole.summary.dataset):
            raise rules.needs_labels("a result of files, used on a dataset,")
        if self._is_of_own_files and self._is_own_input(self._cluster._job(name.job)._record()):
            return whole
        if argument == "warm_start" and not self._is_of_own_files:
            return whole
        self._copies[argument] = copy = whole.strip(self._new_folder(name.job), omit=of_other_dates)
        self._known.update(
            copy.modes, *(map(str, copy.labels(own).to_pylist()) for own in copy.exported_modes)
        )
        # What goes with the caller's own files is open to any option and any message, so it must be theirs.
        return copy if self._is_of_own_files or (of_other_dates and not self._counts_riders) else whole

    def _shown(self, value: Any) -> Any:
        """A kind of answer that is not listed here is refused."""
        if self._token.sees_labels:
            return value
        match value:
            case [DatasetState(), *_]:
                return self._cluster._run(self._counts.shown(value))
            case DatasetState():
                return self._shown([value])[0]
            case list() | tuple():
                return list(map(self._shown, value))
            case Status():
                return value if self._is_own_input(value) else withholding.shown_status(self._token, value)
            case Node():
                return replace(value, data_dir="")
            case Inspection():
                return value if self._is_of_own_files else replace(value, files=())
            case str():
                return without_paths(value)
            case None | Job() | Machine() | SavedVersion():
                return value
        raise rules.needs_labels(f"an answer of the kind {type(value).__name__}")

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
        return masked(text, self._known)
