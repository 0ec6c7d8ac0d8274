"""Takes over a fit that a release without a search has begun.

That release found its components while it trained, so its unfinished versions lack some, and training on from
them would end 2 to 6% below a new fit (journal/upgrading.md). The job therefore searches and trains anew. Its
versions stay, and as ever it ends on none that is worse than the best of them.
"""

import numpy as np
from msgspec.structs import replace

from elastic_cp.protocol.core.numerics import Numerics
from elastic_cp.protocol.core.records import JobRecord, Manifest


def upgraded(record: JobRecord, numerics: Numerics) -> JobRecord:
    """That release's versions are known by having no objective."""
    latest, layout = record.latest, record.layout
    if layout is None or latest is None or latest.objective is not None:
        return record

    def comparable(manifest: Manifest) -> Manifest:
        sums, squares = np.array([(each.sums, each.squares) for each in manifest.norms]).swapaxes(0, 1)
        return replace(
            manifest, objective=numerics.objective(layout.problem, manifest.score.loss, sums, squares)
        )

    return replace(record, manifests=tuple(map(comparable, record.manifests)), unsearched=latest.version)
