"""`inspect`: the input as a fit would see it."""

from typing import Any, Unpack

from elastic_cp.client.api.sizing import nodes_for
from elastic_cp.client.options import Options, checked
from elastic_cp.client.tables import as_paths
from elastic_cp.tensor.input import inspection
from elastic_cp.tensor.input.inspection import Inspection
from elastic_cp.tensor.source import InputOptions


def inspect(data: Any, rank: int = 32, **options: Unpack[Options]) -> Inspection:
    """What `fit` would see in `data`, found on this machine. It raises the errors that `fit` would."""
    values = checked(rank, options)
    with as_paths(data) as paths:
        input_options, loss = InputOptions.for_new_job(values), values.get("loss", "poisson")
        return inspection.inspect(paths, input_options, rank, loss, nodes=nodes_for(paths, None))
