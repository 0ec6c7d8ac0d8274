"""A local cluster on which a small fit has several blocks. By default it would have one."""

import contextlib

from elastic_cp import Cluster
from elastic_cp.cluster import local
from tests.cluster import spread_node


@contextlib.contextmanager
def spread_cluster(folder, nodes):
    local.up(folder, nodes, entry=spread_node.ENTRY)
    with Cluster(folder) as cluster:
        try:
            cluster.wait_for_nodes()
            yield cluster
        finally:
            cluster.down()
