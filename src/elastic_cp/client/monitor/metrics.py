"""The cluster's state in Prometheus's text format."""

import typing
from collections.abc import Callable, Iterable, Sequence

from elastic_cp.client.status import Node, Status
from elastic_cp.protocol.core.records import State

_JOB_GAUGES: dict[str, tuple[str, Callable[[Status], float | None]]] = {
    "job_stalled": ("1 while the job is stalled.", lambda job: job.state == "stalled"),
    "job_version": ("The latest saved version.", lambda job: job.version),
    "job_fit": ("The share of deviance that the latest saved version explains.", lambda job: job.fit),
    "job_epoch": ("Rises at each recovery.", lambda job: job.epoch),
    "job_exchanges": ("Exchanges so far, as a mean per worker.", lambda job: job.exchanges),
    "job_exchanged_bytes": ("Bytes exchanged so far.", lambda job: job.bytes_exchanged),
    "job_stragglers": ("Nodes that lag behind the others.", lambda job: len(job.stragglers)),
}
_ESCAPES = str.maketrans({"\\": r"\\", '"': r"\"", "\n": r"\n"})


def exposition(jobs: Sequence[Status], nodes: Sequence[Node], reachable: bool) -> str:
    lines = _gauge("up", "1 if the ledger answered.", [({}, reachable)])
    lines += _gauge(
        "node_alive",
        "1 while the node answers.",
        [({"node": node.id, "machine": node.machine}, node.alive) for node in nodes],
    )
    lines += _gauge(
        "jobs",
        "Jobs in each state.",
        [({"state": state}, sum(job.state == state for job in jobs)) for state in typing.get_args(State)],
    )
    # Prometheus keeps the label `job` for itself.
    for name, (meaning, read) in _JOB_GAUGES.items():
        lines += _gauge(name, meaning, [({"job_id": job.job}, read(job)) for job in jobs if not job.ended])
    return "\n".join(lines) + "\n"


def _gauge(name: str, meaning: str, samples: Iterable[tuple[dict[str, str], float | None]]) -> list[str]:
    lines = [f"# HELP elastic_cp_{name} {meaning}", f"# TYPE elastic_cp_{name} gauge"]
    for labels, value in samples:
        if value is not None:
            pairs = ",".join(f'{key}="{text.translate(_ESCAPES)}"' for key, text in labels.items())
            series = f"{name}{{{pairs}}}" if pairs else name
            lines.append(f"elastic_cp_{series} {float(value)}")
    return lines
