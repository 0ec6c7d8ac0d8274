"""What a token that sees no private labels is told. `privacy.py` has what it may ask.

Rules:
- An answer is worked out from the whole result, and withheld from last.
- Only listed fields of a status pass. A job's figures pass only if its load has found them to be aggregates.
"""

import math
import re
from collections.abc import Sequence
from typing import Any, TypeVar

import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.client.anomalies.findings import Anomaly, CellsLeftOut
from elastic_cp.client.api.datasets import DatasetFacts
from elastic_cp.client.api.score_job import Score
from elastic_cp.client.groups import groupings
from elastic_cp.client.notes import warn
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import time_of
from elastic_cp.client.results.summary import Event, without_paths
from elastic_cp.client.status import Status
from elastic_cp.gateway.masking import masked
from elastic_cp.gateway.privacy import is_open
from elastic_cp.protocol.core.dataset_states import DatasetState
from elastic_cp.protocol.core.datasets import PREFIX
from elastic_cp.protocol.core.tokens import Token
from elastic_cp.tensor.labelling.users import HANDFUL

State = TypeVar("State", bound=DatasetState)

_OF_ANY_JOB = (
    "job state ended bad_input version epoch submitted_at ended_at name submitter priority machines dataset "
    "dataset_version change rank ranks loss_name method modes since until value withheld fit_seconds "
    "time_limit copies_on_one_host killed_for_memory phase phase_done queue_place stragglers"
)
_FIGURES = "loss fit shape nnz repeats dropped_rows exchanges bytes_exchanged controller"
_REFUSED = "its input was refused; its submitter and the operators can see why"


def shown_status(token: Token, status: Status) -> Status:
    names = [*_OF_ANY_JOB.split(), *_FIGURES.split() * (status.shape is not None and not status.withheld)]
    is_told = status.submitter == token.name and not (status.withheld or status.change)
    reason = _REFUSED if status.bad_input and not is_told else status.reason
    # A listing also has the labels that the job's own --public allows.
    filters = (
        own
        if at in status.common_filters or is_open(token, re.split("!?=", own)[0], None)
        else re.sub("(?s)=.*", "=...", own)
        for at, own in enumerate(status.filters)
    )
    fields: dict[str, Any] = {"loss": None, "fit": None} | {name: getattr(status, name) for name in names}
    return Status(
        **fields,
        reason=reason and masked(reason, [*(status.modes or ()), *status.machines, status.dataset or ""]),
        inputs=tuple(each if each.startswith(PREFIX) else "..." for each in status.inputs[:2]),
        filters=tuple(filters),
    )


def shown_events(events: Sequence[Event], since: float = math.inf, known: Sequence[str] = ()) -> list[Event]:
    """Only those from `since` on keep their figures and dates."""
    return [
        replace(own, text=masked(without_paths(own.text), known, has_figures=own.time >= since))
        for own in events
    ]


def without_rows(dataset: State) -> State:
    if isinstance(dataset, DatasetFacts):
        return replace(dataset, rows=None, dates=(), rows_by_day={}, erased_rows=0)
    return replace(dataset, rows=None)


def shown_answer(answer: Any, copy: ResultFolder, by: Sequence[str], lookup: Any) -> Any:
    """Of a question that the whole result has answered. `copy` is what the token has of that."""
    omitted = copy.summary.omitted_components
    match answer:
        case Score():
            return replace(
                answer, weights=[own for at, own in enumerate(answer.weights) if at not in omitted]
            )
        case pa.Table() if "riders" in answer.column_names:
            rows = _renumbered(answer, "component", omitted)
            rest = sum(answer["riders"].to_pylist()) - sum(own["riders"] for own in rows if own["component"])
            rows = [own for own in rows if own["component"]] + [{"riders": rest}] * bool(rest)
            return pa.Table.from_pylist(rows, answer.schema)
        case pa.Table() if by == ["component"] and omitted:
            warn("the table leaves out the components that a handful of riders make", stacklevel=1)
            return pa.Table.from_pylist(_renumbered(answer, "label", omitted), answer.schema)
        case list():
            return _shown_anomalies(answer, copy, by, lookup)
    return answer


def _renumbered(table: pa.Table, column: str, omitted: Sequence[int]) -> list[dict[str, Any]]:
    """Its rows, but for those of the components that a copy lacks, with that copy's numbers."""
    rows = []
    for row in table.to_pylist():
        if not row[column]:
            rows.append(row)
        elif (number := int(row[column][1:])) not in omitted:
            rows.append(row | {column: f"c{number - sum(own < number for own in omitted)}"})
    return rows


def _shown_anomalies(
    found: Sequence[Anomaly], copy: ResultFolder, by: Sequence[str], lookup: Any
) -> list[Anomaly]:
    """A label that the copy lacks may be one rider's, however busy it has become."""
    known = {
        mode: {None, *copy.labels(mode).to_pylist()}
        for mode in by
        if mode in copy.modes and mode not in copy.summary.public and not time_of(copy, mode)
    }
    modes = [*known]
    for name, own in groupings(copy, by, lookup).items():
        known[name] = {None, *own.of(copy.labels(own.mode), False)}
        modes.append(own.mode)
    shown = [own for own in found if all(own.labels[name] in labels for name, labels in known.items())]
    # A note that came only with such an anomaly would tell when that label's riders stayed away.
    if len(shown) < len(found) or any(mode in copy.summary.withheld_parts for mode in modes):
        warn("the anomalies of labels that the result lacks are withheld", CellsLeftOut, 1)
    return [own for own in shown if max(own.observed, own.expected) >= HANDFUL]
