"""Faults of ledger hosts that nothing makes good. The README's known issues list each."""

import pytest

from elastic_cp.cluster.ledger import etcd_log
from tests.cluster.machines import Machines
from tests.cluster.test_damage_while_running import asking
from tests.cluster.test_ledger_disks import kill, start
from tests.cluster.test_machines import count_up
from tests.cluster.test_resuming import resume
from tests.cluster.waiting import eventually


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an empty folder is also how a cluster begins")
def test_a_lone_ledger_host_whose_disk_is_not_mounted_founds_no_ledger(tmp_path):
    with Machines(tmp_path, count=1, ledgers=1, nodes=0) as cluster:
        count_up(cluster)
        kill(*cluster)
        cluster[0].data_dir.rename(tmp_path / "unmounted")
        start(*cluster, until="the ledger")
        assert "founding" not in cluster[0].log()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the heir's database is compared with no other")
def test_an_heir_with_a_wrong_bit_does_not_pass_it_on(tmp_path):
    with Machines(tmp_path, nodes=0) as cluster:
        count_up(cluster)
        databases = {machine: machine.data_dir / "etcd/member/snap/db" for machine in cluster[:2]}
        # An entry that is not yet committed to the database would be written again from the log.
        for key in ("later", "last"):
            asking(cluster, 0, lambda ledger, key=key: ledger.swap(key, 0, b""))
            stored = f"/{key}".encode()
            eventually(lambda stored=stored: all(stored in each.read_bytes() for each in databases.values()))
        kill(*cluster)
        heir = max(cluster[:2], key=lambda each: (etcd_log.read(each.data_dir / "etcd").end, each.address))
        databases[heir].write_bytes(databases[heir].read_bytes().replace(b"/counter", b"/cOunter"))
        start(*cluster[:2], until="may have")
        resume(cluster)
        assert count_up(cluster) == 2
