import errno
from types import SimpleNamespace

import pytest

from elastic_cp.cluster import founding
from elastic_cp.cluster.etcd_member import EtcdMember


@pytest.mark.parametrize("writes_left", [0, 1])
def test_a_full_disk_never_leaves_a_founder_without_its_log(tmp_path, monkeypatch, writes_left):
    folder, store = tmp_path / "etcd", founding.store
    (folder / "member/wal").mkdir(parents=True)
    (folder / "member/wal/0.wal").touch()
    member = object.__new__(EtcdMember)
    member._etcd = SimpleNamespace(folder=folder)
    member._standing = founder = founding.Standing(1, "a", ("a", "b"), is_blank=False)
    other = founding.Standing(1, "b", founder.founding, is_blank=False)
    room = iter([True] * writes_left)

    def store_while_there_is_room(*arguments):
        if not next(room, False):
            raise OSError(errno.ENOSPC, "No space left on device")
        store(*arguments)

    monkeypatch.setattr(founding, "store", store_while_there_is_room)
    with pytest.raises(OSError, match="No space"):
        member._set_data_aside()
    assert founding.has_log(folder) == (writes_left == 0)
    assert founding.has_log(folder) or not founding.my_founding(member._standing, [other], is_first=True)
