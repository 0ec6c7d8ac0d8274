"""The input files as the client sees them."""

from collections.abc import Sequence
from typing import Any, Unpack

import msgspec

from elastic_cp.client.options import Options, checked
from elastic_cp.client.tables import as_paths
from elastic_cp.errors import InputError
from elastic_cp.tensor import inspection
from elastic_cp.tensor.files import list_files, matches
from elastic_cp.tensor.inspection import Inspection
from elastic_cp.tensor.source import InputFile, InputOptions


def local_files(patterns: Sequence[str]) -> list[InputFile]:
    """Every pattern must name at least one file on this machine."""
    files = list_files(patterns, None)
    for pattern in patterns:
        if not any(matches(pattern, file.path) for file in files):
            raise InputError(f"{pattern}: no such file, or no table in it")
    return files


def inspect(data: Any, rank: int = 32, **options: Unpack[Options]) -> Inspection:
    """What `fit` would see in `data`, found on this machine. It raises the errors that `fit` would."""
    values = checked(rank, options)
    with as_paths(data) as paths:
        return inspection.inspect(
            paths, msgspec.convert(values, InputOptions), rank, values.get("loss", "poisson")
        )
