import os
import signal

import msgspec
import pyarrow.parquet as pq
import pytest

from elastic_cp import Cluster, InputError, anomalies, fit
from tests.cli.running import TAP_MODES, run_json, taps, with_outage

BY = ["station", "hour-of-week"]


def test_the_nodes_find_what_one_machine_does_also_when_one_of_them_is_paused(tmp_path):
    rows = with_outage(taps(1))
    (tmp_path / "taps").mkdir()
    for number in range(24):
        pq.write_table(rows[number::24], tmp_path / f"taps/{number}.parquet")
    with Cluster.up(tmp_path / "cluster", 11) as cluster:  # More than one node's branches.
        try:
            result = fit(taps(), 3, modes=TAP_MODES, cluster=cluster, grid=[1, 1, 1, 1])
            found = anomalies(result, tmp_path / "taps", BY)
            assert found[0].labels["station"] == "Mill Lane" and found[0].labels["hour-of-week"] // 24 == 2
            arguments = (
                result.path,
                tmp_path / "taps",
                "--by",
                ",".join(BY),
                "--cluster",
                tmp_path / "cluster",
            )
            assert run_json("anomalies", *arguments) == msgspec.to_builtins(found)
            with pytest.raises(InputError, match="nowhere"):
                anomalies(result, tmp_path / "nowhere", BY, cluster=cluster)

            os.kill(next(node for node in cluster.nodes() if not node.roles).pid, signal.SIGSTOP)
            assert anomalies(result, tmp_path / "taps", BY, cluster=cluster) == found
        finally:
            cluster.down()
