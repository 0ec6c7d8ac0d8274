"""A warm start takes its private rows from the earlier job's files, and needs none of them."""

import json

import numpy as np
import pandas as pd
import pytest

from elastic_cp import Cluster, verify
from tests.cluster.waiting import found_in

CARDS, RANK = 40_000, 6
ASKED = {"modes": ["card", "station", "hour"], "count_rows": True, "grid": [2, 1, 1]}


def taps(week):
    """Each card has one pattern, and the patterns differ in size. A tenth of the cards are new each week."""
    random = np.random.default_rng(week)
    card = random.integers(CARDS, size=6 * CARDS) + week * CARDS // 10
    pattern = np.sqrt(card % RANK**2).astype(int)
    places = [5 * pattern + random.integers(8, size=len(card)) for _ in range(2)]
    return pd.DataFrame({"card": card, "station": places[0], "hour": places[1]})


def warm_fit(cluster, earlier, folder):
    """Also gives how many shards took the earlier rows."""
    job = cluster.submit(taps(1), RANK, warm_start=earlier, **ASKED)
    result = job.finish(folder)
    job.trace(trace := folder.with_suffix(".json"))
    events = json.loads(trace.read_text())["traceEvents"]
    return result, sum(event["name"] == "take the earlier rows" for event in events)


def test_their_loss_costs_only_time(tmp_path):
    with Cluster.up(tmp_path / "cluster", nodes=2) as cluster:
        try:
            job = cluster.submit(taps(0), RANK, **ASKED)
            earlier = job.finish(tmp_path / "earlier")
            kept, shards = warm_fit(cluster, earlier, tmp_path / "kept")
            assert shards == 2 and kept.converged and verify(kept, taps(1)).agrees
            assert min(kept.summary.similarities) > 0.99

            for path in found_in(tmp_path, f"cluster/nodes/*/files/{job.id}/*-version/*"):
                path.write_bytes(path.read_bytes()[::-1])
            without = [warm_fit(cluster, earlier, tmp_path / "damaged")]
            job.delete()
            without.append(warm_fit(cluster, earlier, tmp_path / "deleted"))
        finally:
            cluster.down()
    for result, shards in without:
        assert not shards and result.converged and result.fit == pytest.approx(kept.fit, rel=1e-3)
