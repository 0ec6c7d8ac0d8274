"""What happens at the bounds of docs/limits.md that no other test reaches."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol import node
from elastic_cp.protocol.access import tokens
from elastic_cp.protocol.core import mirror, records, registry, rollback, stored_format
from elastic_cp.protocol.core import tokens as token_records
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.jobs import catalog
from elastic_cp.protocol.storage import store
from elastic_cp.protocol.storage.messages import Put
from tests.simulation import users
from tests.simulation.scenarios import finished, followers, play
from tests.simulation.world import World


def within(*limits):
    def make_test(story):
        def test():
            world = World(0)
            world.limits += limits
            play(story, world)

        return test

    return make_test


async def short_fit(world):
    return (await finished(world, await users.submit(world, exchanges=2))).id


@within((records, "MOST_EVENTS", 3))
async def test_a_long_job_keeps_its_latest_events_and_figures(world):
    record = await finished(world, await users.submit(world))
    assert len(record.events) == len(record.phases) == 3
    last = record.latest
    for version in range(100, 101 + records.LONGEST_HISTORY):
        record = replace(record, manifests=()).with_version(replace(last, version=version))
    assert [each.version for each in record.history] == [*range(101, 101 + records.LONGEST_HISTORY)]


@within((registry, "REMEMBERED_TIMINGS", 2), (node, "REMEMBERED_JOBS", 1), (mirror, "MOST_OTHER_KEYS", 6))
async def test_deleted_jobs_leave_nothing_that_grows_but_their_ids(world):
    for _ in range(4):
        await world.control.delete(await short_fit(world))
    await world.control.registry.deleted_among(f"20200101-{hour:02}0000-abcdef" for hour in range(24))
    await asyncio.sleep(5)
    assert len(await world.control.registry.timings()) == 2
    assert all(len(place.node._open_from) <= 2 for place in world.places)
    assert len(world.leader.node._election._registry.mirror._others) == 6


@within((catalog, "REMEMBERED_CHANGES", 2))
async def test_a_node_that_has_missed_more_changes_than_are_kept_still_removes_its_files(world):
    jobs = [await short_fit(world) for _ in range(4)]
    away = max(followers(world), key=lambda place: len(place.platter.names_in("")))
    assert len(away.platter.names_in("")) > 2
    resume = away.pause()
    await world.control.delete(*jobs)
    await asyncio.sleep(1)
    resume()
    await users.until(world, lambda: not away.platter.files, 5)


@within((store, "MOST_WAITING_BYTES", 1000))
async def test_a_disk_that_is_far_behind_refuses_at_once_and_then_takes_files_again(world):
    place, data = followers(world)[0], np.zeros(2000, np.uint8)
    put = Put(place.member.incarnation, "other/first", stored_format.checksum(data), data)
    resume = place.platter.hang()
    waiting = asyncio.ensure_future(world.control.network.call(place.member.address, put))
    await asyncio.sleep(0.5)
    with pytest.raises(Refused, match="too far behind"):
        await world.control.network.call(place.member.address, put := replace(put, name="other/second"))
    resume()
    await waiting
    await world.control.network.call(place.member.address, put)
    place.platter.files.clear()


@within((token_records, "MOST_TOKENS", 2))
async def test_one_token_too_many_is_refused_until_another_is_revoked(world):
    for name in "ab":
        await tokens.add(world.control, name, "analyst", False, ())
    with pytest.raises(InputError, match="revoke some first"):
        await tokens.add(world.control, "c", "analyst", False, ())
    await tokens.revoke(world.control, "a")
    await tokens.add(world.control, "c", "analyst", False, ())


def test_the_ledger_keeps_the_latest_terms_and_consents():
    kept = rollback.Rollback()
    for term in range(100):
        kept = kept.with_term(term, rollback.Sight()).accepted(str(term))
    assert [*kept.replaced] == [*range(100 - rollback.REMEMBERED_TERMS, 100)]
    assert kept.consents == tuple(map(str, range(100 - rollback.REMEMBERED_CONSENTS, 100)))
