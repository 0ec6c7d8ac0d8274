"""Restarts a fit of one of the first releases whose versions cannot be compared with today's.

They have no objective, or a loss that was sampled by the margins. The history stays, and their numbers
go on rising. If the input is gone the job fails instead, and its latest version can still be exported.
"""

from elastic_cp.model.losses import loss_of
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.records import Layout
from elastic_cp.protocol.epochs.view import Superseded, View
from elastic_cp.protocol.listing.readers import note_blind
from elastic_cp.protocol.windows.versions import job_inputs

WITHOUT_INPUT = (
    "an earlier release began this job, and its input has changed or gone, so it cannot begin again"
)


async def restart_if_old(view: View, layout: Layout) -> None:
    is_sampled = layout.problem.sampling == "margins" and not loss_of(layout.problem).closed_form
    if not is_sampled and all(each.objective is not None for each in view.writer.record.manifests):
        return
    files = [source for source in (await job_inputs(view)).sources if not source.upload]
    await note_blind(view, files, Refused("unseen", WITHOUT_INPUT))
    text = "restarted from the input, since an earlier release began it"
    await view.writer.write(lambda record: view.writer.noted(record.restarted(), text))
    raise Superseded
