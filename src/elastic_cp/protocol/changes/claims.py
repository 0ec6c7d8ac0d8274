"""One change of a dataset at a time, in the order of submission. `core/datasets.py` has the rules."""

import asyncio
import itertools
import secrets
from collections.abc import Collection
from datetime import timedelta
from functools import partial
from typing import Never

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes import later_versions, lists
from elastic_cp.protocol.core import label_files
from elastic_cp.protocol.core.backup_folders import REMOVES_ROWS
from elastic_cp.protocol.core.datasets import Change, Changed, DatasetRecord
from elastic_cp.protocol.core.records import JobRecord, State
from elastic_cp.protocol.core.stored import Named
from elastic_cp.protocol.core.tasks import first, now
from elastic_cp.protocol.epochs.durability import NewFiles
from elastic_cp.protocol.epochs.view import QUEUE_PHASE, Cluster, JobWriter, Recover, Superseded, View
from elastic_cp.protocol.storage.inventory import Inventory
from elastic_cp.protocol.storage.messages import AwaitCopies
from elastic_cp.tensor.stored.erasures import SALT_BYTES

LOOK_EVERY_S = 0.25
NEAR_THE_FRONT, FAR_BACK_S = 8, 1.0
"""A change with more before it looks more rarely, and only at those, so that a long line is no square."""
QUEUE_STALLS_AFTER_S = 3.0
"""The recovery of a job ahead is no stall of those that wait for it."""
REMEMBERED_CHANGES = 64
SPARE_COPIES_S, LAGGING_COPIES_S = 10.0, 1.0
"""How long a commit waits for third copies: in all, and at least for those that lag behind the others."""


async def await_turn(cluster: Cluster, writer: JobWriter) -> None:
    """Call it while the job has no nodes, which the change ahead may need."""
    phase, said, moved_at = writer.phase, None, now()
    while ahead := await change_ahead(cluster, writer.record):
        state: State = "queued"
        text = f"waiting for job {ahead.id}, which changes the same dataset"
        if is_far_back := bool(_far_ahead(cluster, writer.record)):
            text = "waiting for earlier jobs, which change the same dataset"
        if ahead.state != "stalled":
            moved_at = now()
        elif now() - moved_at >= QUEUE_STALLS_AFTER_S:
            state, text = "stalled", f"waiting for job {ahead.id}, which is stalled"
        if text != said:
            writer.enter(QUEUE_PHASE)
            await writer.write(lambda record: writer.noted(replace(record, state=state, reason=text), text))  # noqa: B023
            said = text
        await asyncio.sleep(FAR_BACK_S if is_far_back else LOOK_EVERY_S)
    writer.enter(phase)
    if said:
        await writer.write(lambda record: replace(record, state="queued", reason=None))


async def change_ahead(cluster: Cluster, record: JobRecord) -> JobRecord | None:
    """The job that has the claim never waits. One that waits for an upload or a change lets others pass."""
    if (name := _changed_by(record)) is None:
        return None
    if far := _far_ahead(cluster, record):
        return far
    jobs = await cluster.registry.unended_jobs()
    rivals = [job for job, own in jobs.items() if _is_in_line(cluster, own, name)]
    if set(rivals) <= {record.id}:
        return None
    dataset = await cluster.registry.dataset(name)
    holder = dataset.claimed_by.job if dataset and dataset.claimed_by else None
    ahead = holder if holder in rivals else rivals[0]
    return None if ahead == record.id else jobs[ahead]


def _is_in_line(cluster: Cluster, job: JobRecord, dataset: str | None) -> bool:
    return _changed_by(job) == dataset and not (job.uploading or cluster.holds_back(job.id))


def _far_ahead(cluster: Cluster, record: JobRecord) -> JobRecord | None:
    """The first in line, if many are before a change that has never begun, and so has no claim."""
    name, jobs = _changed_by(record), () if record.epoch else cluster.unended.values()
    earlier = (own for own in jobs if own.turn < record.turn and _is_in_line(cluster, own, name))
    found = list(itertools.islice(earlier, NEAR_THE_FRONT + 1))
    return found[0] if len(found) > NEAR_THE_FRONT else None


def without_room(change: Change, reason: str) -> str:
    """Why it fails. A drop within a week rewrites that week's files."""
    text = f"the dataset is unchanged, since {reason}"
    if change.before and (days := change.before.weekday()):
        command = f"elastic-cp dataset drop {change.dataset} --before {change.before - timedelta(days)}"
        text += f". Whole weeks are dropped without room, so first run `{command}`"
    return text


async def claim(view: View, name: str) -> DatasetRecord:
    earlier = await view.cluster.registry.dataset(name)
    if await change_ahead(view.cluster, view.writer.record):
        raise Recover
    if earlier and earlier.exists:
        await later_versions.require_none(view, earlier)
    else:
        await later_versions.require_no_lost_erasures(view, name, earlier)
    may_follow = {view.epoch.job, earlier and earlier.claimed_by and earlier.claimed_by.job}
    salt = secrets.token_bytes(SALT_BYTES)  # A new dataset's, so that all epochs write with the same.

    def change(dataset: DatasetRecord) -> DatasetRecord:
        holder = dataset.claimed_by
        if holder and holder.job == view.epoch.job and holder.number > view.epoch.number:
            raise Superseded
        if view.writer.record.dataset_life not in (None, str(dataset.deleted_in)):
            raise InputError(f"dataset {name} is unchanged, since the one that was meant has been deleted")
        if holder and holder.job not in may_follow:  # Another job has claimed it since that look.
            raise Recover
        claimed = replace(dataset.claimed(view.epoch), salt=dataset.salt or salt)
        return (
            claimed if view.spec.inputs else replace(claimed, claim_token=claimed.claim_token + REMOVES_ROWS)
        )

    return await view.cluster.registry.update_dataset(name, change)


async def give_up(view: View, claimed: DatasetRecord) -> None:
    """Ends the claim, so that the next epoch uses nothing that was written so far."""
    await view.cluster.registry.update_dataset(
        claimed.name,
        lambda old: replace(old, claimed_by=None) if old.claim_folder == claimed.claim_folder else old,
    )


async def begin_again(writer: JobWriter, why: str, news: tuple[str, ...] = ()) -> Never:
    """The job stays under way, or the nodes would let go of what they have written."""

    def again(record: JobRecord) -> JobRecord:
        record = replace(record.restarted(), state="loading", files_with_news=record.files_with_news + news)
        return writer.noted(record, f"beginning the unconfirmed add again, since {why}", failure=not news)

    await writer.write(again)
    raise Superseded


async def found_again(view: View, files: Collection[Named]) -> dict[str, Named]:
    """An earlier epoch's new files, by name, with the nodes of this one that have synced them."""
    found = await view.find([own.name for own in files], view.members) if files else Inventory({})
    if not all(found.of(own.name) and own.name not in found.unreadable for own in files):
        raise Recover("a new file was lost")
    view.inventory.holders.update({own.name: found.of(own.name) for own in files})
    return {
        own.name: replace(
            own, stored=replace(own.stored, holders=tuple(node.id for node in found.of(own.name)))
        )
        for own in files
    }


async def await_third_copies(view: View, claimed: DatasetRecord) -> None:
    """Once half of the nodes have theirs, the rest get as long again. The repair makes any that lack then."""
    began, answered, addresses = now(), dict[int, list[str] | None](), [node.address for node in view.workers]

    async def lose_patience() -> None:
        while 2 * len(answered) < len(addresses) and now() - began < SPARE_COPIES_S:
            await asyncio.sleep(LOOK_EVERY_S)
        await asyncio.sleep(min(max(LAGGING_COPIES_S, now() - began), began + SPARE_COPIES_S - now()))

    await first(view.down.enter_all(addresses, AwaitCopies(claimed.open_folders), answered), lose_patience())


async def commit(
    view: View, claimed: DatasetRecord, new: DatasetRecord, changed: Changed, go: asyncio.Event | None = None
) -> None:
    """All that can be is done before the word to `go`."""
    if new.options is not claimed.options and label_files.has_labels(new.options):
        new = await lists.saved(view, claimed, new)
    earlier = {each.name for each in claimed.current_files()}
    saved = NewFiles(
        view, {each.name: each.stored for each in new.current_files() if each.name not in earlier}
    )
    await saved.secure()
    if go:
        await go.wait()
        if not saved.are_saved():
            await saved.secure()
    new = replace(new.with_holders(saved.with_more_holders()), retired=new.retired)

    def change(dataset: DatasetRecord) -> DatasetRecord:
        if (dataset.claim_folder, dataset.claimed_by) != (claimed.claim_folder, claimed.claimed_by):
            raise Recover
        if not saved.are_saved():
            raise Recover
        # Repairs may have given the files other holders meanwhile.
        now = {each.name: each for each in dataset.current_files()}
        held = new.with_holders({name: own.stored for name, own in now.items()})
        fields = (name for name in new.__struct_fields__ if getattr(new, name) is not getattr(claimed, name))
        own = replace(dataset, **{name: getattr(new, name) for name in fields})
        changes = (*dataset.changes[-REMEMBERED_CHANGES + 1 :], changed)
        return dataset.followed_by(
            replace(own, tile_files=held.tile_files, lost_files=held.lost_files, changes=changes)
        )

    await view.writer.write(partial(confirmed, view.writer, claimed.name, changed), (claimed.name, change))


def confirmed(writer: JobWriter, name: str, changed: Changed, record: JobRecord) -> JobRecord:
    """The job ends with that, unless it has yet to fit, or to leave an erasure's receipts."""
    if changed.dry_run:
        record = writer.noted(record, f"dataset {name} is unchanged after a dry run")
    else:
        record = writer.noted(
            record, f"dataset {name} has {changed.rows:,} rows in version {changed.version}"
        )
    record, change = replace(record, changed=changed, is_committed=not changed.dry_run), record.change
    if record.is_added:
        return replace(record, uploads=())
    goes_on = change and change.erases and not changed.dry_run
    return record if goes_on else replace(record, state="converged", reason=None)


def _changed_by(record: JobRecord) -> str | None:
    return record.change.dataset if record.change else None
