import os

import pytest

from tests.upgrade.release import COMMIT, Release, is_in_history


@pytest.fixture(scope="session")
def release(tmp_path_factory):
    if not is_in_history():
        pytest.skip(f"the release is built from commit {COMMIT}, which this copy of the repository lacks")
    own = tmp_path_factory.getbasetemp()
    return Release((own.parent if "PYTEST_XDIST_WORKER" in os.environ else own) / "release")
