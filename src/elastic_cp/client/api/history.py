"""A job's saved versions and events, as a result has them."""

import msgspec

from elastic_cp.client.results.summary import Event, SavedVersion
from elastic_cp.protocol.core.records import JobRecord


def history_of(record: JobRecord) -> list[SavedVersion]:
    lines = [msgspec.structs.replace(line, rank=line.rank or record.rank) for line in record.versions]
    return msgspec.convert(lines, list[SavedVersion], from_attributes=True)


def events_of(record: JobRecord) -> list[Event]:
    return msgspec.convert(record.events, list[Event], from_attributes=True)
