"""What the result of a warm start keeps of the earlier result, for its report."""

from pathlib import Path

import numpy as np

from elastic_cp.client.results.folder import previous_file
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
            labels, rows = earlier.labels, earlier.rows
            for listed in (listed for name, listed in options.leave_out if name == mode):
                found = left_out.among(labels.to_arrow(), listed, but_for_zeros=options.strip_zeros)
                labels, rows = labels.take(kept := np.flatnonzero(~found)), rows[kept]
            if not len(labels):
                continue
            rank, label_type = rows.shape[1], "int64" if labels.text is None else "string"
            (path := previous_file(folder, mode)).parent.mkdir(exist_ok=True)
            write_synced(
                path, factor_files.render(labels, label_type, rows, np.ones(rank), tuple(range(rank)))
            )
