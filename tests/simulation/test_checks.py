"""Each check of rows and totals is broken on purpose. The job fails, or repeats the work and is right."""

import itertools
from datetime import date
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp.protocol.changes import write_steps
from elastic_cp.protocol.load import open_steps
from elastic_cp.protocol.windows import versions
from elastic_cp.protocol.windows.parts import Cancelled
from elastic_cp.tensor.audit.findings import FailedCheck
from elastic_cp.tensor.blocks import builder
from elastic_cp.tensor.source import InputOptions
from elastic_cp.tensor.stored.batches import Coded
from elastic_cp.tensor.stored.range_rewrite import Rewriter
from elastic_cp.tensor.stored.window import Window
from elastic_cp.tensor.sums.cells import CellCounts
from tests.simulation import inputs, users
from tests.simulation.dataset_users import Taps
from tests.simulation.scenarios import finished
from tests.simulation.stored_datasets import NAME
from tests.simulation.test_counted_cells import events
from tests.simulation.world import World

BY_DATE = {"modes": (*inputs.MODES[:2], "time:date")}


def played(story, feed=1):
    """With a dataset of the feed's first files. Returns the messages of the checks that failed."""

    async def whole(world):
        await users.assembled(world)
        await finished(world, await taps.add(list(taps.feed.files)[:2]))
        await finished(world, await taps.add(list(taps.feed.files)[:4]))
        await story(world, taps)

    def note(text):
        _, found, message = text.rpartition("a check has failed: ")
        failures.append(message) if found else complain(text)

    taps, failures = Taps(world := World(0, 4, 1), feed), []
    complain, world.complain = world.complain, note
    world.run(whole)
    return failures


async def ended(world, job):
    await users.until(world, lambda: world.records[job].ended, 60)
    return world.records[job]


@pytest.fixture
def plant(monkeypatch):
    def planter(owner, name, bug):
        original = getattr(owner, name)
        monkeypatch.setattr(owner, name, lambda *arguments, **named: bug(original, *arguments, **named))

    return planter


def changing(change):
    """A planted bug that alters what the function returns."""
    return lambda function, *arguments, **named: change(function(*arguments, **named))


def changing_once_done(change):
    async def planted(function, *arguments, **named):
        return change(await function(*arguments, **named))

    return planted


def with_counts(change):
    return changing(lambda counts: replace(counts, **change(counts)))


def lose_rows(function, rewriter, rows):
    function(rewriter, rows.only(np.arange(rows.size) > 0))


def rolled(labels):
    return labels.take(np.roll(np.arange(len(labels)), 1))


def rolled_indices(block):
    indices = np.array(block.indices)
    indices[:, 0] = (indices[:, 0] + 1) % block.sizes[block.slice_mode == 0]
    return replace(block, indices=indices)


def without_a_week(found):
    inputs, options = found
    last = max(own.tiles.last_day for own in inputs.sources)
    return replace(inputs, sources=tuple(own for own in inputs.sources if own.tiles.last_day < last)), options


def without_a_weekday(function, window, name, labels):
    is_kept = function(window, name, labels)
    return is_kept & (labels.values // 96 % 7 != 0) if name == "time" else is_kept


def with_other_stations(function, cells, schema):
    labels = cells.labels | {"station": rolled(cells.labels["station"])}
    return function(replace(cells, labels=labels), schema)


BUGS_OF_AN_ADD = {
    "a file is left out of the record": (
        (write_steps, "write", changing_once_done(lambda own: (own[0][:-1], *own[1:]))),
        "the recorded rows of the week",
    ),
    "a row is not written": ((Rewriter, "_write", lose_rows), "the recorded rows of the week"),
    "rows vanish": (
        (Rewriter, "counts", with_counts(lambda own: {"superseded": own.superseded - 1})),
        "the rows of the next version",
    ),
    "a day loses more than it had": (
        (Rewriter, "counts", with_counts(lambda own: {"rows_by_day": own.rows_by_day | {9: -1}})),
        "days that lacked them",
    ),
}


@pytest.mark.parametrize(("bug", "message"), BUGS_OF_AN_ADD.values(), ids=BUGS_OF_AN_ADD)
def test_an_add_that_loses_rows_is_not_committed(plant, bug, message):
    async def story(world, taps):
        version = taps.record.version
        plant(*bug)
        record = await ended(world, await taps.add(list(taps.feed.files)))
        assert (record.state, taps.record.version) == ("failed", version)

    assert message in played(story)[-1]


BUGS_OF_A_FIT = {
    "a block skips its files": (
        (open_steps, "tile_files", changing(lambda files: files[1:])),
        {},
        "the rows that were read",
    ),
    "the window lacks a week": ((versions, "window_of", changing(without_a_week)), {}, "the period's rows"),
    "the period lacks a day": (
        (Window, "_wanted", without_a_weekday),
        BY_DATE | {"since": date(2025, 3, 3)},
        "by the dataset's record",
    ),
    "superseded rows count": ((Cancelled, "rows", changing(lambda rows: rows[:0])), {}, "read and count"),
    "a range has other labels": ((Window, "kept_labels", changing(rolled)), {}, "of a block"),
    "a shuffle has other labels": (
        (Coded, "labels", changing(rolled)),
        {"grid": (1, 2, 1)},
        "of the tensor",
    ),
    "entries move": ((builder, "renumbered", changing(rolled_indices)), {}, "of a block's entries"),
}


@pytest.mark.parametrize(("bug", "asked", "message"), BUGS_OF_A_FIT.values(), ids=BUGS_OF_A_FIT)
def test_a_wrong_tensor_is_not_fitted(plant, bug, asked, message):
    async def story(world, taps):
        plant(*bug)
        record = await ended(world, await taps.fit(**asked))
        assert (record.state, record.layout) == ("failed", None)

    assert message in played(story)[-1]


def test_counted_cells_at_other_labels_are_neither_fitted_nor_answered(plant):
    async def story(world, taps):
        plant(CellCounts, "batches", with_other_stations)
        assert (await ended(world, await taps.fit())).state == "failed"
        options = InputOptions.for_new_job({"modes": inputs.MODES})
        with pytest.raises(FailedCheck, match="the checksum by station of the sums"):
            await users.margin_of(world, f"dataset:{NAME}", options, ["station"])

    assert "the checksum by station of the tensor" in played(story, events())[-1]


def test_a_load_that_goes_wrong_once_is_read_again(plant):
    def once(calls, function, *arguments):
        return function(*arguments) if next(calls) else with_other_stations(function, *arguments)

    async def story(world, taps):
        plant(CellCounts, "batches", partial(once, itertools.count()))
        assert (await finished(world, await taps.fit())).state == "converged"

    assert len(played(story, events())) == 1
