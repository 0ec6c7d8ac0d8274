"""A stored result's input is listed as its job listed it, also in a folder that Databricks wrote."""

from types import SimpleNamespace

import pytest

from elastic_cp import InputError
from elastic_cp.client.verify.entries import files_of
from tests.tensor.test_searching import part, table


def test_only_results_of_readers_that_knew_of_commits_refuse_an_uncommitted_part(tmp_path):
    def listed(edition):
        result = SimpleNamespace(summary=SimpleNamespace(options={"reader_edition": edition}))
        return [file.path for file in files_of(result, [str(tmp_path)])]

    stray = table(tmp_path / part(111))
    (tmp_path / "_started_111").touch()
    assert listed(4) == [str(stray)]
    with pytest.raises(InputError, match="_committed_"):
        listed(5)
