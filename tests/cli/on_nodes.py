"""Questions that a cluster's nodes answer, also of files that the test's own process could read."""

from functools import partial
from unittest import mock

from elastic_cp import verify
from elastic_cp.client.api import verification_routes
from elastic_cp.protocol.query.margins import sum_margin


def verify_on_nodes(result, data, cluster):
    with mock.patch.object(verification_routes, "_are_all_here", return_value=False):
        return verify(result, data, cluster=cluster)


def margin_on_nodes(cluster, paths, options, modes, by):
    return cluster.query(paths, options, partial(sum_margin, modes, by, None, "poisson"))
