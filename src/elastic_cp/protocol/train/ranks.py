"""How a rank's fit ends, and how a job of several ranks does.

Rules:
- The ranks are trained in rising order on the same blocks, and no epoch serves two of them.
- The write that commits a rank's final version also moves the job to the next: `JobRecord.rank` follows from
  the kept versions, so a new coordinator needs nothing else.
- Each rank's final version is kept. After the last, the likeliest of those that none is shown to beat is
  committed again as the job's latest, once its files have been found on live nodes.
- A fit that keeps diverging ends as stopped on its best version, unless that would leave the job with nothing
  better than the null model. That version is made the latest once its copies are counted, and the next epoch
  refits its private rows. If even that diverges, the epoch after it ends on the version as it stands.
- The job has converged only if every rank has, since one that was cut short might have won.
"""

from msgspec.structs import replace

from elastic_cp.protocol.core.records import JobRecord, Manifest, State
from elastic_cp.protocol.epochs.view import JobWriter

MOST_SETBACKS = 8


def with_final(writer: JobWriter, record: JobRecord, manifest: Manifest, outcome: State) -> JobRecord:
    """The record once the rank under way has ended on this version."""
    if len(record.ranks) == 1:
        return _ended(writer, record, manifest, outcome)
    record = record.with_version(replace(manifest, outcome=outcome))
    record = replace(record, setbacks=0, rolled_back_in=record.epoch, waited_in=record.epoch)
    text = f"rank {manifest.rank} {outcome} at version {manifest.version}"
    ends = manifest.predictive_interval
    said = "a predictive fit of {:.3f} to {:.3f}".format(*ends) if ends else "no predictive fit"
    return writer.noted(record.pruned(), f"{text}, with {said}")


def has_something_to_show(record: JobRecord) -> bool:
    if record.best is None or record.layout is None:
        return False
    return bool(record.finals) or record.layout.baseline.fit(record.best.score.loss) > 0


def given_up(writer: JobWriter, record: JobRecord) -> JobRecord:
    """The record once the fit has diverged too often to be trained on."""
    best = record.best
    assert best is not None
    record = replace(record, setbacks=record.setbacks + 1, rolled_back_in=record.epoch)
    return writer.noted(record, f"the fit keeps diverging; stopping with version {best.version}, its best")


async def go_back(writer: JobWriter, best: Manifest) -> None:
    def change(record: JobRecord) -> JobRecord:
        return replace(record.with_version(_again(record, best)).pruned(), rolled_back_in=record.epoch)

    await writer.write(change)


async def end_given_up(writer: JobWriter) -> None:
    def change(record: JobRecord) -> JobRecord:
        assert record.latest is not None
        return with_final(writer, record, _again(record, record.latest), "stopped")

    await writer.write(change)


def _again(record: JobRecord, earlier: Manifest) -> Manifest:
    latest = record.latest
    assert latest is not None
    return replace(
        earlier,
        version=(record.version or 0) + 1,
        epoch=record.epoch,
        step=latest.step,
        bytes_exchanged=latest.bytes_exchanged,
        repeats=earlier.version,
        undone_exchanges=latest.exchanges - earlier.exchanges + earlier.undone_exchanges,
    )


def are_fitted(record: JobRecord) -> bool:
    return len(record.finals) == len(record.ranks)


async def conclude(writer: JobWriter) -> None:
    def change(record: JobRecord) -> JobRecord:
        best = record.finals[record.rank]
        again = replace(best, version=(record.version or 0) + 1, epoch=record.epoch, repeats=best.version)
        has_converged = all(each.outcome == "converged" for each in record.finals.values())
        rivals = " or ".join(str(rank) for rank in record.best_ranks if rank != best.rank)
        why = f"is kept; cannot tell it from rank {rivals}" if rivals else "predicts best"
        record = writer.noted(record, f"rank {best.rank} {why}")
        return _ended(writer, record, again, "converged" if has_converged else "stopped")

    await writer.write(change)


def _ended(writer: JobWriter, record: JobRecord, manifest: Manifest, state: State) -> JobRecord:
    record = record.with_version(replace(manifest, outcome=state))
    assert record.layout is not None
    record = replace(record, state=state, reason=None, layout=replace(record.layout, blocks=None))
    text = f"{state} at version {manifest.version}, with a fit of {record.history[-1].fit:.5f}"
    return writer.noted(record.pruned(), text)
