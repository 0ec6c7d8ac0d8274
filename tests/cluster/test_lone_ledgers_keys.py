"""A lone ledger host has no peer to compare with, so it checks its keys against a checksum and its log."""

import json

import pytest

from elastic_cp.protocol.core.ports import Entry
from tests.cluster.machines import Machines
from tests.cluster.mounting import type_the_command
from tests.cluster.test_damage_while_running import VALUE, asking
from tests.cluster.test_ledger_disks import start
from tests.cluster.waiting import eventually


@pytest.mark.parametrize("is_new", [False, True])
def test_a_key_that_is_damaged_at_rest_stops_the_member_until_the_operators_word(tmp_path, is_new):
    with Machines(tmp_path, 1, ledgers=1, nodes=0) as cluster:
        (host,) = cluster
        database = host.data_dir / "etcd/member/snap/db"
        eventually((checksum := host.data_dir / "etcd/member/keys.json").exists)
        revision = asking(cluster, 0, lambda ledger: ledger.swap("record", 0, VALUE))
        eventually(lambda: b"/record" in database.read_bytes())
        host.kill()
        for _ in range(0 if is_new else 2):
            start(host, until="this member serves")
            assert asking(cluster, 0, lambda ledger: ledger.read("record")) == Entry(VALUE, revision)
            eventually(lambda: json.loads(checksum.read_text())["revision"] >= revision)
            host.stop()
        database.write_bytes(database.read_bytes().replace(b"/record", b"/rEcord"))
        start(host, until="this member")
        assert "this member cannot vote" in host.log()
        host.kill()
        type_the_command(host.log())
        start(host, until="this member serves")
