"""An export may have read a job's record before the migration, and its inputs after it."""

import asyncio
from types import SimpleNamespace

from elastic_cp.protocol.access import label_files


def test_the_whole_paths_come_from_the_migrated_records_lists(monkeypatch):
    earlier, migrated = SimpleNamespace(id="job", lists=None), SimpleNamespace(id="job", lists="folder")

    async def fetch(_control, _job, folder, *_):
        return {"folder": SimpleNamespace(listed="whole paths")}[folder]

    control = SimpleNamespace(
        inputs=lambda _: asyncio.sleep(0, SimpleNamespace(is_bare=True)),
        job=lambda _: asyncio.sleep(0, migrated),
    )
    patience = SimpleNamespace(with_ledger=lambda call: call())
    monkeypatch.setattr(label_files, "fetch", fetch)
    monkeypatch.setattr(label_files.label_files, "unpack", lambda content, _: content)
    assert asyncio.run(label_files.whole_inputs(control, earlier, patience)) == "whole paths"
