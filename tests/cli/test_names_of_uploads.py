"""A refusal names an uploaded file as its user does."""

import pytest

from elastic_cp import InputError


def test_a_doubt_about_a_column_names_the_users_file(cluster, tmp_path):
    rows = "".join(f"{card},2026-01-05 08:{card:02}:17,1\n" for card in range(60))
    (path := tmp_path / "taps.csv").write_text(f"card,time,count\n{rows}")
    with pytest.raises(InputError, match="raw timestamps") as refusal:
        cluster.submit(path, 1, upload=True).wait()
    assert str(refusal.value).startswith(f"{path}: ")
