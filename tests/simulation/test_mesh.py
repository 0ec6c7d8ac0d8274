"""Rows, columns and routes, on seeded random clusters with gaps."""

import asyncio
import itertools
import random
from unittest import mock

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.core.mesh import arrange, for_shuffles
from elastic_cp.protocol.core.placement import replica_holders
from elastic_cp.protocol.load import load_steps
from elastic_cp.protocol.search import generation_steps
from elastic_cp.protocol.train import routes
from tests.simulation import users
from tests.simulation.scenarios import finished, followers, request, scenario, training
from tests.simulation.test_placement import cluster
from tests.simulation.test_tree import A_ROUND_OF_GREETINGS_S, watch_connections


def addressed(machines):
    return [replace(node, address=node.id) for node in cluster(machines, 1)]


@pytest.mark.parametrize("seed", range(10))
def test_survivors_keep_their_places_and_reach_each_other_in_two_hops(seed):
    draw = random.Random(seed)
    known = addressed(draw.randint(1, 130))
    left = draw.sample(known, len(known) - draw.randint(0, len(known) // 10))
    whole, mesh = arrange(known, known), arrange(draw.sample(known, len(known)), left)
    nodes = [node.address for node in left]
    assert sorted(itertools.chain(*map(mesh.row, range(mesh.height)))) == sorted(nodes)
    assert [mesh.place(node) for node in nodes] == [whole.place(node) for node in nodes]
    peers = {node: {node, *mesh.peers(node)} for node in nodes}
    for source, destination in itertools.product(nodes, nodes):
        hop = mesh.next_hop(source, destination)
        assert destination in peers[hop]
        assert hop in peers[source] or len(peers[source] & peers[destination]) == 0


@pytest.mark.parametrize("seed", range(3))
def test_a_shuffled_row_crosses_the_network_once_and_on_an_open_connection(seed):
    known = [replace(node, address=node.id) for node in cluster(16, 8)]
    left = random.Random(seed).sample(known, len(known) - 4)
    mesh, machines = for_shuffles(known, arrange(known, left)), {node.address: node.machine for node in known}
    assert for_shuffles(known, arrange(known, known)).width == mesh.width == 16
    for source, destination in itertools.product((node.address for node in left), repeat=2):
        hop = mesh.next_hop(source, destination)
        assert machines[hop] in (machines[source], machines[destination])
        assert hop == destination or {source, destination} <= {*mesh.peers(hop)}
    assert for_shuffles(single := addressed(128), square := arrange(single, single)) is square


@pytest.mark.parametrize("count", [36, 37, 64])
def test_a_spare_that_has_a_block_finds_a_relay_whichever_row_is_lost(count):
    known = addressed(count)
    whole = arrange(known, known)
    for row, spare in itertools.product(range(whole.height), known):
        left = [node for node in known if node.address not in whole.row(row) and node != spare]
        mesh = arrange(known, left)
        assert mesh.row(mesh.place(spare.address).row)
        assert all(relay in mesh for relay in routes._by_row([*left, spare], left[0], mesh).values())


def test_among_512_a_node_has_44_peers_and_its_copies_add_at_most_three():
    nodes = addressed(512)
    mesh = arrange(nodes, nodes)
    assert max(len(mesh.peers(node.address)) for node in nodes) == 44
    kept_by, linked = replica_holders(nodes), {node.address: set(mesh.peers(node.address)) for node in nodes}
    for node in nodes:
        for replica_holder in kept_by[node.id][:2]:
            linked[node.address].add(replica_holder.address)
            linked[replica_holder.address].add(node.address)
    assert max(map(len, linked.values())) <= 44 + 3


@scenario(machines=9, width=3)
async def test_a_job_gets_round_a_cut_between_a_node_and_a_keeper_that_is_no_peer(world):
    members = [place.member for place in world.places]
    mesh, kept_by = arrange(members, members), replica_holders(members)
    node, replica_holder = next(
        (place, world.place(replica_holder.id))
        for place in followers(world)
        for replica_holder in kept_by[place.id][:2]
        if replica_holder.address not in (world.leader.member.address, *mesh.peers(place.member.address))
    )
    job = await training(world, grid=(3, 2, 1), owners=9)
    mends = [world.wires.cut([node], [replica_holder]), world.wires.cut([replica_holder], [node])]
    await finished(world, job)
    for mend in mends:
        mend()


def test_gaps_are_closed_when_they_are_many():
    nodes = addressed(100)
    assert arrange(nodes, nodes[:60]) == arrange(nodes[:60], nodes[:60])


@scenario(machines=50)
async def test_an_idle_cluster_keeps_using_the_connections_of_its_mesh(world):
    await asyncio.sleep(A_ROUND_OF_GREETINGS_S)
    seen = watch_connections(world)
    await asyncio.sleep(A_ROUND_OF_GREETINGS_S)
    members = [place.member for place in world.places]
    mesh = arrange(members, members)
    used = {(caller.member.address, callee.member.address) for caller, callee, urgent in seen if not urgent}
    assert {(node, peer) for node in mesh.places for peer in mesh.peers(node)} <= used


@scenario(machines=9, width=3)
async def test_searchers_gather_from_many_unlike_blocks_by_way_of_the_mesh(world):
    members, pairs = [place.member for place in world.places], set()
    mesh = arrange(members, members)

    def note(seen):
        if request("GetPackedExcerpt")(seen):
            pairs.add((seen.detail.caller.place.member.address, seen.place.member.address))

    world.watchers.append(note)
    with (
        mock.patch.object(generation_steps, "MOST_DIRECT_NODES", 4),
        mock.patch.object(load_steps, "are_alike", return_value=False),
    ):
        await finished(world, await users.submit(world, grid=(8, 1, 1), exchanges=2))
    assert pairs and all(callee in mesh.peers(caller) for caller, callee in pairs)
