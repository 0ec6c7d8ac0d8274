"""Each of a snapshot's questions may wait seconds for vanished nodes, and a scrape has only ten."""

import contextlib
import threading

import pytest

from elastic_cp.client.monitor.dashboard import take_snapshot
from elastic_cp.errors import ElasticError

QUESTIONS = ("jobs", "overview", "nodes", "machines", "datasets")


def test_no_question_waits_for_anothers_answer(cluster, monkeypatch):
    all_asked = threading.Barrier(len(QUESTIONS))

    def held(question):
        def ask():
            with contextlib.suppress(threading.BrokenBarrierError):
                all_asked.wait(20)
            return question()

        return ask

    for name in QUESTIONS:
        monkeypatch.setattr(cluster, name, held(getattr(cluster, name)))
    now = take_snapshot(cluster)
    assert not all_asked.broken and now.trouble is None and len(now.nodes) == 3


@pytest.mark.parametrize("name", QUESTIONS)
def test_any_question_that_fails_is_a_trouble(cluster, monkeypatch, name):
    def fail():
        raise ElasticError("the ledger is away")

    monkeypatch.setattr(cluster, name, fail)
    assert take_snapshot(cluster).trouble == "the ledger is away"
