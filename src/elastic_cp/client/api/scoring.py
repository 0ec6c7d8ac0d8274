"""`score`: how well a result's patterns explain other data. It is a job with every mode fixed but one."""

from typing import Any, Unpack

import msgspec

from elastic_cp import objects
from elastic_cp.client.api import passing
from elastic_cp.client.api.cluster import Cluster
from elastic_cp.client.api.fitting import fit
from elastic_cp.client.api.result import Result
from elastic_cp.client.input_names import cluster_of_dataset
from elastic_cp.client.options import Location, Options
from elastic_cp.client.results.lookup import ABSENT, rows_among
from elastic_cp.client.results.people import mode_to_assign
from elastic_cp.client.status import OnStatus
from elastic_cp.errors import STALL_TIMEOUT_S, InputError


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
        free = (result.summary.names.called(mode) or mode) if mode else mode_to_assign(result)
        fixed = _modes_to_hold(result, free)
        options = Options(ridge=result.summary.options.get("ridge", 0.0), fix=fixed) | options
        with passing.deleted_if_failed(cluster, on_status) as watch:
            fitted = fit(
                data,
                warm_start=result,
                omit=[free],
                cluster=cluster,
                nodes=nodes,
                upload=upload,
                stall_timeout=stall_timeout,
                on_status=watch,
                **options,
            )
        passing.delete(cluster, fitted.summary.job)
        new = {each: rows_among(fitted.labels(each), result.labels(each)) == ABSENT for each in fixed}
    summary = fitted.summary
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


def _modes_to_hold(result: Result, free: str) -> list[str]:
    """A new date takes after its weekday. Nothing speaks for a new week or month, so those are fitted too."""
    others = [mode for number, mode in enumerate(result.modes) if number != result.mode_index(free)]
    return [mode for mode in others if result.summary.made_from(mode)[1] not in ("week", "month")] or others
