import os

import pytest

from tests.upgrade.release import COMMITS, Release, is_in_history


@pytest.fixture(scope="session", params=COMMITS)
def release(request, tmp_path_factory):
    commit = request.param
    if not is_in_history(commit):
        pytest.skip(f"the release is built from commit {commit}, which this copy of the repository lacks")
    own = tmp_path_factory.getbasetemp()
    return Release(commit, (own.parent if "PYTEST_XDIST_WORKER" in os.environ else own) / commit)
