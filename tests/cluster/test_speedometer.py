"""A node's speed counts only the time in which it has work."""

import pytest

from elastic_cp.cluster.processes import speedometer


def test_speed_is_the_share_of_a_core_while_there_is_work(monkeypatch):
    clocks = [0.0, 0.0]
    monkeypatch.setattr(speedometer, "_clocks", lambda: tuple(clocks))
    monkeypatch.setattr(speedometer.timeit, "repeat", lambda *_, **__: [9.0, 0.5])
    meter = speedometer.Speedometer()

    def pass_time(wall_s, processor_s):
        clocks[:] = clocks[0] + wall_s, clocks[1] + processor_s

    pass_time(100, 1)
    assert meter.read(0) is None
    with meter.at_work():
        with meter.at_work():
            pass_time(1, 0.1)
        pass_time(1, 0.3)
        assert meter.read(0) == pytest.approx(0.2 / 0.5)
        pass_time(1, 4)  # More cores than one make no node quick.
    pass_time(100, 0)
    assert meter.read(0) == pytest.approx(1 / 0.5)
