import pytest

from elastic_cp.tensor.input import folder_stamps
from tests.listing.estate import Estate


@pytest.fixture
def estate(tmp_path):
    return Estate(tmp_path)


@pytest.fixture
def read_only(monkeypatch):
    monkeypatch.setattr(folder_stamps, "_write", lambda _: None)
