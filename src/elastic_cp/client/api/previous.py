"""What the result of a warm start keeps of the earlier result, for its report."""

from pathlib import Path

import numpy as np

from elastic_cp.client.results.folder import previous_file
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.core import packing
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.records import WarmStart
from elastic_cp.protocol.storage.messages import Get
from elastic_cp.tensor import factor_files
from elastic_cp.tensor.factor_files import EarlierRows

_FETCH_TIMEOUT_S = 30.0


async def keep_previous(control: Control, start: WarmStart, modes: list[str], folder: Path) -> None:
    """Writes the rows that the job started from. If none can be had, the report compares only weights."""
    (stored,) = start.rows.files
    for member in sorted(await control.alive(), key=lambda member: member.id not in stored.holders):
        data = await ask(
            control.network, member.address, Get(start.rows.name(0), stored.checksum), _FETCH_TIMEOUT_S
        )
        if data is not None and packing.checksum(data) == stored.checksum:
            break
    else:
        return
    for mode, earlier in packing.unpack(data, dict[str, EarlierRows]).items():
        if mode in modes:
            rank = earlier.rows.shape[1]
            label_type = "int64" if earlier.labels.text is None else "string"
            path = previous_file(folder, mode)
            path.parent.mkdir(exist_ok=True)
            path.write_bytes(
                factor_files.render(
                    earlier.labels, label_type, earlier.rows, np.ones(rank), tuple(range(rank))
                )
            )
