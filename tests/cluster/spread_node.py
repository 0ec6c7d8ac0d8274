"""An entry script whose nodes spread a small tensor as they would a large one, over many blocks."""

from elastic_cp.cluster.processes import parent
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.epochs import allocation
from elastic_cp.protocol.node import Node

ENTRY = (__file__,)


def spread_jobs():
    allocation.TINY_ROWS, allocation.NODE_COST_ROWS = 0, 1
    placement.LEAST_OWNER_BYTES = 1


def _node(host):
    spread_jobs()
    return Node(host)


if __name__ == "__main__":
    parent.main(_node)
