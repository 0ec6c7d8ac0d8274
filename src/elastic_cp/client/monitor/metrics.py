"""The cluster's state in Prometheus's text format."""

import typing
from collections.abc import Callable, Iterable, Mapping, Sequence

from elastic_cp.client.api.machines import Machine
from elastic_cp.client.status import Node, Status
from elastic_cp.protocol.core.dataset_states import DatasetState
from elastic_cp.protocol.core.records import State

_JOB_GAUGES: dict[str, tuple[str, Callable[[Status], float | None]]] = {
    "job_stalled": ("1 while the job is stalled.", lambda job: job.state == "stalled"),
    "job_version": ("The latest saved version.", lambda job: job.version),
    "job_fit": ("The share of deviance that the latest saved version explains.", lambda job: job.fit),
    "job_epoch": ("Rises at each recovery.", lambda job: job.epoch),
    "job_exchanges": ("Exchanges so far, as a mean per worker.", lambda job: job.exchanges),
    "job_exchanged_bytes": ("Bytes exchanged so far.", lambda job: job.bytes_exchanged),
    "job_stragglers": ("Nodes that lag behind the others.", lambda job: len(job.stragglers)),
    "job_step_done": ("The finished part of the step under way.", lambda job: job.phase_done),
}
_MACHINE_GAUGES: dict[str, tuple[str, Callable[[Machine], float | None]]] = {
    "machine_memory_bytes": ("The memory that its nodes may use.", lambda own: own.memory_bytes),
    "machine_memory_used_bytes": ("The memory that its nodes use.", lambda own: own.memory_used_bytes),
    "machine_disk_bytes": ("The size of its fullest disk.", lambda own: own.disk_bytes),
    "machine_disk_free_bytes": ("The room on that disk.", lambda own: own.disk_free_bytes),
    "machine_slow": ("1 while it is known to be slow.", lambda own: own.slow is not None),
    "machine_speed_ratio": ("Of a slow machine: its share of the others' speed.", lambda own: own.slow),
}
_DATASET_GAUGES: dict[str, tuple[str, Callable[[DatasetState], float | None]]] = {
    "dataset_version": ("Rises with each change.", lambda own: own.version),
    "dataset_rows": ("The rows of that version.", lambda own: own.rows),
    "dataset_bytes": ("The size of one copy.", lambda own: own.copies.bytes),
    "dataset_copies": ("Every file is on this many running nodes.", lambda own: own.copies.fewest),
    "dataset_unreachable_files": ("Files that no running node has.", lambda own: own.copies.out_of_reach),
    "dataset_erasure_pending": (
        "1 while a disk may hold erased labels.",
        lambda own: own.erasure is not None,
    ),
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


def of_resources(
    machines: Sequence[Machine],
    datasets: Sequence[DatasetState],
    seconds_left: Mapping[str, float | None],
    fits_left: Mapping[str, float],
) -> str:
    left = [({"job_id": job}, seconds) for job, seconds in seconds_left.items()]
    lines = _gauge("job_step_left_seconds", "The time left in the step under way, at its pace so far.", left)
    left = [({"job_id": job}, seconds) for job, seconds in fits_left.items()]
    lines += _gauge(
        "job_left_seconds", "The time left in the fit, by the latest like it or its own pace.", left
    )
    for name, (meaning, of_machine) in _MACHINE_GAUGES.items():
        samples = [({"machine": own.name, "zone": own.zone or ""}, of_machine(own)) for own in machines]
        lines += _gauge(name, meaning, samples)
    for name, (meaning, of_dataset) in _DATASET_GAUGES.items():
        lines += _gauge(name, meaning, [({"dataset": own.name}, of_dataset(own)) for own in datasets])
    return "\n".join(lines) + "\n"


def _gauge(name: str, meaning: str, samples: Iterable[tuple[dict[str, str], float | None]]) -> list[str]:
    lines = [f"# HELP elastic_cp_{name} {meaning}", f"# TYPE elastic_cp_{name} gauge"]
    for labels, value in samples:
        if value is not None:
            pairs = ",".join(f'{key}="{text.translate(_ESCAPES)}"' for key, text in labels.items())
            series = f"{name}{{{pairs}}}" if pairs else name
            lines.append(f"elastic_cp_{series} {float(value)}")
    return lines
