"""What `cluster init` and `cluster declare` take, record and refuse."""

import pytest

from elastic_cp import InputError, init_cluster
from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.protocol.core.folders import DataFolder
from elastic_cp.tensor.input import folder_stamps
from tests.cli.running import run
from tests.listing.estate import write


def test_init_records_each_kind_and_stamps_only_folders_with_files(tmp_path):
    lake, bare, one, two, path = (tmp_path / name for name in ("lake", "bare", "one", "two", "cluster.json"))
    write(lake / "week" / "a.csv")
    (bare / "week").mkdir(parents=True)
    (tmp_path / "names").write_bytes(b"beta\r\n\r\nalpha\r\n")
    shared = ["--data-folder", lake, "--data-folder", bare, "--data-folder", "s3://bucket/taps"]
    local = [
        "--local-folder",
        one,
        "--on",
        f"@{tmp_path}/names",
        "--local-folder",
        two,
        "--on",
        "gamma, delta",
    ]
    run("cluster", "init", path, "--ledger", "127.0.0.1", *shared, *local, "--marker", two / "README")
    config = ClusterConfig.load(path)
    assert config.file.declaration().folders == (
        DataFolder(str(lake), id=(lake / folder_stamps.NAME).read_text().strip()),
        DataFolder(str(bare)),
        DataFolder(str(one), ("alpha", "beta")),
        DataFolder(str(two), ("delta", "gamma")),
    )
    assert config.data_folders == (*map(str, (lake, bare, one, two)), "s3://bucket/taps")
    assert config.file.markers == (str(two / "README"),) and not (bare / folder_stamps.NAME).exists()


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({"local_folders": {"/srv/taps": []}}, "--on alpha,beta"),
        ({"local_folders": {"/srv/taps": "alpha"}}, "as lists"),
        ({"local_folders": {"s3://bucket": ["alpha"]}}, "give it as --data-folder"),
        ({"local_folders": {"/srv/taps/": ["alpha"]}, "data_folders": ["/srv/taps"]}, "given twice"),
        ({"markers": ["README"]}, "lies in no data folder"),
    ],
)
def test_a_declaration_that_makes_no_sense_writes_nothing(tmp_path, options, words):
    with pytest.raises(InputError, match=words):
        init_cluster(tmp_path / "cluster.json", ["127.0.0.1"], **options)
    assert not any(tmp_path.iterdir())


def test_a_local_folder_needs_its_machines(tmp_path):
    words = [
        "cluster",
        "init",
        tmp_path / "cluster.json",
        "--ledger",
        "127.0.0.1",
        "--local-folder",
        tmp_path,
    ]
    assert "needs --on" in run(*words, status=2).stderr
