"""Nodes leave room for the ledger member on their disk."""

import asyncio
import shutil
from types import SimpleNamespace

import numpy as np
import pytest

from elastic_cp.cluster.processes.node_process import make_host
from elastic_cp.cluster.setup import init
from elastic_cp.cluster.storage.reserve import LEDGER_BYTES
from elastic_cp.model.paging.paged import paged
from elastic_cp.model.paging.pool import SpillError


@pytest.mark.parametrize("on_ledger_host", [True, False])
def test_neither_files_nor_spills_take_the_ledgers_room(tmp_path, monkeypatch, on_ledger_host):
    def spill():
        (pool := host.pools.of("job")).room = 0
        paged(pool, np.arange(1_000_000)).sum()

    (folder := tmp_path / "nodes/0").mkdir(parents=True)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(total=10**9, free=LEDGER_BYTES + 100))
    me = SimpleNamespace(address="", data_dir=str(folder), memory_bytes=10**6, on_ledger_host=on_ledger_host)
    plan = SimpleNamespace(nodes_on_host=1, lacks_disk="")
    host = make_host(init(tmp_path / "cluster.json", ["alpha"], ()), plan, me, None, None)
    asyncio.run(host.disk.write("small", bytes(100)))
    assert asyncio.run(host.disk.free_bytes()) == 100 + LEDGER_BYTES * (not on_ledger_host)
    for write in (lambda: asyncio.run(host.disk.write("large", bytes(101))), spill):
        if on_ledger_host:
            with pytest.raises(
                (OSError, SpillError), match="No space left on device beside the ledger's 200"
            ):
                write()
        else:
            write()
