"""What a job takes from an earlier result."""

import itertools
from collections.abc import Collection, Iterable, Mapping
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.client.options import Options, with_list_read
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import has_the_dates, is_of_dates, mode_of_days
from elastic_cp.client.results.origin import for_fewer_rows, origin_of
from elastic_cp.client.results.summary import Event, Origin
from elastic_cp.errors import InputError
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Settings
from elastic_cp.model.search import component_numbers
from elastic_cp.model.search.earlier import CUT_SHORT, Earlier
from elastic_cp.protocol.access.erased_filter import LET_GO_NOTE
from elastic_cp.protocol.core.label_files import ORIGIN_NOTE
from elastic_cp.protocol.core.records import JobRecord, Spec
from elastic_cp.tensor.days.calendar import MOST_DATES
from elastic_cp.tensor.factor_files import EarlierRows
from elastic_cp.tensor.labelling import left_out
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.labelling.shown import is_kept_though_long
from elastic_cp.tensor.source import InputOptions
from elastic_cp.tensor.stored import precedence

_NOTE, _RELISTED = ORIGIN_NOTE, "relisted"


def continued(earlier: ResultFolder, options: Options) -> Options:
    """With the earlier loss where none is given, and its spellings for a new list of outages."""
    options = with_list_read(options, earlier.summary.reading())
    absent = options.get("absent") or earlier.summary.options.get("absent")
    return Options(loss=earlier.summary.loss_name) | options | Options(absent=absent)


def reading_as(earlier: ResultFolder, given: Mapping[str, Any]) -> InputOptions:
    """The options that are given, and the earlier result's for the rest. New modes may be of new columns."""
    before, own = earlier.summary.reading(), InputOptions.for_new_job(given)
    is_alike = own.modes is None or _plain(own.modes) in (_plain(before.modes or ()), _plain(earlier.modes))
    handed_on = (*precedence.HANDED_ON, *precedence.HANDED_ON_WITH_THE_MODES * is_alike)
    kept = [name for name in handed_on if given.get(name) is None]
    kept += ["found_date_order"] * ("date_order" in kept)
    if not (own.value or own.count_rows):
        kept += ["value"] + ["count_rows", "set_aside"] * ("count_rows" not in given)
    if own.value_is is None and not own.count_rows and own.value in (None, before.value):
        kept.append("value_is")
    relisted = _plain(given.get("leave_out") or ())
    lists = [(mode, listed) for mode, listed in before.leave_out if listed or mode.lower() not in relisted]
    if earlier.summary.dataset and before.unknown:
        before = replace(before, unknown=before.unknown.after_a_dataset())
    own = replace(own, where=precedence.filters_of_warm_start(own.where, before.where))
    inherited = {name: getattr(before, name) for name in kept}
    inherited["borrowed"] = precedence.borrowed_from(before, kept)
    options = replace(own, leave_out=left_out.joined([*lists, *own.leave_out]), **inherited)
    require_lists(earlier, options)
    return options


def _plain(names: Iterable[str]) -> list[str]:
    return [name.strip().lower() for name in names]


def require_lists(result: ResultFolder, options: InputOptions) -> None:
    """A dataset still has its own. Other input is refused once a filter of that kind is to be applied."""
    for mode in (mode for mode, listed in options.leave_out if not listed):
        raise InputError(
            f"{result.location} was fitted with --leave-out {mode}, and that list was stripped from it; "
            "use the whole result, or give a warm start that whole list again"
        )
    for name in (own.name for own in options.where if own.listed is None and not own.is_of_dataset):
        raise InputError(
            f"{result.location} was fitted with --where {name}, and its labels were stripped from it; "
            "use the whole result, or give --where again"
        )


def refuse_after_erasures(earlier: ResultFolder, options: InputOptions) -> None:
    """Of a fit of files that leaves out nobody new. Only the dataset can tell who was erased."""
    is_as_before = options.leave_out == left_out.joined(earlier.summary.reading().leave_out)
    if (dataset := earlier.summary.dataset) and dataset.erased_rows.rows and is_as_before:
        raise InputError(
            f"{earlier.location} is of dataset {dataset.name}, which leaves out erased riders, and files may "
            f"still have them. Fit dataset:{dataset.name}, or name them with --leave-out MODE=FILE; or say "
            "--leave-out '' if the files have none"
        )


def is_compared_though_long(mode: str, size: int, public: Collection[str]) -> bool:
    """Without riders the stations or the hours may be the longest mode, and must still be compared."""
    return size <= MOST_DATES and is_kept_though_long(mode, public)


def rows_of(
    earlier: ResultFolder, settings: Settings, assigned: str | None, public: Iterable[str] = ()
) -> dict[str, EarlierRows]:
    """A mode that is clearly the longest is not sent: its rows are refitted from the others in one pass.

    Nor are the riders' rows sent, however few, unless `--public` or `--fix` names them.
    Where only a long public mode may tell the patterns apart, some of its rows are sent.
    """
    if earlier.rank != settings.rank:
        raise InputError(
            f"{earlier.location} has rank {earlier.rank}, so a warm start needs --rank {earlier.rank}"
        )
    if earlier.nonnegative != loss_named(settings.loss).nonnegative:
        raise InputError(
            f"{earlier.location} has the {earlier.summary.loss_name} loss, whose factors cannot start "
            f"a fit with the {settings.loss} loss"
        )
    *_, (second, _), (longest, long_mode) = sorted(zip(earlier.shape, earlier.modes, strict=True))
    named = [*earlier.summary.public, *filter(None, map(earlier.summary.names.called, public))]
    is_long = longest >= 2 * second and not is_compared_though_long(long_mode, longest, named)
    refitted = is_long or long_mode not in earlier.exported_modes
    if assigned:
        long_mode, refitted = assigned, True
    elif long_mode in (settings.fix or ()) and earlier.summary.omitted_modes:
        long_mode, refitted = earlier.summary.omitted_modes[0], True  # Another mode takes its place.
    elif not refitted or long_mode in (settings.fix or ()):
        for mode in earlier.summary.rider_modes:
            if mode not in (*named, *(settings.fix or ())):
                long_mode, refitted = mode, True
    rows = {
        mode: _read(earlier, mode)
        for mode in earlier.modes
        if not (mode == long_mode and refitted) or mode in (settings.fix or ())
    }
    may_be_sent = long_mode in earlier.exported_modes and is_kept_though_long(long_mode, named)
    if may_be_sent and not (long_mode in rows or assigned or settings.fix):
        lasting = [len(own.labels) for mode, own in rows.items() if not is_of_dates(earlier, mode)]
        if component_numbers.needs_slices(earlier.rank, len(rows), lasting):
            rows[long_mode] = _read(earlier, long_mode, component_numbers.MOST_SLICES)
    return rows


def _read(earlier: ResultFolder, mode: str, most: int | None = None) -> EarlierRows:
    """All the mode's rows, or a sample of the leading ones."""
    label_parts, row_parts = [], []
    for own_labels, own_rows in itertools.chain(*earlier.groups(mode)):
        label_parts.append(own_labels)
        row_parts.append(own_rows)
        if most and sum(map(len, row_parts)) >= most:
            break
    labels = pa.chunked_array(label_parts)
    as_integers = pa.types.is_boolean(labels.type) or (
        pa.types.is_integer(labels.type) and labels.type != pa.uint64()
    )
    labels = labels.cast(pa.int64() if as_integers else pa.large_string()).combine_chunks()
    matrix = np.ascontiguousarray(np.concatenate(row_parts, dtype=np.float32))
    if not np.isfinite(matrix).all() or (earlier.nonnegative and matrix.min() < 0):
        raise InputError(f"{earlier.location} is damaged: {mode!r} has rows that its loss does not allow")
    if not most:
        return EarlierRows(Labels.from_arrow(labels), matrix)
    # Evenly spaced, since a file puts the rows of one pattern together.
    kept = np.arange(0, len(matrix), -(-len(matrix) // most))
    return EarlierRows(Labels.from_arrow(labels).take(kept), matrix[kept], is_sample=True)


def figures_of(earlier: ResultFolder, settings: Settings) -> Earlier | None:
    summary = earlier.summary
    if not summary.has_counts or summary.omitted_components or not settings.is_poisson:
        return None
    gain = (summary.null_loss - summary.loss) / (
        (summary.unknown_in and summary.total) or sum(summary.weights)
    )
    is_known = not summary.may_be_cut and (mode := mode_of_days(earlier)) and has_the_dates(earlier, mode)
    is_cut = any(event.text.endswith(CUT_SHORT) for event in summary.events)
    is_settled = summary.converged and not is_cut and not summary.options.get("fix")
    weekdays = tuple(summary.weekdays) if is_known else ()
    return Earlier(tuple(summary.weights), gain, weekdays, is_settled, summary.job)


def notes_on(earlier: ResultFolder, is_read_alike: bool = False) -> dict[str, str]:
    summary, origin = earlier.summary, origin_of(earlier)
    origin = replace(origin, reading={}) if is_read_alike else origin
    notes = {_NOTE: msgspec.json.encode(origin).decode()}
    if any(not listed for _, listed in summary.reading().leave_out):
        notes[_RELISTED] = (
            "the warm start was stripped of its lists, so only the labels that were given now are left out"
        )
    return notes


def events_in(record: JobRecord) -> list[Event]:
    assert record.spec
    texts = map(record.spec.notes.get, (_RELISTED, LET_GO_NOTE))
    return [Event(record.submitted_at, "note", text) for text in texts if text]


def with_fewer_rows(spec: Spec, whole: Mapping[str, EarlierRows], sent: Mapping[str, EarlierRows]) -> Spec:
    """Its note goes by the order of the rows that are sent."""
    if (origin := origin_in(spec)) is None:
        return spec
    note = msgspec.json.encode(for_fewer_rows(origin, whole, sent)).decode()
    return replace(spec, notes=spec.notes | {_NOTE: note})


def origin_in(spec: Spec) -> Origin | None:
    return msgspec.json.decode(spec.notes[_NOTE], type=Origin) if _NOTE in spec.notes else None
