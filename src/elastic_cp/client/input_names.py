"""What an input names: files, a dataset, or nothing, as a table does. Imports nothing heavy."""

import os
from collections.abc import Sequence
from typing import Any

from elastic_cp import objects
from elastic_cp.client.lake_names import lake_named
from elastic_cp.errors import InputError, require_utf8

CLUSTER_VARIABLE = "ELASTIC_CP_CLUSTER"
DATASET = "dataset:"


def paths_in(data: object) -> list[str] | None:
    """The absolute files, folders and globs that `data` names, or None if it is a table to be copied."""
    items: Sequence[Any] = data if isinstance(data, list | tuple) else [data]
    if not all(isinstance(item, str | os.PathLike) for item in items) or lake_named(data):
        return None
    if not items or not all(map(os.fspath, items)):
        raise InputError("no input was named")
    paths = [own if own.startswith(DATASET) else objects.absolute(own) for own in map(os.fspath, items)]
    for path in paths:
        require_utf8(path)
    return paths


def dataset_in(data: object) -> str | None:
    """The name of the dataset that `data` stands for, if it does."""
    if not any(path.startswith(DATASET) for path in paths_in(data) or ()):
        return None
    from elastic_cp.protocol.core.datasets import named_by  # It imports NumPy.

    return named_by(tuple(paths_in(data) or ()))


def cluster_of_dataset(data: object) -> str | None:
    """Where no cluster is given. None unless `data` is a dataset, which needs one."""
    if (name := dataset_in(data)) and not os.environ.get(CLUSTER_VARIABLE):
        raise InputError(f"{DATASET}{name} is kept on a cluster; name that with --cluster")
    return os.environ[CLUSTER_VARIABLE] if name else None
