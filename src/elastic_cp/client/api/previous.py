"""What the result of a warm start keeps of the earlier result, for its report."""

from pathlib import Path

import numpy as np
from msgspec.structs import replace

from elastic_cp.client.results.folder import previous_file
from elastic_cp.client.results.layout import FIRST
from elastic_cp.client.results.summary import Summary
from elastic_cp.client.results.synced import write_synced
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.fetching import warm_rows
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.tensor import factor_files
from elastic_cp.tensor.input.unknown.folding import Folding
from elastic_cp.tensor.input.unknown.matching import places
from elastic_cp.tensor.labelling import left_out
from elastic_cp.tensor.labelling.labels import Labels


async def keep_previous(
    control: Control, record: JobRecord, modes: list[str], folder: Path, patience: Patience
) -> Array:
    """Writes the rows that the job started from. They are waited for, as the version's own are.

    A label that was dark throughout has not gone, and cannot be compared. So it is left out, and this returns
    the share of each earlier component that is left.
    """
    assert record.spec and record.warm_start
    left = np.ones(record.spec.settings.rank)
    if not modes:
        return left
    options = record.spec.options
    for mode, earlier in (await warm_rows(control, record, patience)).items():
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
