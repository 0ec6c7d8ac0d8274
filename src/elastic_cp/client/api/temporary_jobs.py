"""Jobs that only answer a question. They hold people's rows, so they are deleted once they have ended."""

import contextlib
from collections.abc import Iterator

from elastic_cp.client.api.cluster import Cluster
from elastic_cp.client.options import Location
from elastic_cp.client.status import OnStatus, Status
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.protocol.core.records import SUCCEEDED


@contextlib.contextmanager
def deleted_if_failed(cluster: Cluster | Location | None, on_status: OnStatus | None) -> Iterator[OnStatus]:
    """Yields the `on_status` for a fit, by which it learns of the job."""
    latest: Status | None = None

    def watch(status: Status) -> None:
        nonlocal latest
        latest = status
        if on_status:
            on_status(status)

    try:
        yield watch
    except ElasticError:
        if latest and latest.ended and latest.state not in SUCCEEDED:
            with contextlib.suppress(InputError):  # Someone has deleted it already.
                delete(cluster, latest.job)
        raise


def delete(cluster: Cluster | Location | None, job: str) -> None:
    if isinstance(cluster, Cluster):
        cluster.job(job).delete()
    elif cluster is not None:
        with Cluster(cluster) as connected:
            connected.job(job).delete()
