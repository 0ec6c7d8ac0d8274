"""Loads the package's native libraries. Calls through ctypes release the interpreter lock."""

import ctypes
import functools
import importlib.util


@functools.cache
def load(package: str, name: str) -> ctypes.CDLL:
    """The library built from `<package>/native/<name>/`."""
    spec = importlib.util.find_spec(f"elastic_cp.{package}._{name}")
    if spec is None or spec.origin is None:
        raise ImportError(f"the native library {package}/_{name} is not built; reinstall elastic-cp")
    return ctypes.CDLL(spec.origin)
