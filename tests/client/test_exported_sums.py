"""The client's adding up of the nodes' sums."""

import asyncio
import threading
from types import SimpleNamespace

import numpy as np
import pytest

from elastic_cp.client.api import exported_sums
from elastic_cp.client.results.layout import OWN
from elastic_cp.protocol.core import stored_format
from elastic_cp.tensor.audit import checksums
from elastic_cp.tensor.audit.findings import FailedCheck
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.sums import tables

FILES = 6


@pytest.fixture
def layout():
    problem, schema = SimpleNamespace(totals=SimpleNamespace(absolute=0)), SimpleNamespace(value=None)
    grid = SimpleNamespace(counts=(FILES, 1))
    return SimpleNamespace(
        checksums={}, cancelled=0, dictionaries=None, grid=grid, problem=problem, schema=schema
    )


@pytest.fixture
def fetch_sums(monkeypatch, layout):
    """File `n` has a count of 1 at the labels `n` and `n + 1`."""

    async def fetch(control, job, folder, index, *_):
        table = tables.Table(("word",), np.ones(2, np.uint8))
        return stored_format.pack(tables.Sums({"word": Labels(np.arange(index, index + 2))}, (table,)))

    monkeypatch.setattr(exported_sums, "fetch", fetch)
    monkeypatch.setattr(exported_sums, "files_of", lambda _: range(FILES))
    record = SimpleNamespace(id="job", spec=True, layout=layout, warm_start=None)
    summary, patience = (
        SimpleNamespace(warm_start=None, unknown_in=None, options={}, rider_modes=[]),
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


@pytest.mark.parametrize("name", ["%total", "word"])
def test_sums_that_lack_the_tensors_totals_are_not_exported(fetch_sums, layout, name):
    totals = np.array([1, *[2] * (FILES - 1), 1])
    layout.checksums = {
        "%total": 2 * FILES,
        "word": checksums.of_totals(Labels(np.arange(FILES + 1)), totals),
    }
    asyncio.run(fetch_sums())
    layout.checksums[name] += 2**-16
    with pytest.raises(FailedCheck, match="the result's sums"):
        asyncio.run(fetch_sums())
