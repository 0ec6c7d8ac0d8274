"""A fit's last version before its commit, so that a client can export it beside the save.

Rules:
- A preview's files are in their owners' memory, under the names and checksums that they are saved with.
- It has no score and promises nothing. A client publishes only what the job has then ended on.
"""

from collections.abc import Sequence

from elastic_cp.protocol.core.ports import Epoch, Request
from elastic_cp.protocol.core.records import JobRecord, Manifest
from elastic_cp.protocol.train.messages import SavedShards

LEAST_FLOATS = 1 << 22
"""In the factors. With fewer, a save takes less time than another round of calls."""
HOLD_S = 0.5


class PackShards(Request[SavedShards], frozen=True):
    """As `SaveShards`, but answered once the node serves the files from its memory."""

    epoch: Epoch
    step: int
    folder: str

    def add(self, replies: Sequence[SavedShards]) -> SavedShards:
        return SavedShards.joined(replies)


class AwaitPreview(Request[Manifest | None], frozen=True):
    """Answered with None if there is none within `HOLD_S`."""

    job: str


def is_previewed(record: JobRecord) -> bool:
    """Not if another rank may be the result, nor if nodes have no room for all their shards at once."""
    if (layout := record.layout) is None or len(record.ranks) > 1:
        return False
    problem = layout.problem
    is_large = problem.settings.rank * sum(problem.shape) >= LEAST_FLOATS
    return is_large and not (problem.has_private_slices and layout.sharding.per_layer[problem.slice_mode] > 1)
