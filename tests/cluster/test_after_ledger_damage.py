"""Going on after a key was damaged, or the ledger was restored."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from elastic_cp.cluster.ledger import etcd_ledger, operating, sqlite_ledger
from elastic_cp.protocol.core.ports import Entry
from elastic_cp.protocol.core.registry import DatasetRecord, Registry, encode
from elastic_cp.protocol.core.rollback import Rollback


@pytest.fixture
def ledger(tmp_path):
    sqlite_ledger.create(tmp_path / "ledger")
    return sqlite_ledger.SqliteLedger(tmp_path / "ledger")


def test_a_key_that_is_no_longer_text_hides_no_other():
    page = SimpleNamespace(entries={b"/datasets/tap\xf3": Entry(b"a", 1), b"/datasets/other": Entry(b"b", 2)})
    assert etcd_ledger._entries(page, "datasets/")["datasets/other"] == Entry(b"b", 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a listing goes by the name in the record")
def test_a_listing_and_a_read_agree_on_a_dataset_with_a_damaged_key(ledger):
    async def run():
        registry = Registry(ledger)
        await ledger.swap("datasets/tapr", 0, encode(DatasetRecord.unused("taps")))
        assert (await registry.readable_datasets())[0].get("taps") == await registry.dataset("taps")

    asyncio.run(run())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a ledger that serves records no consent")
def test_a_consent_holds_for_a_loss_that_is_noticed_after_it(ledger, monkeypatch):
    monkeypatch.setattr(operating, "_until_serving", lambda *_: asyncio.sleep(0, result=False))
    monkeypatch.setattr(operating, "connect", lambda _: contextlib.nullcontext((None, ledger)))
    asyncio.run(operating.resume_ledger(SimpleNamespace(is_local=False), lose_history=True))
    assert not asyncio.run(Registry(ledger).rollback()).noticed("a renewal", Rollback()).lost
