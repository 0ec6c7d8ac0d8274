"""The budget by itself, on links that drain at a known rate."""

import asyncio
import random
from collections import deque

import pytest

from elastic_cp.protocol.core import budget
from elastic_cp.protocol.core.budget import Backlog, Budget
from elastic_cp.protocol.core.tasks import every, now
from tests.simulation.loop import Process, Scheduler


class Link:
    def __init__(self, bytes_per_s, round_trip_s=0.0):
        self.bytes_per_s, self.round_trip_s = bytes_per_s, round_trip_s
        self.free_at = self.longest_wait_s = 0.0


class Flow:
    machine = "other"

    def __init__(self, link, *, is_unread=False):
        self._link, self._is_unread, self._sent = link, is_unread, deque()

    def backlog(self):
        while self._sent and self._sent[0][0] <= now():
            self._sent.popleft()
        return Backlog(sum(size for _, size in self._sent), self._link.round_trip_s, self._is_unread)

    async def send(self, its_budget, size, *, prompt=False):
        """Returns the seconds until all has left the link."""
        link, began = self._link, now()
        while size:
            size -= (frame_bytes := min(size, its_budget.frame_bytes(self), 256 << 10))
            await its_budget.spend(self, frame_bytes, prompt=prompt)
            link.longest_wait_s = max(link.longest_wait_s, link.free_at - now())
            link.free_at = max(link.free_at, now()) + frame_bytes / link.bytes_per_s
            self._sent.append((link.free_at + link.round_trip_s, frame_bytes))
            await asyncio.sleep(0)
        return link.free_at - began


class Queued(Flow):
    """Its link's round trip is a queue, which the kernel's least round trip leaves out."""

    def backlog(self):
        return super().backlog()._replace(round_trip_s=0.0)


def run(story):
    process = Process(scheduler := Scheduler(), "sender", pytest.fail)
    task = process.create_task(story())
    scheduler.run(lambda: task.done() or scheduler.now > 60)
    process.kill()
    scheduler.run(lambda: True)
    task.result()


@pytest.mark.parametrize(
    ("processes", "bytes_per_s", "round_trip_s"),
    [(8, 3e6, 0), (1, 125e6, 0), (32, 125e6, 0), (2, 50e6, 0.05)],
)
def test_a_machines_processes_fill_its_link_and_keep_its_queue_short(processes, bytes_per_s, round_trip_s):
    async def story():
        link, budgets = Link(bytes_per_s, round_trip_s), [Budget() for _ in range(processes)]
        size = int(bytes_per_s / processes)
        assert max(await every(Flow(link).send(each, size) for each in budgets for _ in range(5))) < 5.5
        assert link.longest_wait_s < 0.2

    run(story)


def test_what_was_earned_on_a_free_link_is_not_spent_on_a_full_one_later():
    async def story():
        shared, full = Budget(), Link(1e6)
        await Flow(Link(1e9)).send(shared, 10**8)
        await asyncio.sleep(10)
        await Flow(full).send(shared, 2 * 10**6)
        assert full.longest_wait_s < 0.2

    run(story)


def test_a_queue_that_another_program_keeps_does_not_starve_a_process():
    async def story():
        assert await Queued(Link(125e6, round_trip_s=0.2)).send(Budget(), 4 * 10**6) < 8

    run(story)


@pytest.mark.xfail(strict=True, reason="only 250 ms of it count as the path's")
@pytest.mark.parametrize("queue_s", [0.5, 0.8, 1.2])
def test_nor_does_a_long_one(queue_s):
    async def story():
        assert await Queued(Link(125e6, round_trip_s=queue_s)).send(Budget(), 4 * 10**6) < 25 * queue_s

    run(story)


@pytest.mark.parametrize("clock_rate", [1 - 1e-4, 1 + 1e-4])
@pytest.mark.parametrize("inbound_s", [0.0, 0.05, 0.15])
def test_a_queue_into_its_machine_neither_starves_a_process_nor_lengthens_its_own(inbound_s, clock_rate):
    async def story():
        link, shared = Link(125e6), Budget()
        sending = asyncio.create_task(Queued(link).send(shared, 5 * 10**9))
        while not sending.done():
            link.round_trip_s = min(inbound_s, max(0.0, now() - 1) / 20)
            shared.inbound.hear("other", 1234.5 + clock_rate * (now() - link.round_trip_s))
            link.longest_wait_s *= now() > 2
            await asyncio.sleep(0.05)
        assert sending.result() < 42 and link.longest_wait_s < 0.06

    run(story)


def test_a_pause_costs_a_long_free_link_no_round_trips():
    async def story():
        shared, flow = Budget(), Flow(Link(1e9, round_trip_s=0.08))
        await flow.send(shared, 10**6)
        for _ in range(3):
            await asyncio.sleep(10)
            assert await flow.send(shared, 10**6) < 0.08

    run(story)


def test_a_prompt_message_goes_first_but_starves_no_other():
    async def story():
        link, shared = Link(1e6), Budget()
        bulk = [asyncio.create_task(Flow(link).send(shared, 50_000)) for _ in range(100)]
        await asyncio.sleep(2)
        assert await Flow(link).send(shared, 200_000, prompt=True) < 0.35
        endless = [asyncio.create_task(Flow(link).send(shared, 10**9, prompt=True)) for _ in range(10)]
        await every(bulk)
        assert not any(task.done() for task in endless)

    run(story)


@pytest.mark.parametrize(("is_unread", "lost_s"), [(True, 0.0), (False, budget.LATE_S)])
def test_a_peer_that_is_paused_or_cut_off_holds_up_the_others_only_briefly(is_unread, lost_s):
    async def story():
        shared, dead = Budget(), Flow(Link(1.0), is_unread=is_unread)
        stuck = asyncio.create_task(dead.send(shared, 10**9))
        await asyncio.sleep(0.01)
        assert await Flow(Link(10e6)).send(shared, 10**7) < 1.1 + lost_s
        assert not stuck.done() and dead.backlog().unacknowledged_bytes < 100_000

    run(story)


@pytest.mark.parametrize("seed", range(5))
def test_senders_that_are_cancelled_take_none_of_the_budget_with_them(seed):
    async def story():
        link, shared, draw = Link(10e6), Budget(), random.Random(seed)
        for task in [asyncio.create_task(Flow(link).send(shared, 10**9)) for _ in range(100)]:
            await asyncio.sleep(draw.choice((0, 0.001, 0.01)))
            task.cancel()
        assert await Flow(link).send(shared, 10**7) < 1.1

    run(story)
