"""A pytest plugin that runs the tests of each file from last to first.

    PYTHONPATH=experiments/fault_scripts pytest -p backwards tests

With `--dist worksteal` a worker may get any part of a file, and later an earlier part. A test that fails
backwards needs what another left in a shared fixture, or is spoilt by it.
"""

from itertools import groupby

import pytest


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    items[:] = [item for _, own in groupby(items, lambda item: item.path) for item in reversed(list(own))]
