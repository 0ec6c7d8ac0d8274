"""Generalized CP decompositions of huge sparse tensors, by elastic averaging on a cluster.

The names below are imported on first use, because nodes import this package too and need none of them.
"""

import importlib
from typing import TYPE_CHECKING, Any

from elastic_cp.errors import ElasticError, InputError
from elastic_cp.version import __version__

if TYPE_CHECKING:
    from elastic_cp.client.anomalies.days import DaysLeftOut
    from elastic_cp.client.anomalies.findings import Anomaly, CellsLeftOut
    from elastic_cp.client.api.administration import declare_folders, init_cluster, replace_ledger_host
    from elastic_cp.client.api.anomalies import anomalies
    from elastic_cp.client.api.assignments import assign
    from elastic_cp.client.api.changes import changes
    from elastic_cp.client.api.cluster import Cluster
    from elastic_cp.client.api.datasets import Dataset
    from elastic_cp.client.api.estimator import ElasticCP as ElasticCP
    from elastic_cp.client.api.expectations import expected
    from elastic_cp.client.api.input_inspection import inspect
    from elastic_cp.client.api.job import Job
    from elastic_cp.client.api.result import Result
    from elastic_cp.client.api.result_erasure import erase
    from elastic_cp.client.api.score_job import Score, score
    from elastic_cp.client.api.track_output import track
    from elastic_cp.client.api.verification_routes import verify
    from elastic_cp.client.api.whole_fit import fit
    from elastic_cp.client.options import Options
    from elastic_cp.client.status import JobFailed, Status
    from elastic_cp.client.tables import Coordinates
    from elastic_cp.client.verify.verification import Verification
    from elastic_cp.errors import Busy, Forbidden, LargeDrop, Stalled
    from elastic_cp.synthetic.generate import generate
    from elastic_cp.synthetic.raw import generate_raw

_HOMES = {
    "Anomaly": "client.anomalies.findings",
    "CellsLeftOut": "client.anomalies.findings",
    "DaysLeftOut": "client.anomalies.days",
    "Cluster": "client.api.cluster",
    "Coordinates": "client.tables",
    "Dataset": "client.api.datasets",
    "ElasticCP": "client.api.estimator",  # Not in `__all__`, since it needs scikit-learn.
    "Job": "client.api.job",
    "JobFailed": "client.status",
    "LargeDrop": "errors",
    "Options": "client.options",
    "Result": "client.api.result",
    "Stalled": "errors",
    "Busy": "errors",
    "Forbidden": "errors",
    "Status": "client.status",
    "Verification": "client.verify.verification",
    "assign": "client.api.assignments",
    "anomalies": "client.api.anomalies",
    "changes": "client.api.changes",
    "declare_folders": "client.api.administration",
    "init_cluster": "client.api.administration",
    "replace_ledger_host": "client.api.administration",
    "erase": "client.api.result_erasure",
    "Score": "client.api.score_job",
    "expected": "client.api.expectations",
    "score": "client.api.score_job",
    "track": "client.api.track_output",
    "fit": "client.api.whole_fit",
    "generate": "synthetic.generate",
    "generate_raw": "synthetic.raw",
    "inspect": "client.api.input_inspection",
    "verify": "client.api.verification_routes",
}

__all__ = [
    "Anomaly",
    "Busy",
    "CellsLeftOut",
    "Cluster",
    "Coordinates",
    "Dataset",
    "DaysLeftOut",
    "ElasticError",
    "Forbidden",
    "InputError",
    "Job",
    "JobFailed",
    "LargeDrop",
    "Options",
    "Result",
    "Score",
    "Stalled",
    "Status",
    "Verification",
    "__version__",
    "anomalies",
    "assign",
    "changes",
    "declare_folders",
    "erase",
    "expected",
    "fit",
    "generate",
    "generate_raw",
    "init_cluster",
    "inspect",
    "replace_ledger_host",
    "score",
    "track",
    "verify",
]


def __getattr__(name: str) -> Any:
    if name not in _HOMES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(f"{__name__}.{_HOMES[name]}"), name)


def __dir__() -> list[str]:
    return __all__
