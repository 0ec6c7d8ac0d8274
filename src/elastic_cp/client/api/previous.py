"""What the result of a warm start keeps of the earlier result, for its report."""

from collections.abc import Collection, Mapping
from itertools import compress
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from elastic_cp.client.results import label_tables
from elastic_cp.client.results.folder import previous_file
from elastic_cp.client.results.label_tables import LabelTables
from elastic_cp.client.results.summary import Summary
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.tensor import factor_files
from elastic_cp.tensor.factor_files import EarlierRows
from elastic_cp.tensor.labelling import left_out, users


def with_earlier_labels(
    summary: Summary, rows: Mapping[str, EarlierRows], judged: Mapping[str, set[str]]
) -> Summary:
    """With what the warm start has said of its rows. It shows no label that this fit has `judged`."""
    if (origin := summary.warm_start) is None or origin.by_row is None:
        return summary

    def joined(tables: LabelTables, by_row: Mapping[str, bytes]) -> LabelTables:
        whole = label_tables.unpacked(tables)
        for mode in (mode for mode in rows if mode in by_row):
            more = label_tables.table_of(rows[mode].labels.to_arrow(), users.unpacked(by_row[mode]))
            whole[mode] = {**whole.get(mode, {}), **more}
        return label_tables.packed(whole)

    common = {mode: own for mode, own in origin.by_row.common_labels.items() if mode in summary.common_labels}
    shown, dark = map(label_tables.unpacked, (joined(summary.common_labels, common), origin.doubts))
    for mode in origin.by_row.common_and_dark.keys() & shown.keys():
        are_common = users.unpacked(origin.by_row.common_and_dark[mode])
        shown[mode] = {**shown[mode], **dict.fromkeys(compress(sorted(dark[mode]), are_common), 1)}
    own = label_tables.unpacked(summary.common_labels)
    for mode, labels in shown.items():
        its = own.get(mode, {})
        kept = labels.keys() - judged.get(mode, set()).difference(its)
        shown[mode] = {label: its.get(label, users.UNMEASURED) for label in kept}
    rare = {mode: _rare(rows[mode], common[mode], shown[mode]) for mode in common.keys() & rows.keys()}
    origin = replace(origin, rare_labels=label_tables.packed(rare), by_row=None)
    return replace(summary, common_labels=label_tables.packed(shown), warm_start=origin)


def _rare(earlier: EarlierRows, were_common: bytes, shown: Collection[str]) -> dict[str, int]:
    were_rare = (users.unpacked(were_common) == 0) & earlier.rows.any(axis=1)
    return {
        label: 1 for label in label_tables.table_of(earlier.labels.to_arrow(), were_rare) if label in shown
    }


def previous_files(record: JobRecord, modes: Mapping[str, EarlierRows]) -> dict[str, bytes]:
    """The rows that the job started from, but for the labels that it has left out, by their files' paths."""
    assert record.spec
    options, files = record.spec.options, {}
    for mode, earlier in modes.items():
        labels, kept = earlier.labels, np.arange(len(earlier.labels))
        for listed in (listed for name, listed in options.leave_out if name == mode):
            found = left_out.among(labels.to_arrow(), listed, but_for_zeros=options.strip_zeros)
            labels, kept = labels.take(np.flatnonzero(~found)), kept[~found]
        rank, label_type = earlier.rows.shape[1], "int64" if labels.text is None else "string"
        if len(labels):
            path, order = previous_file(Path(), mode).as_posix(), tuple(range(rank))
            files[path] = factor_files.render(labels, label_type, earlier.rows[kept], np.ones(rank), order)
    return files
