"""Going on after a key was damaged, or the ledger was restored."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from elastic_cp.cluster.ledger import etcd_ledger, operator_commands, sqlite_ledger
from elastic_cp.protocol.core.backups import FilesKept
from elastic_cp.protocol.core.ports import Entry
from elastic_cp.protocol.core.registry import DatasetRecord, Registry, encode
from elastic_cp.protocol.core.rollback import Rollback
from elastic_cp.protocol.jobs.witness import Witness
from tests.cluster.test_plain_restarts import SCHEMA


@pytest.fixture
def ledger(tmp_path):
    sqlite_ledger.create(tmp_path / "ledger")
    return sqlite_ledger.SqliteLedger(tmp_path / "ledger")


def test_a_key_that_is_no_longer_text_hides_no_other():
    page = SimpleNamespace(entries={b"/datasets/tap\xf3": Entry(b"a", 1), b"/datasets/other": Entry(b"b", 2)})
    assert etcd_ledger._entries(page, "datasets/")["datasets/other"] == Entry(b"b", 2)


def test_a_listing_and_a_read_agree_on_a_dataset_with_a_damaged_key(ledger):
    async def run():
        registry = Registry(ledger)
        await ledger.swap("datasets/tapr", 0, encode(DatasetRecord.unused("taps")))
        assert (await registry.readable_datasets())[0].get("taps") == await registry.dataset("taps")

    asyncio.run(run())


def resume(ledger, monkeypatch, *, starts_it, lose_history):
    monkeypatch.setattr(operator_commands, "_until_serving", lambda *_: asyncio.sleep(0, result=starts_it))
    monkeypatch.setattr(operator_commands, "connect", lambda _: contextlib.nullcontext((None, ledger)))
    asyncio.run(operator_commands.resume_ledger(SimpleNamespace(is_local=False), lose_history=lose_history))


def test_a_consent_holds_for_a_loss_that_is_noticed_after_it(ledger, monkeypatch):
    resume(ledger, monkeypatch, starts_it=False, lose_history=True)
    assert not asyncio.run(Registry(ledger).rollback()).noticed("a renewal", Rollback()).lost


def test_a_plain_resume_is_no_consent(ledger, monkeypatch):
    resume(ledger, monkeypatch, starts_it=True, lose_history=False)
    assert asyncio.run(Registry(ledger).rollback()).noticed("a renewal", Rollback()).lost


@pytest.mark.parametrize("has_moved_on", [False, True])
def test_a_consent_takes_effect_only_with_a_loss_and_only_on_what_it_saw(ledger, monkeypatch, has_moved_on):
    async def write(version, token):
        await registry.update_dataset("taps", lambda old: replace(old, version=version, schema=SCHEMA))
        await registry.update_files_kept(lambda _: FilesKept(token))

    async def state():
        return (await registry.dataset("taps")).restored_in, (await registry.files_kept()).token

    registry = Registry(ledger)
    asyncio.run(write(2, "a backup"))
    resume(ledger, monkeypatch, starts_it=False, lose_history=True)
    assert asyncio.run(state()) == (0, "a backup")
    if has_moved_on:
        asyncio.run(write(3, "the next"))
    asyncio.run(Witness(registry).report("a renewal", Rollback()))
    assert asyncio.run(state()) == ((0, "the next") if has_moved_on else (2, ""))
