"""Test clusters never share addresses, whatever they draw."""

import random
import socket

from tests.cluster import subnets


def draw_first(monkeypatch, numbers):
    draw = random.Random.randint
    monkeypatch.setattr(
        random.SystemRandom, "randint", lambda self, *ends: numbers.pop(0) if numbers else draw(self, *ends)
    )


def test_a_subnet_that_was_given_out_is_not_given_again_though_nothing_runs_there(monkeypatch):
    taken = subnets.loopback_subnet()
    draw_first(monkeypatch, [int(each) for each in taken.split(".")[1:]])
    assert subnets.loopback_subnet() != taken


def test_a_subnet_with_a_machine_that_outlived_its_test_is_passed_over(monkeypatch):
    taken, create = subnets.loopback_subnet(), socket.create_server
    with create((f"{taken}.3", subnets.GATE_PORT)):
        draw_first(monkeypatch, [int(each) for each in taken.split(".")[1:]])
        # As if its reservation had ended.
        monkeypatch.setattr(
            socket, "create_server", lambda at: create((at[0], 0) if ".254" in at[0][-4:] else at)
        )
        assert subnets.loopback_subnet() != taken
