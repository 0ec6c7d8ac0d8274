"""Machines are lost under fits whose blocks are cut up, spilled and masked. Each result is recomputed."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp import Cluster
from tests.faults import spilling_node
from tests.faults.clients import _read_result
from tests.faults.record import Record
from tests.faults.testbed import Testbed as Bed
from tests.faults.testbed import until

MODES, SHAPE = ("rider", "station", "slot"), (3000, 24, 10)


def observed(mode):
    """Every third label of the mode is seen only in part."""
    weights = np.ones(SHAPE)
    np.moveaxis(weights, mode, 0)[::3] = 0.25
    return weights, {"unknown": [{MODES[mode]: n, "weight": 0.25} for n in range(0, SHAPE[mode], 3)]}


def runs_without(job, machine, after_epoch):
    status = job.status()
    return status.state == "running" and status.epoch > after_epoch and machine.name not in status.machines


@pytest.mark.parametrize("unknown", ["station", "rider", "absent"])
def test_a_fit_outlives_two_machines_and_its_loss_recomputes(tmp_path, unknown):
    random = np.random.default_rng(0)
    rates = np.einsum("ir,jr,kr->ijk", *(random.gamma(2, 0.25, (size, 3)) for size in SHAPE))
    if unknown == "absent":
        weights, options = (counts := random.poisson(rates)) > 0, {"absent": "unknown"}
    else:
        weights, options = observed(MODES.index(unknown))
        counts = random.poisson(rates * weights)
        counts[:, 1, 0] += 1  # No rider is missing.
    with Bed(tmp_path, 5, entry=spilling_node.ENTRY) as bed, Cluster(bed.path) as cluster:
        columns = dict(zip(MODES, counts.nonzero(), strict=True)) | {"count": counts[counts > 0]}
        pq.write_table(pa.table(columns), data := bed.data / "taps.parquet")
        bed.switches.on("brake")
        job = cluster.submit(data, 3, modes=MODES, value="count", grid=(5, 1, 1), seed=1, **options)
        assert until(lambda: any(event.text.startswith("loaded") for event in job.logs()))
        data.unlink()
        for machine in bed.machines[3:]:
            epoch = job.status().epoch
            machine.kill()
            assert until(lambda: runs_without(job, machine, epoch)), (job.status(), job.logs())  # noqa: B023
        bed.switches.off("brake")
        epsilon = job.finish(tmp_path / "result").summary.epsilon
    record, result = Record(bed.record), _read_result(tmp_path / "result")
    assert min(files for event in record["fetched"] for files in event["files"]) > 1
    assert record["spilled"][-1]["bytes"] and not record["crash"]
    factors = (rows[np.argsort(own)] for rows, own in zip(result["factors"], result["labels"], strict=True))
    model = np.einsum("r,ir,jr,kr->ijk", result["weights"], *factors, dtype=float)
    assert result["loss"] == pytest.approx(
        (weights * model - counts * np.log(model + epsilon)).sum(), rel=1e-5
    )
    part = weights == weights[weights > 0].min()
    assert (weights * model)[part].sum() == pytest.approx(counts[part].sum(), rel=0.02)
