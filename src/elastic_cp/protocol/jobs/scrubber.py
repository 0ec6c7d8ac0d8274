"""Has every copy read now and then. Files may lie unread for months, while damage to them adds up.

Each record says when it was last scrubbed and who missed that, so a new leader goes on where the last
one stopped, and a node that was away is asked when it is back.
"""

import contextlib
from collections import defaultdict

from msgspec.structs import replace

from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.peers import Caller
from elastic_cp.protocol.core.ports import Member, Refused, Unreachable
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.registry import RecordT
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.view import Cluster
from elastic_cp.protocol.jobs.catalog import Catalog
from elastic_cp.protocol.storage.inventory import Inventory, folders_of
from elastic_cp.protocol.storage.messages import Scrub


async def scrub(
    cluster: Cluster, catalog: Catalog, down: Caller, record: JobRecord | DatasetRecord, *, only_late: bool
) -> None:
    members, files = cluster.members, record.files()
    due = [node for node in members.known() if not only_late or node.id in record.unscrubbed]
    alive = list(filter(members.is_alive, due))
    found = await Inventory.take(down, alive, folders_of(files), members.patience_s)
    held: dict[Member, dict[str, int]] = defaultdict(dict)
    for name, file in files.items():
        for holder in found.of(name):
            held[holder][name] = file.checksum
    done = set(alive) - found.silent - held.keys()

    async def read_on(node: Member) -> None:
        with contextlib.suppress(Refused, Unreachable):
            await down.call(node.address, Scrub(held[node]))
            done.add(node)

    await every(members.while_alive(node, read_on(node)) for node in held)
    late = tuple(sorted(node.id for node in due if node not in done))

    def mark(old: RecordT) -> RecordT:
        scrubbed_at = old.scrubbed_at if only_late else cluster.host.wall_clock()
        return replace(old, scrubbed_at=scrubbed_at, unscrubbed=late)

    if only_late and late == record.unscrubbed:
        return
    if isinstance(record, DatasetRecord):
        await catalog.update_dataset(record.name, mark)
    else:
        cluster.learn(
            await cluster.registry.update_job(record.id, lambda old: old if old.deleted else mark(old))
        )
