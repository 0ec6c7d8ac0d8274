"""etcd keeps its last 5,000 writes in memory, whatever their size. It must not take as much again."""

import random
import re
from pathlib import Path

import uvloop

from elastic_cp.cluster.config import connect
from elastic_cp.cluster.ledger import key_checksum
from elastic_cp.protocol.core.registry import Registry
from tests.cluster.machines import Machines

WRITES, VALUE_BYTES = 400, 1 << 19


def held_bytes(process):
    return 1024 * int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1])


def test_large_writes_take_little_more_memory_than_their_size(tmp_path):
    async def peak_bytes():
        value, peak = random.Random(0).randbytes(VALUE_BYTES), 0
        async with connect(cluster.config) as (_, ledger):
            for number in range(WRITES):
                await Registry(ledger)._retry(lambda key=str(number): ledger.swap(key, 0, value))
                peak = max(peak, held_bytes(etcd))
            # The member does this every 20 s, which the writes may or may not outlast.
            assert await key_checksum.check_and_extend(folder, ledger)
        return max(peak, held_bytes(etcd))

    with Machines(tmp_path, count=1, ledgers=1, nodes=0) as cluster:
        (etcd,) = (process for process in cluster[0].processes() if process.name() == "etcd")
        ((folder := tmp_path / "checked") / "member").mkdir(parents=True)
        (folder / "member/wal").symlink_to(cluster[0].data_dir / "etcd/member/wal")
        assert uvloop.run(peak_bytes()) < 1.8 * WRITES * VALUE_BYTES
