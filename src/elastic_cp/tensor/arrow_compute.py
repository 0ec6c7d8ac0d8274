"""`pyarrow.compute`, imported on first use. That takes 40 ms, and a job's record needs none of it."""

import importlib
from typing import Any


def __getattr__(name: str) -> Any:
    if name.startswith("__"):
        raise AttributeError(name)
    found = globals()[name] = getattr(importlib.import_module("pyarrow.compute"), name)
    return found
