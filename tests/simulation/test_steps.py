"""How a step reaches the nodes: as a call, or with the answer to a node's own worker."""

from tests.simulation.scenarios import finished, role, scenario, training


@scenario()
async def test_a_step_that_a_worker_carries_waits_for_the_calls_before_it(world):
    job, owner = await training(world, exchanges=40, grid=(4, 1, 1)), await role(world, "owner")
    epoch = world.records[job].epoch

    def delay_s(flight):
        if flight.kind == "Ready" and flight.caller.place is owner:
            return 0.05  # Too late for the others' step, so this block gets one of its own.
        return flight.kind == "Apply" and flight.callee is owner and 0.1

    world.wires.delays.append(delay_s)
    assert (await finished(world, job)).epoch == epoch


@scenario(machines=6)
async def test_behind_a_barrier_only_the_owners_of_shared_rows_are_called(world):
    job, called = await training(world, method="sync", grid=(6, 1, 1), owners=2), set()
    owners = {node.member.id for node in await world.control.nodes() if "owner" in node.roles}
    world.wires.delays.append(lambda flight: flight.kind == "Apply" and called.add(flight.callee.id))
    await finished(world, job)
    assert called == owners
