"""What the result of a warm start keeps of the earlier result, for its report."""

from pathlib import Path

import numpy as np

from elastic_cp.client.results.folder import previous_file
from elastic_cp.client.results.layout import FIRST
from elastic_cp.client.results.synced import write_synced
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.fetching import warm_rows
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.tensor import factor_files, left_out


async def keep_previous(
    control: Control, record: JobRecord, modes: list[str], folder: Path, patience: Patience
) -> None:
    """Writes the rows that the job started from. They are waited for, as the version's own are."""
    assert record.spec and record.warm_start
    if not modes:
        return
    options = record.spec.options
    for mode, earlier in (await warm_rows(control, record, patience)).items():
        if mode in modes:
            labels, kept = earlier.labels, np.arange(len(earlier.labels))
            for listed in (listed for name, listed in options.leave_out if name == mode):
                found = left_out.among(labels.to_arrow(), listed, but_for_zeros=options.strip_zeros)
                labels, kept = labels.take(np.flatnonzero(~found)), kept[~found]
            rank, label_type = earlier.rows.shape[1], "int64" if labels.text is None else "string"
            for kind, rows in (("", earlier.rows), (FIRST, earlier.first_selves)):
                if rows is not None and len(labels):
                    (path := previous_file(folder, mode, kind)).parent.mkdir(exist_ok=True)
                    scales, order = np.ones(rank), tuple(range(rank))
                    write_synced(path, factor_files.render(labels, label_type, rows[kept], scales, order))
