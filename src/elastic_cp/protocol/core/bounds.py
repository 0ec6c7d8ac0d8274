"""How long the queue and how large a ledger's value may be, and how a job's record is kept below that.

A record lists the copies of each block and shard, so it grows with the cluster. The sizes are of encoded
values. See journal/large-ledger-values.md.
"""

from elastic_cp.protocol.core.records import KEPT_VERSIONS, JobRecord

MOST_UNENDED_JOBS = 1000
MORE_FOR_URGENT_JOBS = 100
"""For changes of datasets and jobs with priority, so that a crowd cannot keep out the weekly job."""
VALUE_BYTES = 10_000_000
"""Some releases of etcd cannot replay a write of over 10 MiB, and so would never start again."""
TRANSACTION_BYTES = 10_400_000
"""A dataset's record is committed with its job's."""
SUBMITTED_BYTES = 1_500_000
"""For what the user gives: the paths, and the uploaded files."""
MOST_OWNERS = 4096
_LISTED_BYTES = 8_000_000
"""For the blocks and the shards. The rest is for the events, the history and each version's figures."""
_BLOCK_BYTES, _FILE_BYTES = 40, 22
_HELD_VERSIONS = 2


def most_unended(record: JobRecord) -> int:
    """A submitted job is refused if so many have not ended."""
    return MOST_UNENDED_JOBS + MORE_FOR_URGENT_JOBS * (record.party.priority or record.change is not None)


def most_blocks(ranks: int) -> int:
    """The same bound holds for the shards of the split modes."""
    versions = ranks + KEPT_VERSIONS + _HELD_VERSIONS
    shard_bytes = (versions + 1) * _FILE_BYTES  # With its dictionary.
    return (_LISTED_BYTES - MOST_OWNERS * shard_bytes) // (shard_bytes + _FILE_BYTES + _BLOCK_BYTES)
