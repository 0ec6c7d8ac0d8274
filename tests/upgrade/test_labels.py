"""A release keeps filters, lists and refusals in its ledger. They move into files, and mean the same."""

import json
import re
import sqlite3
import zlib
from contextlib import closing

import pandas as pd
import pytest

from elastic_cp import Cluster, fit
from tests.cli.running import run
from tests.cluster.waiting import eventually

pytestmark = pytest.mark.parametrize("release", ["e85b66e", "fe49e0b7"], indirect=True)

CARDS = [f"RIDER-{number}-Q" for number in range(6000)]
MODES = "card,station,time:date"


def values_in(folder):
    (path,) = folder.glob("*.sqlite")
    with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True, timeout=30)) as ledger:
        return [zlib.decompress(value[1:]) for (value,) in ledger.execute("SELECT value FROM entries")]


def has_labels(folder):
    """A list in a record is longer than `filed`, and a long one has keys of its own."""
    listed = re.compile(b"RIDER-|\xa6(packed|listed)[\xa6-\xbf\xd9-\xdb]|[A-Za-z0-9+/]{4000}")
    return any(map(listed.search, values_in(folder)))


def test_labels_leave_the_ledger_and_keep_their_meaning(release, tmp_path):
    taps, listed, dark = (tmp_path / name for name in ("taps.csv", "cards.txt", "dark.csv"))
    rows = {"card": CARDS * 2, "station": ["Zoo", "Harbour", "Mill"] * 4000}
    pd.DataFrame(rows | {"time": ["2025-03-03 12:00:01"] * 6000 + ["2025-03-04 12:00:01"] * 6000}).to_csv(
        taps, index=False
    )
    listed.write_text("\n".join(CARDS[3000:]))
    dark.write_text("station,start,end\nZoo,2025-03-04 00:00,2025-03-05 00:00\n")
    at = "--cluster", (folder := tmp_path / "cluster")
    lists = "--where", f"card!={CARDS[0]}", "--leave-out", f"card={listed}", "--unknown", dark
    release.run("cluster", "up", folder, "--nodes", 2)
    try:
        release.run("dataset", "add", "taps", taps, "--modes", "card,station,time", *lists, *at)
        jobs, before = [], []
        for number, words in enumerate([(taps, *lists), ("dataset:taps", "--where", f"card!={CARDS[1]}")]):
            out = tmp_path / f"before-{number}"
            release.run("fit", *words, "--modes", MODES, "--rank", 1, "--out", out, *at)
            before.append(json.loads((out / "result.json").read_text()))
            jobs.append(before[-1]["job"])
        refused = release.run(
            "submit", taps, "--modes", MODES, "--rank", 1, "--where", "card=RIDER-X", *at
        ).strip()
        eventually(lambda: json.loads(release.run("status", refused, "--json", *at))["ended"])
        version = release.run_json("dataset", "show", "taps", *at)["version"]
        release.run("cluster", "down", folder)
        queued = release.run("submit", taps, *lists, "--modes", MODES, "--rank", 1, *at).strip()
        assert has_labels(folder)

        run("cluster", "up", folder)
        eventually(lambda: not has_labels(folder))
        with Cluster(folder) as cluster:
            for job, old in zip(jobs, before, strict=True):
                new = cluster.job(job).export(tmp_path / job).summary
                assert new.total == old["total"] and len(new.reading().where) >= len(old["options"]["where"])
                assert new.options["unknown"]["packed"] == old["options"]["unknown"]["packed"]
            assert "--where card=RIDER-X" in cluster.job(refused).status().reason
            assert cluster.job(queued).finish(tmp_path / "queued").summary.total == before[0]["total"] == 4999
            assert (dataset := cluster.dataset("taps")).show().version == version
            assert fit(dataset, 1, cluster=cluster, modes=MODES.split(",")).summary.total == 4999
            pd.DataFrame(rows | {"time": "2025-03-05 12:00:01"})[:6000].to_csv(
                more := tmp_path / "more.csv", index=False
            )
            assert dataset.add(more).rows == 3 * 2999
        assert not has_labels(folder)
    finally:
        run("cluster", "down", folder)
