import pytest

from tests.client.commuters import LABELS, WEIGHTS, matrices
from tests.client.handmade import write_result


@pytest.fixture
def result(tmp_path):
    return write_result(tmp_path / "out", LABELS, matrices(), WEIGHTS)
