"""Restarts a fit that was loaded by a release which sampled absent cells by the margins.

Its losses cannot be compared with today's, so it is fitted anew. Its history stays, and the numbers of its
versions go on rising. If its input is gone it fails instead, and its latest version can still be exported.
"""

from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.records import Layout
from elastic_cp.protocol.epochs.view import Superseded, View
from elastic_cp.protocol.listing.readers import note_blind
from elastic_cp.protocol.windows.versions import job_inputs

WITHOUT_INPUT = (
    "an earlier release began this job, and its input has changed or gone, so it cannot begin again"
)


async def restart_if_old(view: View, layout: Layout) -> None:
    if layout.problem.sampling != "margins":
        return
    files = [source for source in (await job_inputs(view)).sources if not source.upload]
    await note_blind(view, files, Refused("unseen", WITHOUT_INPUT))
    text = "restarted from the input, since an earlier release began it"
    await view.writer.write(lambda record: view.writer.noted(record.restarted(), text))
    raise Superseded
