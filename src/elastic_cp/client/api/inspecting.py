"""`inspect`: the input as a fit would see it."""

from typing import Any, Unpack

from msgspec.structs import replace

from elastic_cp.client.api.sizing import nodes_for
from elastic_cp.client.options import Options, checked
from elastic_cp.client.results.names import speaks_of_birth, speaks_of_people
from elastic_cp.client.results.privacy import is_harmless
from elastic_cp.client.tables import as_paths
from elastic_cp.tensor.input import inspection
from elastic_cp.tensor.input.inspection import Inspection, ModeFacts
from elastic_cp.tensor.source import InputOptions


def inspect(data: Any, rank: int = 32, **options: Unpack[Options]) -> Inspection:
    """What `fit` would see in `data`, found on this machine. It raises the errors that `fit` would."""
    values = checked(rank, options)
    with as_paths(data) as paths:
        input_options, loss = InputOptions.for_new_job(values), values.get("loss", "poisson")
        found = inspection.inspect(paths, input_options, rank, loss, nodes=nodes_for(paths, None))
    return replace(found, modes=tuple(map(_without_people, found.modes)))


def _without_people(mode: ModeFacts) -> ModeFacts:
    """The longest mode has no labels already, but a small network has more stops than cards."""
    column = mode.column if mode.name == "date" else mode.name
    is_personal = speaks_of_birth(mode.column) or (speaks_of_people(column) and not is_harmless(column))
    return replace(mode, busiest=()) if is_personal else mode
