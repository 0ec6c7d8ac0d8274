"""How a rank's fit ends, and how a job of several ranks does.

Rules:
- The ranks are trained in rising order on the same blocks, and no epoch serves two of them.
- The write that commits a rank's final version also moves the job to the next: `JobRecord.rank` follows from
  the kept versions, so a new coordinator needs nothing else.
- Each rank's final version is kept. After the last, the one that predicts best is committed again as the
  job's latest, once its files have been found on live nodes.
- The job has converged only if every rank has, since one that was cut short might have won.
"""

from msgspec.structs import replace

from elastic_cp.protocol.core.records import JobRecord, Manifest, State
from elastic_cp.protocol.epochs.view import JobWriter


def with_final(writer: JobWriter, record: JobRecord, manifest: Manifest, outcome: State) -> JobRecord:
    """The record once the rank under way has ended on this version."""
    if len(record.ranks) == 1:
        return _ended(writer, record, manifest, outcome)
    record = record.with_version(replace(manifest, outcome=outcome))
    record = replace(record, setbacks=0, rolled_back_in=record.epoch, waited_in=record.epoch)
    text = f"rank {manifest.rank} {outcome} at version {manifest.version}"
    return writer.noted(record.pruned(), f"{text}, with a predictive fit of {manifest.predictive_fit:.4f}")


def are_fitted(record: JobRecord) -> bool:
    return len(record.finals) == len(record.ranks)


async def conclude(writer: JobWriter) -> None:
    def change(record: JobRecord) -> JobRecord:
        best = record.finals[record.rank]
        again = replace(best, version=(record.version or 0) + 1, epoch=record.epoch, repeats=best.version)
        has_converged = all(each.outcome == "converged" for each in record.finals.values())
        record = writer.noted(record, f"rank {best.rank} predicts best")
        return _ended(writer, record, again, "converged" if has_converged else "stopped")

    await writer.write(change)


def _ended(writer: JobWriter, record: JobRecord, manifest: Manifest, state: State) -> JobRecord:
    record = record.with_version(replace(manifest, outcome=state))
    assert record.layout is not None
    record = replace(record, state=state, reason=None, layout=replace(record.layout, blocks=None))
    text = f"{state} at version {manifest.version}, with a fit of {record.history[-1].fit:.5f}"
    return writer.noted(record.pruned(), text)
