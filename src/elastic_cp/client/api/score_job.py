"""`score`: how well a result's patterns explain other data. It is a job with every mode fixed but one."""

from collections.abc import Iterator, Sequence
from typing import Any, Unpack

import msgspec
import numpy as np

from elastic_cp import objects
from elastic_cp.client.api import temporary_jobs
from elastic_cp.client.api.cluster import Cluster
from elastic_cp.client.api.fixed_result import OnOpenDates
from elastic_cp.client.api.forwarding import forwarded
from elastic_cp.client.api.result import Result
from elastic_cp.client.api.whole_fit import fit
from elastic_cp.client.input_names import cluster_of_dataset
from elastic_cp.client.notes import warn
from elastic_cp.client.options import Location, Options, checked, settled, several, with_list_read
from elastic_cp.client.results import label_tables
from elastic_cp.client.results.modes import mode_of_days
from elastic_cp.client.results.observed import weekdays_at
from elastic_cp.client.results.people import mode_to_assign
from elastic_cp.client.results.summary import open_parts
from elastic_cp.client.status import OnStatus
from elastic_cp.errors import STALL_TIMEOUT_S, InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.lookup import ABSENT, rows_among
from elastic_cp.tensor.source import InputOptions


class Score(msgspec.Struct, frozen=True, kw_only=True):
    fit: float
    """The share of the input's deviance that the patterns explain. Below 0, its own margins do better."""
    own_fit: float
    """The result's, on the input that it was fitted to."""
    loss: float
    null_loss: float
    saturated_loss: float
    standard_error: float
    """Of `loss`, where zeros are sampled."""
    nnz: int
    total: float | None
    refitted: str
    """The mode whose rows were fitted to the input."""
    weights: list[float]
    new_labels: dict[str, int]
    """By mode, how many of the input's labels the patterns lack, where there are any."""
    converged: bool


@forwarded()
def score(
    result: Result | Location,
    data: Any,
    *,
    mode: str | None = None,
    cluster: Cluster | Location | None = None,
    nodes: int | None = None,
    upload: bool | None = None,
    stall_timeout: float = STALL_TIMEOUT_S,
    on_status: OnStatus | None = None,
    **options: Unpack[Options],
) -> Score:
    """Fits one mode's labels in `data` to the result's other modes, which do not move, under its loss.

    `mode` is by default the riders, as for `assign`. Their rows stay on the cluster, and go with the job.
    `data` is read with the result's options but for its dates. The remaining arguments are those of `fit`.
    """
    for name in options.keys() & {"loss", "fix"}:
        raise InputError(f"score takes no {name!r}: it has the result's loss, and fixes all modes but one")
    cluster = cluster or cluster_of_dataset(data)
    with objects.patience(stall_timeout):
        result = result if isinstance(result, Result) else Result(result)
        if result.summary.omitted_components:
            raise InputError(
                f"{result.location} lacks the components that a handful of riders make, so it would score "
                "too low; use the whole result, or score a dataset through a gateway"
            )
        free = (result.summary.names.called(mode) or mode) if mode else mode_to_assign(result)
        fixed = _modes_to_hold(result, free)
        options = Options(ridge=result.summary.options.get("ridge", 0.0), fix=fixed) | settled(options)
        options = with_list_read(options, result.summary.reading())  # A second fit may follow.

        own, days = _found_parts(result, result), mode_of_days(result)
        if days and not options.get("modes"):  # Or the job's result, which nobody else sees, hides its dates.
            dated = map(result.summary.names.asked_as, {*result.summary.date_sources} - {free})
            options["public"] = [*several(options.get("public") or ()), *dated]

        def fitted_on(parts: Array) -> Result:
            scales = np.divide(parts, own, out=np.ones_like(own), where=own > 0)
            is_seen = (own > 0) | (parts == 0)
            is_plain = not days or (is_seen & (scales == 1)).all()
            with temporary_jobs.deleted_if_failed(cluster, on_status) as watch:
                fitted = fit(
                    data,
                    warm_start=result if is_plain else OnOpenDates(result, str(days), scales, is_seen),
                    omit=[free],
                    cluster=cluster,
                    nodes=nodes,
                    upload=upload,
                    stall_timeout=stall_timeout,
                    on_status=watch,
                    **options,
                )
            temporary_jobs.delete(cluster, fitted.summary.job)
            return fitted

        period = Options(since=options.get("since"), until=options.get("until"), closed=options.get("closed"))
        said = InputOptions.for_new_job(checked(result.rank, period))
        fitted = fitted_on(foreseen := _open_parts(result, open_parts(said, ())))
        # Only the rows tell the ends that were not named, and which closed dates had service after all.
        if ((found := _found_parts(result, fitted)) != foreseen).any():
            if isinstance(data, Iterator):
                raise InputError("these closed dates need a second pass, so give a table and not a stream")
            fitted = fitted_on(found)
        new = {each: rows_among(fitted.labels(each), result.labels(each)) == ABSENT for each in fixed}
    summary = fitted.summary
    for note in summary.notes_on_dark_rows:
        warn(note, stacklevel=2)
    return Score(
        fit=summary.fit,
        own_fit=result.fit,
        loss=summary.loss,
        null_loss=summary.null_loss,
        saturated_loss=summary.saturated_loss,
        standard_error=summary.standard_error,
        nnz=summary.nnz,
        total=summary.total,
        refitted=free,
        weights=summary.weights,
        new_labels={each: int(is_new.sum()) for each, is_new in new.items() if is_new.any()},
        converged=summary.converged,
    )


def _open_parts(result: Result, by_weekday: Sequence[float]) -> Array:
    """By label of the result's days. All 1 unless they fold weeks, and absent cells are zeros."""
    mode = mode_of_days(result)
    is_folded = mode and result.summary.made_from(mode)[1] in ("weekday", "hour-of-week")
    days = weekdays_at(result, mode, result.labels(mode)) if mode and is_folded else None
    if days is None or result.summary.only_given:
        return np.ones(1)
    return np.array(by_weekday)[days] if by_weekday else np.ones(len(days))


def _found_parts(result: Result, fitted: Result) -> Array:
    """The same for the period of `fitted`, with what the strays of its closed dates add."""
    summary = fitted.summary
    parts = _open_parts(result, summary.open_parts)
    if (mode := mode_of_days(result)) and parts.min() < 1:
        strays = label_tables.looked_up(result.labels(mode), label_tables.unpacked(summary.strays).get(mode))
        return np.asarray(parts / (1 - strays / label_tables.WHOLE).clip(0.01)).clip(max=1)
    return parts


def _modes_to_hold(result: Result, free: str) -> list[str]:
    """A new date takes after its weekday. Nothing speaks for a new week or month, so those are fitted too."""
    others = [mode for number, mode in enumerate(result.modes) if number != result.mode_index(free)]
    return [mode for mode in others if result.summary.made_from(mode)[1] not in ("week", "month")] or others
