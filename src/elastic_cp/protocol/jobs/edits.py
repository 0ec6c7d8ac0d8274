"""The changes that a client can make to a job's record."""

import msgspec
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.core.records import SUCCEEDED, Event, Hold, JobRecord, Manifest, Upload, WarmStart
from elastic_cp.protocol.core.stored import Folder


class Cancel(msgspec.Struct, frozen=True, tag=True):
    """Stops a job, and keeps its saved versions. A job that has ended stays as it is."""

    time: float
    restarts: int
    """The job's, when this was asked. Here and in `Restart`, a later run is not meant."""

    def apply(self, record: JobRecord) -> JobRecord:
        if record.ended or record.restarts != self.restarts:
            return record
        reason = None
        if record.is_committed and record.changed:
            reason = f"it had already changed its dataset, in version {record.changed.version}"
        text = f"cancelled: {reason}" if reason else "cancelled"
        return record.given_up("cancelled", reason).with_event(Event(self.time, "note", text))


class Restart(msgspec.Struct, frozen=True, tag=True):
    """Starts a job again from its input. Its versions are given up, and their numbers not reused."""

    time: float
    restarts: int

    def apply(self, record: JobRecord) -> JobRecord:
        if record.restarts != self.restarts:
            return record
        if record.state in SUCCEEDED or record.uploading:
            why = "its files never arrived" if record.uploading else "it has a result"
            raise InputError(f"job {record.id} is not restarted, since {why}; submit a new job")
        if record.change and record.ended:  # Any uploads are gone.
            raise InputError(
                f"job {record.id} is not restarted, since it changes a dataset; repeat the command"
            )
        fresh = replace(record.restarted(), restarted_after=record.version or 0, restarts=self.restarts + 1)
        return fresh.with_event(Event(self.time, "note", "restarted from the input"))


class RenewUpload(msgspec.Struct, frozen=True, tag=True):
    """The leader deletes an upload whose record stands still for HOLD_S."""

    def apply(self, record: JobRecord) -> JobRecord:
        return replace(record)


class EndUpload(msgspec.Struct, frozen=True, tag=True):
    """Queues the job, unless it has been cancelled meanwhile."""

    uploads: tuple[Upload, ...]
    warm_start: WarmStart | None
    lists: Folder | None

    def apply(self, record: JobRecord) -> JobRecord:
        if not record.uploading:
            return record
        new = replace(record, uploading=False, **msgspec.structs.asdict(self))
        return new.given_up(record.state, record.reason) if record.ended else new


class HoldVersion(msgspec.Struct, frozen=True, tag=True):
    """Keeps a version's files, by default the latest's. A hold that exists is renewed."""

    key: str
    version: int | None
    time: float

    def apply(self, record: JobRecord) -> JobRecord:
        wanted = record.holds[self.key].version if self.key in record.holds else self.version
        held = Hold(kept_version(record, wanted).version, self.time)
        return replace(record, holds=record.holds | {self.key: held})


class ReleaseVersion(msgspec.Struct, frozen=True, tag=True):
    key: str

    def apply(self, record: JobRecord) -> JobRecord:
        holds = {key: held for key, held in record.holds.items() if key != self.key}
        return replace(record, holds=holds).pruned()


Edit = Cancel | Restart | RenewUpload | EndUpload | HoldVersion | ReleaseVersion


def existing(job: str, record: JobRecord | None) -> JobRecord:
    if record is None or record.deleted:
        raise InputError(f"there is no job {job}" if record is None else f"job {job} was deleted")
    return record


def kept_version(record: JobRecord, version: int | None) -> Manifest:
    """By default the latest."""
    kept = {manifest.version: manifest for manifest in record.with_layout_of(version).manifests}
    if not kept:
        why = "changes a dataset, and fits nothing" if record.spec and record.spec.change else None
        raise InputError(f"job {record.id} has no saved version; it {why or f'is {record.state}'}")
    if version is not None and version not in kept:
        listed = ", ".join(map(str, kept))
        raise InputError(f"job {record.id} keeps version {listed}, and not version {version}")
    return kept[max(kept) if version is None else version]
