"""A result's factors for pandas and xarray, which are optional."""

from typing import TYPE_CHECKING

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.errors import InputError

if TYPE_CHECKING:
    import pandas as pd
    import xarray as xr

COMPONENT, WEIGHTS = "component", "weights"


def as_frame(result: ResultFolder, mode: str) -> "pd.DataFrame":
    import pandas as pd

    labels = pd.Index(result.labels(mode).to_pandas(date_as_object=False), name=mode)
    return pd.DataFrame(result.matrix(mode), labels, pd.Index(result.components, name=COMPONENT), copy=False)


def as_dataset(result: ResultFolder, modes: list[str]) -> "xr.Dataset":
    import xarray as xr

    for mode in {COMPONENT, WEIGHTS, *(f"{mode}_factor" for mode in modes)}.intersection(modes):
        raise InputError(f"the dataset needs the name {mode!r} itself; leave that mode out, or use to_pandas")
    factors = {f"{mode}_factor": as_frame(result, mode) for mode in modes}
    return xr.Dataset({WEIGHTS: (COMPONENT, result.weights.copy()), **factors})
