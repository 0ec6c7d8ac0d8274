"""Real fits whose ranges move twice, the second time since a node is lost, are as good as any others."""

import os
import signal
from pathlib import Path

import pytest

from elastic_cp import Cluster, generate, verify
from elastic_cp.cluster import local
from elastic_cp.cluster.processes import parent
from elastic_cp.protocol.assignment import range_assignment, reassignment
from elastic_cp.protocol.epochs import allocation
from elastic_cp.protocol.node import Node
from elastic_cp.protocol.train.link import Link

MOVED = "moved"


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    folder = tmp_path_factory.mktemp("assigned")
    generate(folder / "week", 1500, 40, kind="neighbourhoods")
    with local.temporary(3, folder, entry=(__file__,)) as path, Cluster(path) as cluster:
        yield cluster, folder / "week"


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"unknown": [{"rider": rider, "station": rider % 40, "weight": 0.5} for rider in range(0, 1500, 3)]},
        {"loss": "gaussian"},
        {"loss": "negative-binomial:2"},
    ],
    ids=lambda options: options.get("loss", "masked" if options else "poisson"),
)
def test_the_result_verifies_and_fits_as_well(site, tmp_path, options):
    (cluster, week), rank = site, 4 if options else 16  # Most of so many are zero, and are saved as such.
    plain = cluster.submit(week, rank, **options).wait()
    job = cluster.submit(week, rank, name=MOVED, **options)
    moved = job.wait()
    said = [event.text for event in job.logs()]
    assert "moving work to other nodes" in said and any("lost" in text for text in said), "\n".join(said)
    assert moved.state == "converged" and moved.fit == pytest.approx(plain.fit, rel=0.03)
    job.export(tmp_path / "result")
    assert verify(tmp_path / "result", week).agrees


def _moving_node(host):
    """Jobs of that name pause after their first step, for an uneven assignment. One of its nodes then ends.

    A node that is late, as on a busy host, must not keep the blocks whole, or use up the only pause.
    """
    allocation.TINY_ROWS = 0
    can_reassign, exchange = range_assignment.can_reassign, Link.exchange

    def mark(what, epoch):
        return Path(host.me.data_dir).with_name(f"{what}-in-{epoch.job}")

    def is_assignment_due(self, controller, tally):
        self._members.speeds.paces = {node: 1 + at for at, node in enumerate(self._view.blocks)}
        return self._can_reassign and not mark("assigned", self._view.epoch).exists()

    async def exchange_or_end(self, *arguments, **options):
        if self._ranges:
            mark("assigned", self.work.epoch).touch()
            ended = mark("ended", self.work.epoch)
            if self.work.block == 1 and self.sequence > self.work.sequence and not ended.exists():
                ended.touch()
                os.kill(os.getpid(), signal.SIGKILL)
        return await exchange(self, *arguments, **options)

    range_assignment.LEAST_ENTRIES, range_assignment.can_reassign = (
        1000,
        lambda view: view.spec.name == MOVED and can_reassign(view),
    )
    range_assignment.stays_whole = range_assignment.is_put_off
    reassignment.Pacing.is_assignment_due, Link.exchange = is_assignment_due, exchange_or_end
    return Node(host)


if __name__ == "__main__":
    parent.main(_moving_node)
