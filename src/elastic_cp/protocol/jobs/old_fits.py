"""Restarts a fit of one of the first releases whose versions cannot be compared with today's.

They have no objective, or a loss that was sampled by the margins. The history stays, and the numbers go on
rising. The latest version can be exported until there is a newer one.
"""

from msgspec.structs import replace

from elastic_cp.model.losses import loss_of
from elastic_cp.protocol.core.records import JobRecord, Layout
from elastic_cp.protocol.epochs.view import JobWriter, Superseded


async def restart_if_old(writer: JobWriter, layout: Layout) -> None:
    def restarted(record: JobRecord) -> JobRecord:
        kept = (replace(layout, blocks=None), record.manifests[-1]) if record.manifests else None
        text = "restarted from the input, since an earlier release began it"
        return writer.noted(replace(record.restarted(), earlier_run=kept, holds=record.holds), text)

    is_sampled = layout.problem.sampling == "margins" and not loss_of(layout.problem).closed_form
    if is_sampled or any(each.objective is None for each in writer.record.manifests):
        await writer.write(restarted)
        raise Superseded
