"""A reader keeps to its room for chunks, however wide the rows turn out."""

from elastic_cp.protocol.load import shuffler
from tests.simulation import users
from tests.simulation.scenarios import finished, play
from tests.simulation.world import World


def test_a_split_ends_once_its_chunks_fill_the_room(monkeypatch):
    async def story(world):
        await finished(world, await users.submit(world, exchanges=2))

    def counted(batches):
        counts.append(0)
        for batch in batches:
            counts[-1] += 1
            yield batch

    counts, split = [], shuffler.split
    monkeypatch.setattr(
        shuffler, "split", lambda batches, *rest, **how: split(counted(batches), *rest, **how)
    )
    monkeypatch.setattr(shuffler, "split_rows", lambda _: 1)
    monkeypatch.setattr(shuffler, "USUAL_ROW_BYTES", 0.01)
    play(story, World(0))
    assert max(counts) == 1
