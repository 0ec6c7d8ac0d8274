"""Shows a job as it runs, and how it ended."""

import contextlib
import functools
import os
import shlex
import time
from collections.abc import Callable, Iterator, Mapping
from typing import TYPE_CHECKING

import elastic_cp
from elastic_cp import submissions
from elastic_cp.cli.output import answer, answer_json, answer_table, progress_line, say
from elastic_cp.client.input_names import CLUSTER_VARIABLE, DATASET
from elastic_cp.client.remote.wire import is_address
from elastic_cp.client.status import OnStatus, Status
from elastic_cp.client.time_left import TimeLeft
from elastic_cp.client.wording import duration
from elastic_cp.errors import Stalled

if TYPE_CHECKING:
    from elastic_cp.client.api.observer import Observer
    from elastic_cp.client.results.summary import Summary

_CHANGES = {
    "files_added": "files added",
    "files_passed_over": "files in already",
    "rows_read": "rows read",
    "superseded": "superseded",
    "dropped": "dropped",
    "erased": "erased",
}


def status_line(status: Status) -> str:
    parts = [status.condition]
    if status.phase and status.state != "stalled":
        done = "" if status.phase_done is None else f" {status.phase_done:.0%}"
        parts = [f"{status.state} ({status.phase}{done})"]
    if status.queue_place:
        parts.append(f"place {status.queue_place}")
    if status.version is not None:
        of_rank = f" of rank {status.rank}" if len(status.ranks) > 1 else ""
        fit = "withheld" if status.fit is None else f"{status.fit:.4f}"
        parts.append(f"version {status.version}{of_rank}, fit {fit}")
    if status.exchanges:
        parts.append(f"{status.exchanges:.0f} exchanges")
    if status.reason and not status.ended:
        parts.append(status.reason)
    if status.killed_for_memory:
        parts.append(f"killed for lack of memory: {' '.join(status.killed_for_memory)}")
    return ", ".join(parts)


def tensor_lines(status: Status) -> list[str]:
    if status.task:
        return [change_line(status.dataset, status.changed) if status.changed else status.task]
    if status.modes is None or status.shape is None:
        return []
    modes = " x ".join(f"{name} ({size:,})" for name, size in zip(status.modes, status.shape, strict=True))
    counts = (
        f"{status.nnz:,} nonzeros, {status.repeats:,} repeats merged, {status.dropped_rows:,} rows dropped"
    )
    read = [f"input: version {status.dataset_version} of dataset {status.dataset}"] if status.dataset else []
    return [*read, f"modes: {modes}", f"{value_line(status.value)}; {counts}"]


def change_line(dataset: str | None, changed: Mapping[str, int]) -> str:
    if not changed:
        return f"dataset {dataset}: done; the counts are withheld"
    done = ", ".join(f"{text} {changed[name]:,}" for name, text in _CHANGES.items() if changed[name])
    if changed["dry_run"]:
        days = f", of {changed['days_dropped']:,} days," * bool(changed["days_dropped"])
        gone = f"{changed['dropped'] + changed['erased']:,} rows{days} would go"
        return f"dataset {dataset}: {gone} and {changed['rows']:,} would stay. Nothing was changed"
    now = f"version {changed['version']} has {changed['rows']:,} rows"
    return f"dataset {dataset}: {now} ({done or 'as before'})"


def value_line(column: str | None) -> str:
    return f"value: the column {column}" if column else "value: no column, so each row counts 1"


def showing_stalls(cluster: str) -> "elastic_cp.Cluster":
    """Connects. A silent ledger then shows also before there is any status."""
    return elastic_cp.Cluster(cluster, on_stall=_saying_stalls())


def observing(cluster: str) -> "Observer":
    """As `showing_stalls`, without importing what submits and exports."""
    if is_address(cluster):
        return showing_stalls(cluster)
    from elastic_cp.client.api.observer import Observer

    return Observer(cluster, on_stall=_saying_stalls())


def _saying_stalls() -> Callable[[str], None]:
    """Each reason is said once."""
    return functools.cache(lambda reason: say(f"stalled, {reason}"))


@contextlib.contextmanager
def watching(cluster: str | None, *, fits: bool = True) -> Iterator[OnStatus]:
    """`cluster` is the standing cluster, where the job outlives this command."""
    began, time_left = time.monotonic(), TimeLeft()
    latest: Status | None = None

    def on_status(status: Status) -> None:
        nonlocal latest
        if latest is None and cluster:
            jobs.append(status.job)
            say(f"job {status.job}")
        elif latest is None:
            say(f"cluster: {_unnamed_cluster(status)}")
        if (latest is None or latest.shape is None) and status.shape is not None:
            say("\n".join(tensor_lines(status)))
        latest = status
        stage = status.phase or status.state, status.version, status.reason
        spent_s = time.monotonic() - began
        left = time_left.words((status.phase, status.state, status.epoch), status.phase_done, spent_s)
        show(stage, f"[{duration(spent_s)}] {status_line(status)}{left}")

    if cluster and fits:
        say(f"cluster: {cluster}")
    with advising(cluster, fits=fits) as jobs, progress_line() as show:
        yield on_status


def _unnamed_cluster(status: Status) -> str:
    default = os.environ.get(CLUSTER_VARIABLE)
    if default and (status.dataset or any(own.startswith(DATASET) for own in status.inputs)):
        return default
    own = "a local one, started for this command"
    if not default:
        return own
    return f"{own}. To fit files on {CLUSTER_VARIABLE}'s cluster, say --cluster {shlex.quote(default)}"


@contextlib.contextmanager
def advising(cluster: str | None, *, fits: bool = True) -> Iterator[list[str]]:
    """After an interrupt or a stall, names the job that was last submitted, or added to the list."""
    with submissions.collected() as jobs:
        try:
            yield jobs
        except (KeyboardInterrupt, SystemExit, Stalled):
            if jobs and cluster:
                which = f"{jobs[-1]} --cluster {shlex.quote(cluster)}"
                export = f"  export:    elastic-cp export {which} --out DIR\n" if fits else ""
                say(
                    f"Job {jobs[-1]} stays on the cluster.\n"
                    f"  reattach:  elastic-cp wait {which}\n{export}"
                    f"  cancel:    elastic-cp cancel {which}"
                )
            raise


def announce(summary: "Summary", folder: str, as_json: bool) -> None:
    """Says what was written."""
    if as_json:
        answer_json(summary)
    else:
        outcome = "converged" if summary.converged else "NOT converged"
        phases = ", ".join(f"{phase} {duration(seconds)}" for phase, seconds in summary.seconds.items())
        answer(f"{outcome}: fit {summary.fit:.4f}, loss {summary.loss:.10g}, version {summary.version}")
        if summary.predictive_interval:
            ends = _interval(summary.predictive_interval)
            answer(f"predictive fit: {ends} (95% interval; about 0 or less means no pattern)")
        elif summary.no_predictive_fit:
            answer(f"no predictive fit: {summary.no_predictive_fit}")
        if len(summary.ranks) > 1:
            _show_ranks(summary)
        answer(f"time: {phases}")
        doubts = [event.text for event in summary.events if "so the fit may rest" in event.text]
        if doubts and not summary.converged:
            answer(f"note: {doubts[-1]}")
        for note in summary.notes_on_unknown_cells:
            answer(f"note: {note}")
        if summary.copies_on_one_host:
            answer("note: both saved copies were on one host")
        if summary.omitted_modes:
            say(f"note: the result is without {', '.join(summary.omitted_modes)}")
        if few := len(summary.omitted_components):
            say(f"note: it lacks {few} of the components, which a handful of riders make")
        answer(f"result: {folder}")


def _show_ranks(summary: "Summary") -> None:
    rows = [
        (
            each.rank,
            f"{each.fit:.4f}",
            each.predictive_interval and _interval(each.predictive_interval),
            "exported" if each.rank == summary.rank else "",
        )
        for each in summary.ranks
    ]
    answer_table(("RANK", "FIT", "PREDICTIVE", ""), rows)
    answer(summary.verdict_on_ranks)


def _interval(ends: tuple[float, float]) -> str:
    return "{:.3f} to {:.3f}".format(*ends)
