import mmap

import pytest

from tests.cluster.machines import Machines
from tests.cluster.test_ledger_disks import counts
from tests.cluster.test_machines import count_up
from tests.cluster.waiting import eventually


@pytest.mark.xfail(strict=True, reason="members compare their databases only every 20 s or more")
def test_a_member_whose_database_is_damaged_as_it_runs_gives_no_wrong_answer(tmp_path):
    with Machines(tmp_path, nodes=0) as cluster:
        count_up(cluster)
        database = cluster[0].data_dir / "etcd/member/snap/db"
        eventually(lambda: b"/counter" in database.read_bytes())
        with database.open("r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
            while (at := pages.find(b"/counter")) >= 0:
                pages[at : at + 8] = b"/cOunter"
        for _ in range(20):
            assert [count for count, _ in counts(cluster)] == [1]
