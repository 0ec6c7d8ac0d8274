"""Real fits whose blocks hold only the rows that they touch. The checker replays every row of the center."""

from tests.faults.checker import check
from tests.faults.record import Record
from tests.faults.scenario import scenario
from tests.faults.testbed import IN_ROWS, THINNED


def test_workers_and_owners_are_lost_behind_relays(tmp_path):
    with scenario(tmp_path, 6, environment=IN_ROWS | THINNED) as s:
        s.clients.wide = True
        job = s.held_job(grid=(6, 1, 1, 1), owners=3)
        for role, but in (("worker", ["owner", "coordinator"]), ("owner", ["coordinator"])):
            epoch = s.running(job)["epoch"]
            s.bed.kill_nodes([s.node(role, but)["id"]])
            s.running(job, epoch)
        s.finish(job)
    seen = s.findings.seen
    assert seen["parts with only some rows"] and seen["sums of several exchanges"]
    assert seen["blocks that joined late"]

    record = Record(s.bed.record)
    for event in (*record["staged"], *record["sent"]):  # Each part then goes to other rows.
        for subset in event.get("subsets", {}).values() or (
            own["subset"] for own in event.get("part", {}).values()
        ):
            if subset:
                subset[1] = subset[1][1::-1] + subset[1][2:]
    assert "P2 rows that are read hold each exchange once" in check(record).broken
