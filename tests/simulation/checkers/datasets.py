"""The promises about a dataset's files, judged at every write of its record and every deletion of a file."""

import math

import xxhash

from elastic_cp.protocol.core.label_files import has_labels
from elastic_cp.protocol.core.records import Inputs
from elastic_cp.protocol.core.registry import decode
from tests.simulation.checkers.records import ENDED, is_sound
from tests.simulation.checkers.zones import shared_zone


def version_files(record):
    named = [record.notes, *(file for each in record.tile_files for file in (each.file, each.cancelled))]
    named += [record.sample, record.lists, record.addendum, *(each.file for each in record.lost_files)]
    return {file.name: file.stored for file in named if file}


def kept_files(record):
    return version_files(record) | {each.file.name: each.file.stored for each in record.retired}


class DatasetChecker:
    def __init__(self, world):
        self._world = world
        self.records = {}
        self._versions = {}
        """By dataset and version, the names of its files."""

    def kept(self):
        return {name: file for record in self.records.values() for name, file in kept_files(record).items()}

    def wrote(self, record):
        world = self._world
        old, self.records[record.name] = self.records.get(record.name), record
        world.note(
            f"dataset {record.name}: version {record.version}, claim {record.claim} of {record.claimed_by}"
        )
        files = version_files(record)
        if old and (record.version - old.version not in (0, 1) or record.claim < old.claim):
            world.complain(f"D1: version {record.version} of a dataset follows version {old.version}")
        moved = {record.lists.name} if old and record.lists and has_labels(old.options) else set()
        if old and record.version == old.version and files.keys() - moved != version_files(old).keys():
            world.complain(f"D2: version {record.version} of a dataset has changed")
        self._versions[record.name, record.version] = set(files)
        for name in sorted(files.keys() - (version_files(old) if old else {})):
            self._check_durable(name, files[name], old and old.claimed_by)
        if old:
            self._check_readers(record, kept_files(old).keys() - kept_files(record))

    def deleting(self, file):
        """A copy of a named file may go only if enough others stay, or would have but for a fault."""
        world = self._world
        if not file.name.startswith("dataset-") or not (stored := self.kept().get(file.name)):
            return
        if not is_sound(file, stored):
            return
        others = [each for each in self._copies(file.name, stored) if each.place is not file.place]
        left = {
            each.place.machine
            for each in others
            if not each.deleted or each.damaged or each.place.platter.files.get(each.name) is each
        }
        world.counts["spare copies dropped"] += 1
        if len(left) < min(
            2 if world.one_host else 3, len({each.machine for each in world.roster.members.values()})
        ):
            world.complain(f"D1: {file.place} deletes {file.name}, which leaves it on {sorted(left)}")

    def _check_durable(self, name, stored, epoch):
        world, machines = self._world, {file.place.machine for file in self._copies(name, stored)}
        if len(machines) < 2:
            return world.complain(f"D1: {name} is committed, and was never durable on two machines")
        if any(file.deleted and not file.damaged for file in self._copies(name, stored)):
            world.complain(f"D1: {name} is committed, and a copy of it has been swept")
        zone = shared_zone(map(world.zones.get, machines))
        said = (
            [event.text for event in world.records[epoch.job].events]
            if epoch and epoch.job in world.records
            else []
        )
        if (
            zone
            and len({member.zone for member in world.roster.members.values()}) > 1
            and not any(f"only {zone} can be used" in text for text in said)
        ):
            world.complain(f"D1: {name} is committed, and was never durable outside zone {zone}")

    def _check_readers(self, record, given_up):
        for job in self._world.records.values():
            fixed = self._world.ledger.entries.get(f"inputs/{job.id}/{job.run}")
            read = given_up and fixed and decode(fixed, Inputs).dataset
            is_reading = read and read.name == record.name and job.state not in ENDED and not job.change
            if is_reading and given_up & self._versions[read.name, read.version]:
                self._world.complain(
                    f"D2: files of version {read.version} are let go while {job.id} reads it"
                )

    def _copies(self, name, stored):
        return [
            file
            for file in self._world.written[name]
            if file.durable_at < math.inf and xxhash.xxh3_64_intdigest(file.data) == stored.checksum
        ]
