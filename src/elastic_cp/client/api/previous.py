"""What the result of a warm start keeps of the earlier result, for its report."""

from collections.abc import Mapping
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from elastic_cp.client.results import label_tables
from elastic_cp.client.results.folder import previous_file
from elastic_cp.client.results.label_tables import LabelTables
from elastic_cp.client.results.layout import FIRST
from elastic_cp.client.results.summary import Summary
from elastic_cp.client.results.synced import write_synced
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.tensor import factor_files
from elastic_cp.tensor.factor_files import EarlierRows
from elastic_cp.tensor.input.unknown.folding import Folding
from elastic_cp.tensor.input.unknown.matching import places
from elastic_cp.tensor.labelling import left_out, users
from elastic_cp.tensor.labelling.labels import Labels


def with_earlier_labels(summary: Summary, rows: Mapping[str, EarlierRows]) -> Summary:
    """With what the warm start has said of its rows, by their labels."""
    if (origin := summary.warm_start) is None or origin.by_row is None:
        return summary

    def joined(tables: LabelTables, by_row: Mapping[str, bytes]) -> LabelTables:
        whole = label_tables.unpacked(tables)
        for mode in (mode for mode in rows if mode in by_row):
            more = label_tables.table_of(rows[mode].labels.to_arrow(), users.unpacked(by_row[mode]))
            whole[mode] = {**whole.get(mode, {}), **more}
        return label_tables.packed(whole)

    common = {mode: own for mode, own in origin.by_row.common_labels.items() if mode in summary.common_labels}
    origin = replace(origin, doubts=joined(origin.doubts, origin.by_row.doubts), by_row=None)
    return replace(summary, common_labels=joined(summary.common_labels, common), warm_start=origin)


def keep_previous(record: JobRecord, modes: Mapping[str, EarlierRows], folder: Path) -> Array:
    """Writes the rows that the job started from. They are waited for, as the version's own are.

    A label that was dark throughout has not gone, and cannot be compared. So it is left out, and this returns
    the share of each earlier component that is left.
    """
    assert record.spec and record.warm_start
    left = np.ones(record.spec.settings.rank)
    if not modes:
        return left
    options = record.spec.options
    for mode, earlier in modes.items():
        if mode in modes:
            is_dark, scales = _are_dark(record, mode, earlier.labels), np.ones(len(left))
            labels = earlier.labels.take(kept := np.flatnonzero(~is_dark))
            if loss_named(record.spec.settings.loss).nonnegative:
                scales /= np.maximum(1 - earlier.rows[is_dark].sum(axis=0), 1e-6)
                left /= scales
            for listed in (listed for name, listed in options.leave_out if name == mode):
                found = left_out.among(labels.to_arrow(), listed, but_for_zeros=options.strip_zeros)
                labels, kept = labels.take(np.flatnonzero(~found)), kept[~found]
            rank, label_type = earlier.rows.shape[1], "int64" if labels.text is None else "string"
            for kind, rows in (("", earlier.rows), (FIRST, earlier.first_selves)):
                if rows is not None and len(labels):
                    (path := previous_file(folder, mode, kind)).parent.mkdir(exist_ok=True)
                    own, order = np.ones(rank) if kind else scales, tuple(range(rank))
                    write_synced(path, factor_files.render(labels, label_type, rows[kept], own, order))
    return left


def with_earlier_shares(summary: Summary, left: Array) -> Summary:
    """The earlier result's counts, as far as `keep_previous` has left them."""
    if (origin := summary.warm_start) is None or (left == 1).all():
        return summary
    weights = np.multiply(origin.weights, left)
    total = origin.total and float(origin.total * weights.sum() / sum(origin.weights))
    changes = [replace(each, before=each.before * float(left[each.component])) for each in summary.changes]
    return replace(
        summary, warm_start=replace(origin, weights=weights.tolist(), total=total), changes=changes
    )


def _are_dark(record: JobRecord, mode: str, labels: Labels) -> Array:
    if record.spec and record.layout and record.spec.options.unknown:
        schema = record.layout.schema
        folding = Folding(schema, record.spec.options, record.layout.days)
        for number in (number for number in folding.rows.codes if schema.modes[number].name == mode):
            return places(labels.to_arrow(), folding.dark_throughout(number)) >= 0
    return np.zeros(len(labels), bool)
