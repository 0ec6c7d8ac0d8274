import asyncio

import pytest

from elastic_cp.protocol.core.ports import Member, Refused
from elastic_cp.protocol.core.tasks import Scope
from elastic_cp.protocol.storage.messages import ReplicaHolder
from elastic_cp.protocol.storage.replication import replicate

REPLICA_HOLDERS = [
    ReplicaHolder.of(
        Member(id=id, incarnation="1", address=id, machine=id, host=id, pid=1, data_dir="", memory_bytes=0)
    )
    for id in "abc"
]


@pytest.mark.parametrize("error", [Refused("disk", "no space left"), OverflowError("too long")])
def test_copies_that_all_fail_give_the_true_cause(error):
    async def put(_):
        raise error

    with pytest.raises(type(error), match=str(error)):
        asyncio.run(replicate(put, REPLICA_HOLDERS, 2, Scope()))
