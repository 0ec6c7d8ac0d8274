"""A large refresh is exported beside its save, and gives the files that a later export does."""

import asyncio
import json
from datetime import date, timedelta
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest

from elastic_cp import Cluster, InputError, resources
from elastic_cp.client.api import export_folder, exporter
from elastic_cp.cluster import local
from elastic_cp.cluster.processes import parent
from elastic_cp.protocol.access import early_labels
from elastic_cp.protocol.access.early_export import EarlyExport
from elastic_cp.protocol.access.early_labels import EarlyLabels
from elastic_cp.protocol.node import Node
from elastic_cp.protocol.train.previews import LEAST_FLOATS
from elastic_cp.protocol.train.versions import Versions

RANK, MONDAY = 16, date(2025, 3, 3)
CARDS = LEAST_FLOATS // RANK
MODES = ["card", "station", "time:hour-of-week"]
HOLD = "hold"
"""While the cluster's folder has this file, no job commits a version that it has previewed."""


def taps(week):
    random = np.random.default_rng(week)
    card = np.tile(np.arange(CARDS), 2)
    second = 3600 * (24 * random.integers(7, size=len(card)) + 4 + card % RANK) + random.integers(3600)
    time = np.datetime64(MONDAY + timedelta(7 * week), "s") + second
    return pd.DataFrame(
        {"card": card, "station": card % RANK + random.integers(2, size=len(card)), "time": time}
    )


def contents(folder):
    files = {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*.parquet")}
    return files, json.loads((folder / "result.json").read_text()) | {"seconds": None}


@pytest.fixture
def weekly(tmp_path_factory):
    folder = tmp_path_factory.mktemp("weekly")
    with local.temporary(2, folder, entry=(__file__,)) as path, Cluster(path) as cluster:

        def refresh(week, out, **options):
            until = MONDAY + timedelta(7 * week + 6)
            return cluster.refresh(
                "taps", taps(week), min(week + 1, 2), out, until=until, no_key=True, **options
            )

        first = refresh(0, folder / "first", rank=RANK, modes=MODES, count_rows=True)
        yield cluster, refresh, first, path / HOLD


@pytest.mark.parametrize("stands", [True, False])
def test_it_stands_or_is_made_again(weekly, tmp_path, monkeypatch, stands):
    cluster, refresh, first, hold = weekly
    export, is_end, judged, seen = EarlyExport.export, EarlyExport._is_end, [], []
    hold.touch()

    def judge(self, record):
        judged.append(is_end(self, record))
        return stands

    monkeypatch.setattr(EarlyExport, "export", lambda *given: hold.unlink() or export(*given))
    monkeypatch.setattr(EarlyExport, "_is_end", judge)
    result = refresh(1, tmp_path / "early", warm_start=first, on_status=seen.append)
    cluster.job(result.summary.job).export(tmp_path / "later")
    assert result.converged and result.summary.changes
    assert contents(tmp_path / "early") == contents(tmp_path / "later")
    assert sorted(path.name for path in tmp_path.iterdir()) == ["early", "later"]
    assert (seen[-1].state, seen[-1].phase, seen[-1].phase_done) == ("converged", "export", 1)
    assert judged == [True]


def test_labels_that_came_early_give_the_same_factor_in_another_order(weekly, tmp_path, monkeypatch):
    cluster, _, _, hold = weekly
    monkeypatch.setattr(exporter, "for_nodes", lambda out, staging: None)
    monkeypatch.setattr(early_labels, "placement", SimpleNamespace(share_a_host=lambda members: False))
    monkeypatch.setattr(resources, "is_local_disk", lambda folder: True)
    weeks = [own.assign(card="card " + own["card"].astype(str)) for own in map(taps, range(2))]
    first = cluster.submit(weeks[0], RANK, modes=MODES, count_rows=True).finish(tmp_path / "first")
    run, watch, pieces, write = EarlyLabels.run, exporter.watch_for_a_preview, [], export_folder.write_part

    async def after_the_labels(*given):
        while hold.exists():
            await asyncio.sleep(0.01)
        await watch(*given)

    async def run_and_go_on(self):
        await run(self)
        hold.unlink()

    hold.touch()
    monkeypatch.setattr(EarlyLabels, "run", run_and_go_on)
    monkeypatch.setattr(exporter, "watch_for_a_preview", after_the_labels)
    monkeypatch.setattr(
        export_folder, "write_part", lambda *given: pieces.append(len(given)) or write(*given)
    )
    job = cluster.submit(weeks[1], warm_start=first)
    early, later = job.finish(tmp_path / "out"), job.export(tmp_path / "later")
    assert max(pieces) > 2 and early.factor("card").equals(later.factor("card"))
    assert early.summary.spread == later.summary.spread
    job.export(tmp_path / "out", overwrite=True)
    with pytest.raises(InputError, match="overwritten"):  # It has kept the order of the earlier files.
        early.factor("card")


def _holding_node(host):
    async def held(versions, pin, write=Versions._write):
        manifest = await write(versions, pin)
        while versions._preview and (Path(host.me.data_dir).parents[1] / HOLD).exists():
            await asyncio.sleep(0.01)
        return manifest

    Versions._write = held
    return Node(host)


if __name__ == "__main__":
    parent.main(_holding_node)
