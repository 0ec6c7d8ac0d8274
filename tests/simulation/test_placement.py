"""Where blocks go, on seeded random clusters."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from elastic_cp.protocol.core.mesh import arrange
from elastic_cp.protocol.core.placement import owner_count, owner_rota, place_blocks, replica_holders
from elastic_cp.protocol.core.ports import Member


def cluster(machines, nodes_a_machine):
    rest = {"incarnation": "", "address": "", "pid": 0, "data_dir": "", "memory_bytes": 0}
    return [
        Member(id=f"{machine}.{node}", machine=str(machine), host=str(machine), **rest)
        for machine in range(machines)
        for node in range(nodes_a_machine)
    ]


def placed_at_random(seed):
    draw = random.Random(seed)
    nodes = cluster(draw.randint(3, 12), draw.randint(1, 3))
    blocks = place_blocks(draw.randint(1, 4 * len(nodes)), nodes, {}, {})
    lost = draw.choice(blocks).machine
    return nodes, blocks, [node for node in nodes if node.machine != lost]


def is_even(blocks, nodes):
    loads = [Counter(blocks)[node] for node in nodes]
    return sum(loads) == len(blocks) and max(loads) - min(loads) <= 1


@pytest.mark.parametrize("seed", range(50))
def test_the_load_stays_even_and_only_a_loss_moves_blocks(seed):
    nodes, blocks, left = placed_at_random(seed)
    in_memory = {block: [node] for block, node in enumerate(blocks)}
    on_disk = {block: [node, *replica_holders(nodes)[node.id][:2]] for block, node in enumerate(blocks)}
    assert is_even(blocks, nodes)
    assert place_blocks(len(blocks), nodes, in_memory, on_disk) == blocks
    assert is_even(place_blocks(len(blocks), left, in_memory, on_disk), left)


@pytest.mark.parametrize("seed", range(50))
def test_a_block_with_no_stored_copy_stays_with_its_node(seed):
    _, blocks, left = placed_at_random(seed)
    after = place_blocks(len(blocks), left, {block: [node] for block, node in enumerate(blocks)}, {})
    assert all(new == old if old in left else new in left for old, new in zip(blocks, after, strict=True))


def test_a_lost_nodes_block_goes_to_a_holder_of_its_copy():
    nodes = cluster(9, 1)
    in_memory = {block: [node] for block, node in enumerate(nodes)}
    on_disk = {block: [node, *replica_holders(nodes)[node.id][:2]] for block, node in enumerate(nodes)}
    after = place_blocks(9, nodes[:-1], in_memory, on_disk)
    assert after[:-1] == nodes[:-1]
    assert after[-1] in on_disk[8]


def test_a_lost_machine_changes_only_its_own_triple_and_its_own_shards():
    nodes = [replace(node, address=node.id) for node in cluster(120, 1)]
    whole = arrange(nodes, nodes)
    owners, kept_by = owner_rota(nodes, nodes, whole)[: whole.width], replica_holders(nodes)
    for lost in (nodes[7], owners[3]):
        left = [node for node in nodes if node != lost]
        after = owner_rota(left, left, arrange(nodes, left))[: whole.width]
        assert [old for old, new in zip(owners, after, strict=True) if old != new] == [lost] * (
            lost in owners
        )
        moved = [node for node, own in replica_holders(left, nodes).items() if own[:2] != kept_by[node][:2]]
        assert len(moved) == 2


@pytest.mark.parametrize(("shared_rows", "rank", "owners"), [(168 + 9, 8, 2), (12_000 + 168 + 9, 32, 20)])
def test_few_shared_rows_have_few_owners(shared_rows, rank, owners):
    nodes = cluster(20, 1)
    assert owner_count(nodes, 20, 4 * rank * shared_rows, arrange(nodes, nodes)) == owners
