import errno

import pytest

from elastic_cp.cluster.ledger import bootstrap, etcd_log
from elastic_cp.cluster.ledger.bootstrap import Standing
from elastic_cp.cluster.ledger.etcd_process import find_program
from elastic_cp.errors import InputError
from tests.cluster.machines import member_folder


@pytest.mark.parametrize("writes_left", [0, 1])
def test_a_full_disk_never_leaves_a_founder_without_its_log(tmp_path, monkeypatch, writes_left):
    folder, store = tmp_path / "etcd", bootstrap.store
    (folder / "member/wal").mkdir(parents=True)
    (folder / "member/wal/0.wal").touch()
    member = member_folder(folder)
    member.standing = founder = bootstrap.Standing(1, "a", ("a", "b"), is_blank=False)
    other = bootstrap.Standing(1, "b", founder.founding, is_blank=False)
    room = iter([True] * writes_left)

    def store_while_there_is_room(*arguments):
        if not next(room, False):
            raise OSError(errno.ENOSPC, "No space left on device")
        store(*arguments)

    monkeypatch.setattr(bootstrap, "store", store_while_there_is_room)
    with pytest.raises(OSError, match="No space"):
        member.set_aside(keeps_log=True)
    assert etcd_log.has_log(folder) == (writes_left == 0)
    assert etcd_log.has_log(folder) or not bootstrap.my_founding(member.standing, [other], is_first=True)


def test_only_hosts_that_were_all_blank_found_a_ledger():
    a, b, c = (Standing(bootstrap.FORMAT, mark) for mark in "abc")
    founder = Standing(bootstrap.FORMAT, "a", ("a", "b", "c"), is_blank=False)
    wiped = Standing(bootstrap.FORMAT, "new")
    assert bootstrap.my_founding(a, [b, c], is_first=True) == ("a", "b", "c")
    assert bootstrap.my_founding(b, [founder, None], is_first=False) == ("a", "b", "c")
    assert bootstrap.my_founding(a, [b, None], is_first=True) == ()
    assert bootstrap.my_founding(b, [a, c], is_first=False) == ()
    assert bootstrap.my_founding(wiped, [founder, c], is_first=True) == ()


def test_etcd_releases_that_cannot_serve_are_refused(tmp_path):
    def etcd(release, go="1.19.8"):
        program = tmp_path / release
        program.write_text(f"#!/bin/sh\necho 'etcd Version: {release}'\necho 'Go Version: go{go}'\n")
        program.chmod(0o700)
        return str(program)

    for release in ("3.4.21", "3.5.8", "3.5.21", "3.6.6", "3.6.18"):
        assert find_program(etcd(release)).path == str(tmp_path / release)
    with pytest.raises(InputError, match=r"without TLS 1\.3"):
        find_program(etcd("3.4.18", go="1.12.17"))
    for release in ("3.3.25", "3.4.16", "3.4.20", "3.5.0", "3.5.7", "3.6.0", "3.6.5", "3.7.5", "4.0.0"):
        with pytest.raises(InputError, match=f"is etcd {release}"):
            find_program(etcd(release))


def test_a_standing_cut_off_anywhere_counts_as_a_lost_one(tmp_path):
    (tmp_path / "member/wal").mkdir(parents=True)
    (tmp_path / "member/wal/0.wal").touch()
    first = bootstrap.load(tmp_path)
    text = (tmp_path / "standing.json").read_bytes().rstrip()
    for length in range(0, len(text), 7):
        (tmp_path / "standing.json").write_bytes(text[:length])
        standing = bootstrap.load(tmp_path)
        assert standing.mark != first.mark and not standing.is_blank
        assert bootstrap.load(tmp_path) == standing


@pytest.mark.parametrize("more", ["", ', "resumed": [2, [3, 40]], "witnesses": [["host:7400", true]]'])
def test_the_standings_of_earlier_releases_are_read_and_a_later_format_is_refused(tmp_path, more):
    path = tmp_path / "standing.json"
    path.write_text('{"format": 1, "mark": "a", "founding": ["a", "b"], "is_blank": false' + more + "}")
    (tmp_path / ".writing-left").touch()
    assert bootstrap.load(tmp_path) == Standing(bootstrap.FORMAT, "a", ("a", "b"), is_blank=False)
    assert list(tmp_path.iterdir()) == [path]
    path.write_text('{"format": 3}')
    with pytest.raises(InputError, match="has format 3"):
        bootstrap.load(tmp_path)
