"""Threads that stand still for a job with priority keep nothing from it."""

import threading

from elastic_cp.cluster.processes.giving_way import GivingWay
from elastic_cp.model.training import turns


def test_threads_that_give_way_lend_their_turns_and_take_them_back(monkeypatch):
    giving_way, have_turns, has_ended = GivingWay(), threading.Barrier(3), threading.Event()
    monkeypatch.setattr(giving_way, "goes_first", lambda _: None if has_ended.is_set() else False)

    def give_way():
        with turns.taken():
            have_turns.wait()
            giving_way.wait(None)

    def go_first():
        have_turns.wait()
        with turns.taken():
            has_ended.set()

    threads = [threading.Thread(target=each) for each in (give_way, give_way, go_first)]
    for thread in threads:
        thread.start()
    went_first = has_ended.wait(30)
    has_ended.set()
    for thread in threads:
        thread.join()
    assert went_first and turns._TURNS._value == 2
