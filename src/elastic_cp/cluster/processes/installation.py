"""Loads, before any node starts, what a node would otherwise load only in the middle of a job.

A machine that lacks some of it would fail every job that it got. And what is loaded stays as it is when the
install is replaced under running nodes.
"""

import importlib
import pkgutil

import pyarrow as pa

from elastic_cp import libraries

_PACKAGES = ("model", "protocol", "tensor")
_FOR_SOME_INPUT = ("botocore.config", "botocore.session", "tzdata")


def load_all() -> None:
    """Raises ImportError or OSError if a part is missing, damaged or out of date."""
    libraries.load_all()
    pa.array([""])  # Its first array makes it import pandas, if that is installed.
    for name in _FOR_SOME_INPUT:
        importlib.import_module(name)
    for name in _PACKAGES:
        package = importlib.import_module(f"elastic_cp.{name}")
        for module in pkgutil.walk_packages(package.__path__, f"{package.__name__}."):
            if not module.name.rpartition(".")[2].startswith("_"):  # Those are the native libraries.
                importlib.import_module(module.name)
