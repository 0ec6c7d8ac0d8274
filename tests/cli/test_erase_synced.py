"""What `erase` has removed does not come back after a power cut."""

import shutil

import pytest

from elastic_cp import erase
from elastic_cp.client import scratch
from elastic_cp.cluster.storage import files
from tests.client.handmade import even_matrices, write_result


@pytest.mark.parametrize("is_left_over", [False, True])
def test_the_folder_is_synced_once_the_earlier_result_is_gone(tmp_path, monkeypatch, is_left_over):
    labels, synced = {"card": ["a", "b", "c"], "hour": [0, 1]}, []
    result = write_result(tmp_path / "week", labels, even_matrices(labels, 1), [9.0])
    if is_left_over:
        shutil.copytree(result.path, tmp_path / scratch._new_name() / "replaced/week")
    monkeypatch.setattr(files, "sync", lambda path: synced.append((path, sorted(tmp_path.iterdir()))))
    assert erase(result, {"card": ["z" if is_left_over else "a"]}).had_any
    assert synced[-1:] == [(tmp_path, [result.path])]
