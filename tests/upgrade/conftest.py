import os

import pytest

from tests.upgrade.release import COMMITS, Release


@pytest.fixture(scope="session", params=COMMITS)
def release(request, tmp_path_factory):
    commit = request.param
    own = tmp_path_factory.getbasetemp()
    return Release(commit, (own.parent if "PYTEST_XDIST_WORKER" in os.environ else own) / commit)
