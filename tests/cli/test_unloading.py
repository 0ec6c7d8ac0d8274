"""A mistyped date in `dataset unload` loses nothing."""

import pytest

from elastic_cp import Cluster, InputError
from tests.cli.running import run
from tests.cli.test_dataset_rereading import MODES, taps_on


def test_a_week_whose_input_is_gone_is_unloaded_only_if_it_has_lost_a_file(tmp_path):
    paths = [taps_on(tmp_path / f"{day}.parquet", {day: day}) for day in (4, 11)]
    try:
        with Cluster.up(tmp_path / "cluster", 2) as cluster:
            (dataset := cluster.dataset("taps")).add(paths, modes=MODES)
            paths[0].unlink()
            with pytest.raises(InputError, match=r"2025-03-03 has lost no file.*no node finds .*4\.parquet"):
                dataset.unload("2025-03-04")
            assert dataset.show().rows == 2
            for own in dataset._record().tile_files:
                for copy in (
                    tmp_path.glob(f"cluster/nodes/*/files/{own.file.name}") if own.monday.day == 3 else ()
                ):
                    copy.write_bytes(b"damaged")
            assert dataset.unload("2025-03-04").rows == 1
    finally:
        run("cluster", "down", tmp_path / "cluster")
