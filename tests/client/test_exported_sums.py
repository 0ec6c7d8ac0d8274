"""The client's adding up of the nodes' sums."""

import asyncio
import threading
from types import SimpleNamespace

import numpy as np
import pytest

from elastic_cp.client.api import exported_sums
from elastic_cp.client.results.layout import OWN
from elastic_cp.protocol.core import stored_format
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.sums import tables

FILES = 6


@pytest.fixture
def fetch_sums(monkeypatch):
    """File `n` has a count of 1 at the labels `n` and `n + 1`."""

    async def fetch(control, job, folder, index, *_):
        table = tables.Table(("word",), np.ones(2, np.uint8))
        return stored_format.pack(tables.Sums({"word": Labels(np.arange(index, index + 2))}, (table,)))

    monkeypatch.setattr(exported_sums, "fetch", fetch)
    monkeypatch.setattr(exported_sums, "files_of", lambda _: range(FILES))
    layout = SimpleNamespace(dictionaries=None, grid=SimpleNamespace(counts=(FILES, 1)))
    record = SimpleNamespace(id="job", spec=True, layout=layout, warm_start=None)
    summary, patience = (
        SimpleNamespace(warm_start=None, unknown_in=None, rider_modes=[]),
        SimpleNamespace(moved=lambda: None),
    )
    return lambda: exported_sums.fetched_sums(None, record, summary, patience)


def test_every_file_is_added_once(fetch_sums):
    sums = asyncio.run(fetch_sums())[OWN]
    found = dict(zip(sums.labels["word"].to_list(), sums.over("word").tolist(), strict=True))
    assert found == {str(label): 2 if 0 < label < FILES else 1 for label in range(FILES + 1)}


def test_no_further_file_is_added_once_the_sums_are_not_wanted(fetch_sums, monkeypatch):
    """Python waits for the thread before it exits."""
    aligned, began, may_end, additions = tables.aligned, threading.Event(), threading.Event(), []

    def held_up(*arguments):
        additions.append(arguments)
        began.set()
        may_end.wait()
        return aligned(*arguments)

    async def give_up():
        task = asyncio.create_task(fetch_sums())
        task.add_done_callback(lambda _: began.set())
        await asyncio.to_thread(began.wait)
        task.cancel()
        await asyncio.wait([task])
        may_end.set()

    monkeypatch.setattr(tables, "aligned", held_up)
    asyncio.run(give_up())  # It joins the loop's threads.
    assert len(additions) == 1
