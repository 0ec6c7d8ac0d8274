import os

from elastic_cp.client.api import cluster_size


def test_a_file_that_an_exporter_removes_meanwhile_is_not_counted(tmp_path):
    for name in ("a", "b"):
        (tmp_path / name).mkdir()
        for file in ("1.csv", "2.csv"):
            (tmp_path / name / file).write_text("x" * 200)
    sizes = cluster_size._sizes([str(tmp_path)])
    first, _ = next(sizes)
    for path in list(tmp_path.glob("*/*")):
        path.unlink()
    os.rmdir(tmp_path / ("b" if first.parent.name == "a" else "a"))
    assert list(sizes) == []
