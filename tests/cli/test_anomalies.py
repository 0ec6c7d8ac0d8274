import os
import signal

import msgspec
import pyarrow as pa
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


def test_cards_that_the_fit_left_out_stay_out_and_its_dates_do_not(cluster):
    staff = pa.concat_tables([taps(1)[:1]] * 500)
    rows = pa.concat_tables([taps(0), taps(1), staff])
    options = {"until": "2025-03-09", "leave_out": {"card": staff["card"][:1].to_pylist()}}
    result = fit(rows, 3, modes=TAP_MODES, cluster=cluster, **options)
    assert anomalies(result, rows, BY, since="2025-03-10") == anomalies(result, taps(1), BY) == []
    assert anomalies(result, with_outage(rows), BY, since="2025-03-10")[0].observed == 0


def test_a_warm_result_marks_the_component_whose_riders_have_moved(cluster):
    earlier, rows = fit(taps(0), 3, modes=TAP_MODES, cluster=cluster), taps(1).to_pandas()
    assert earlier.summary.similarities == earlier.summary.changed_components == []
    same = fit(rows, 3, modes=TAP_MODES, cluster=cluster, warm_start=earlier).summary
    assert min(same.similarities) > 0.98 and same.changed_components == []
    rows["station"] = rows["station"].replace({"Harbour": "Pier", "Zoo": "Park"})
    moved = fit(rows, 3, modes=TAP_MODES, cluster=cluster, warm_start=earlier)
    pier = moved.matrix("station")[moved.labels("station").to_pylist().index("Pier")]
    assert moved.summary.changed_components == [pier.argmax()]
