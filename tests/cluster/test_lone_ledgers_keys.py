"""A lone ledger host has no peer to compare with, so it checks its keys against a checksum and its log."""

import json
from pathlib import Path

import pytest

from elastic_cp.cluster.ledger import etcd_database, etcd_log, key_checksum, protobuf
from elastic_cp.protocol.core.ports import Entry
from tests.cluster.machines import Machines
from tests.cluster.mounting import type_the_command
from tests.cluster.test_damage_while_running import VALUE, asking
from tests.cluster.test_ledger_disks import start
from tests.cluster.waiting import eventually


def test_a_removed_key_is_no_damage_and_a_renamed_one_of_a_job_is(tmp_path):
    def check():
        return asking(cluster, 0, lambda ledger: key_checksum.check_and_extend(folder, ledger))

    with Machines(tmp_path, 1, ledgers=1, nodes=0) as cluster:
        folder, keys = cluster[0].data_dir / "etcd", ("a", "jobs/gone", "inputs/gone/0", "jobs/kept")
        asking(cluster, 0, lambda ledger: ledger.commit({"a": 0}, dict.fromkeys(keys, VALUE)))
        assert check()
        removal = {"b": VALUE, "jobs/gone": None, "inputs/gone/": None}
        asking(cluster, 0, lambda ledger: ledger.commit({"b": 0}, removal))
        assert check() and check()
        cluster[0].stop()
    key_checksum.check_at_rest(folder)
    (database := folder / "member/snap/db").write_bytes(database.read_bytes().replace(b"/kept", b"/kEpt"))
    with pytest.raises(etcd_database.Damaged):
        key_checksum.check_at_rest(folder)


def test_the_log_is_not_searched_once_for_each_key(tmp_path, monkeypatch):
    class Log(bytes):
        searched = 0

        def __contains__(self, part):
            return self.find(part) >= 0

        def find(self, part, start=0):
            at = super().find(part, start)
            Log.searched += (len(self) if at < 0 else at) - start
            return at

    keys = [b"/jobs/%d" % number for number in range(2000)] + [b"/" + b"long" * 40]
    log = Log(b"\n\7/".join(protobuf.message(key, b"value") for key in keys))
    (path := tmp_path / "member/wal/0.wal").parent.mkdir(parents=True)
    path.touch()
    monkeypatch.setattr(Path, "read_bytes", lambda _: log)
    assert not etcd_log.lacks_a_key(tmp_path, path.name, keys)
    assert Log.searched < 10 * len(log)
    for absent in (b"/jobs/2000", b"/jobs/", b"xjobs/1", keys[-1][:-1] + b"G"):
        assert etcd_log.lacks_a_key(tmp_path, path.name, [*keys, absent])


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
