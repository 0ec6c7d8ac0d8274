"""The first member's database is damaged under it, while the process that would find that out is paused."""

import contextlib
import mmap
import os
import signal

import pytest
import uvloop

from elastic_cp.cluster.ledger.etcd_ledger import EtcdLedger
from elastic_cp.protocol.core.ports import Entry, LedgerUnavailable
from tests.cluster.machines import Machines
from tests.cluster.waiting import eventually

VALUE = b"saved" + bytes(3000)
"""etcd keeps a copy of a table of under 1 KB in its memory, and writes that over any damage."""
REVISION, WRONG_REVISION = 2, 66
"""A new ledger's first write, and that with one wrong bit."""
FORMS = {
    "key": (b"/record", b"/rEcord"),
    "value": (b"saved", b"sAved"),
    "revision": (b"/record\x10\x02\x18\x02", b"/record\x10\x02\x18\x42"),
}


def asking(cluster, first, call):
    async def main():
        ledger = EtcdLedger(cluster.config.file.ledger_hosts, cluster.config.caller_tls)
        ledger.gateway._preferred = first % len(cluster)
        try:
            return await call(ledger)
        finally:
            await ledger.close()

    return uvloop.run(main())


def own_copy(cluster, number):
    async def read(ledger):
        return await ledger.gateway.post_patiently("kv/range", {"key": b"/record"})

    with contextlib.suppress(LedgerUnavailable):
        return asking(cluster, number, read)["kvs"]


@contextlib.contextmanager
def damaged(folder, form, hosts=3):
    def damage():
        right, wrong = FORMS[form]
        with database.open("r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
            while (at := pages.find(right)) >= 0:
                pages[at : at + len(wrong)] = wrong
        return own_copy(cluster, 0) not in (None, sound)

    with Machines(folder, hosts, ledgers=hosts, nodes=0) as cluster:
        os.kill(cluster[0].process.pid, signal.SIGSTOP)
        assert asking(cluster, 1, lambda ledger: ledger.swap("record", 0, VALUE)) == REVISION
        database = cluster[0].data_dir / "etcd/member/snap/db"
        eventually(lambda: b"/record" in database.read_bytes())
        # Until a later write is stored, etcd answers from its memory.
        assert asking(cluster, 1, lambda ledger: ledger.swap("later", 0, b""))
        eventually(lambda: b"/later" in database.read_bytes())
        sound = eventually(lambda: own_copy(cluster, 1))
        eventually(damage)
        yield cluster


@pytest.mark.parametrize("form", FORMS)
def test_a_member_whose_database_is_damaged_as_it_runs_gives_no_wrong_answer(tmp_path, form):
    with damaged(tmp_path, form) as cluster:
        for first in range(3):
            assert asking(cluster, first, lambda ledger: ledger.read("record")) == Entry(VALUE, REVISION)
            assert asking(cluster, first, lambda ledger: ledger.scan("r")) == {
                "record": Entry(VALUE, REVISION)
            }
            assert asking(cluster, first, lambda ledger: ledger.revisions("r")) == {"record": REVISION}


def test_a_lone_member_with_a_damaged_key_gives_no_wrong_answer(tmp_path):
    with damaged(tmp_path, "key", hosts=1) as cluster, contextlib.suppress(LedgerUnavailable):
        assert asking(cluster, 0, lambda ledger: ledger.read("record")) == Entry(VALUE, REVISION)


def test_a_write_that_only_the_damaged_member_takes_is_not_confirmed(tmp_path):
    with damaged(tmp_path, "revision") as cluster:
        with contextlib.suppress(LedgerUnavailable):
            assert not asking(cluster, 0, lambda ledger: ledger.swap("record", WRONG_REVISION, b"lost"))
        for first in range(3):
            assert asking(cluster, first, lambda ledger: ledger.read("record")) == Entry(VALUE, REVISION)


def test_a_write_that_only_the_damaged_member_refuses_is_not_denied_and_is_read(tmp_path):
    with damaged(tmp_path, "revision") as cluster:
        with contextlib.suppress(LedgerUnavailable):
            assert asking(cluster, 0, lambda ledger: ledger.swap("record", REVISION, b"new"))
        for first in range(3):
            assert asking(cluster, first, lambda ledger: ledger.read("record")) == Entry(b"new", REVISION + 2)


def test_a_member_that_has_missed_a_write_is_not_believed_about_the_next(tmp_path):
    with damaged(tmp_path, "revision") as cluster:
        missed = asking(cluster, 1, lambda ledger: ledger.swap("record", REVISION, b"missed"))
        created = asking(cluster, 1, lambda ledger: ledger.swap("other", 0, b"old"))
        assert created == missed + 1
        with contextlib.suppress(LedgerUnavailable):
            assert asking(cluster, 0, lambda ledger: ledger.swap("other", created, b"new"))
        for first in range(3):
            assert asking(cluster, first, lambda ledger: ledger.read("other")) == Entry(b"new", created + 1)


def test_two_members_that_disagree_give_no_answer_while_the_third_is_down(tmp_path):
    with damaged(tmp_path, "key") as cluster:
        cluster[2].kill()
        for first in range(2):
            with pytest.raises(LedgerUnavailable):
                asking(cluster, first, lambda ledger: ledger.read("record"))


def test_a_peek_does_not_take_a_damaged_key_for_a_missing_one(tmp_path):
    with damaged(tmp_path, "key") as cluster:
        assert asking(cluster, 0, lambda ledger: ledger.peek("record")) == Entry(VALUE, REVISION)
