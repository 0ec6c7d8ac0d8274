"""An entry script like `planted_node.py`, for bugs in the terms that stand while a block is late."""

import os

from elastic_cp.cluster.processes import parent
from elastic_cp.protocol.train.terms import Terms
from tests.faults.recorded_node import RecordedNode

ENTRY = (__file__,)
OF_STEP = Terms.of_step


async def miscounted(terms, step, staged):
    """In one mode, block 0's standing proposal counts FAULTS_PLANT times."""
    proposals = await OF_STEP(terms, step, staged)
    if 0 not in dict(step.exchanges) and (late := terms._standing.get(0, {}).get(1)):
        others = [each for each in proposals[1] if each is not late[0]]
        proposals[1] = others + late * int(os.environ["FAULTS_PLANT"])
    return proposals


if __name__ == "__main__":
    Terms.of_step = miscounted
    parent.main(RecordedNode)
