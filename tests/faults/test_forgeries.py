"""Every rule of the checker can fail: a sound record is changed, and the rule must then be broken."""

import pytest

from tests.faults.checker import check, coverage
from tests.faults.forgeries import FORGERIES, Story, a_search_that_begins_again_although_a_node_has_its_model
from tests.faults.record import Record
from tests.faults.scenario import audit, scenario
from tests.faults.testbed import SCRUBBING


@pytest.fixture
def record(tmp_path):
    with scenario(tmp_path, 3, environment=SCRUBBING) as s:
        job = s.held_job(method="average")
        epoch = s.running(job)["epoch"]
        assert s.clients.versions(job)
        s.bed.kill_nodes([s.node("owner")["id"]])
        s.running(job, epoch)
        s.finish(s.submit(week=1, warm_start=s.finish(job)))
        deleted = s.held_job(loss="huber")
        assert s.clients.export(deleted, patience_s=120) and s.clients.delete(deleted)
        audit(s.bed, thorough=True)
    return Record(s.bed.record)


def test_each_forgery_breaks_its_rule_and_each_rule_has_one(record):
    """One test, since parallel workers would each make a record of their own."""
    sound = check(Story(record), stall_limit_s=5)
    assert not sound.broken
    assert sound.checked.keys() <= {rule for rule, _ in FORGERIES}

    def is_caught(rule, forge):
        forge(story := Story(record))
        return rule in check(story, stall_limit_s=5).broken

    assert not [(rule, forge.__name__) for rule, forge in FORGERIES if not is_caught(rule, forge)]
    a_search_that_begins_again_although_a_node_has_its_model(repaired := Story(record), stored_after_s=0.07)
    assert "a failure in the search costs one generation at most" not in check(repaired).broken
    assert "no huber job was exported after a recovery" in check(record, is_long=True).broken[coverage.RULE]
