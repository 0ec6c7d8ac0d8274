"""Writing and opening a dataset tell how far they are."""

import pytest

from elastic_cp.protocol.changes import rewriter
from elastic_cp.protocol.epochs.view import JobWriter
from elastic_cp.protocol.load import opener
from elastic_cp.protocol.windows import progress
from tests.simulation.scenarios import finished
from tests.simulation.test_dataset_sums import with_a_dataset


@pytest.mark.parametrize(("is_change", "phase"), [(True, "build"), (False, "shuffle")])
def test_the_share_that_is_done_rises(monkeypatch, is_change, phase):
    monkeypatch.setattr(progress, "ASK_EVERY_S", 0.001)
    monkeypatch.setattr(rewriter, "PORTION_ROWS", 20)
    monkeypatch.setattr(opener, "PORTION_ROWS", 2)
    shown = {}

    def note(writer, name, value):
        if name == "done" and value and (bool(writer.record.spec.change), writer.phase) == (is_change, phase):
            shown.setdefault(writer.record.id, []).append(value)
        object.__setattr__(writer, name, value)

    async def story(world, taps):
        await finished(world, await taps.fit())

    monkeypatch.setattr(JobWriter, "__setattr__", note)
    with_a_dataset(story, 0)
    assert shown
    for shares in shown.values():
        assert shares == sorted(shares)
        assert shares[0] < 0.5 < shares[-1] < 1
