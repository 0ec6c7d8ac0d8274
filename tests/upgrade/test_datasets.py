"""A release stores datasets with keys, drops, erasures and outages. They and their backup open whole."""

import contextlib
import os
import subprocess
import uuid

import numpy as np
import pandas as pd
import pytest

from elastic_cp import Cluster, fit
from tests.cli.test_docs import blocks
from tests.cluster.machines import Machines
from tests.cluster.test_backups import follow
from tests.cluster.waiting import eventually
from tests.upgrade.release import from_history

pytestmark = pytest.mark.parametrize("release", ["e85b66e", "fe49e0b7", "94699a4e"], indirect=True)

MONDAY = pd.Timestamp("2025-03-03")
KEPT_FROM = pd.Timestamp("2025-03-05")
DARK = {"station": "Zoo", "start": pd.Timestamp("2025-03-11"), "end": pd.Timestamp("2025-03-12")}
SPELLINGS = {
    "integers": lambda number: 100_000 + number,
    "padded": lambda number: f"{number:08d}",
    "uuids": lambda number: str(uuid.uuid5(uuid.NAMESPACE_OID, str(number))).upper(),
}


class Feed:
    """A dataset's input, and the rows that the dataset must have."""

    def __init__(self, folder, name):
        self.folder, self.name, self.sent = folder / "data" / name, name, []
        self.folder.mkdir(parents=True)
        self.erased = [SPELLINGS[name](number) for number in range(0, 200, 10)]

    def week(self, week):
        random = np.random.default_rng(week)
        return pd.DataFrame(
            {
                "card": [SPELLINGS[self.name](number) for number in random.integers(200, size=2000).tolist()],
                "transaction": 5000 * (week + 1) + random.permutation(2000),
                "station": random.choice(["Harbour", "Exchange", "Zoo"], 2000),
                "time": MONDAY + pd.to_timedelta(604_800 * week + random.integers(604_800, size=2000), "s"),
            }
        )

    def send(self, rows):
        self.sent.append(rows)
        rows.to_parquet(self.folder / f"{len(self.sent)}.parquet", index=False)

    def rows(self):
        rows = pd.concat(self.sent).drop_duplicates(["card", "transaction"], keep="last")
        return rows[(rows.time >= KEPT_FROM) & ~rows.card.isin(self.erased)]

    def fill(self, release, cluster):
        def change(command, *arguments):
            release.run("dataset", command, self.name, *arguments, "--cluster", cluster)

        outages, cards = (self.folder.with_suffix(suffix) for suffix in (".csv", ".txt"))
        pd.DataFrame([DARK]).to_csv(outages, index=False)
        cards.write_text("".join(f"{card}\n" for card in self.erased))
        self.send(self.week(0))
        change("add", self.folder, "--modes", "card,station,time", "--key", "card,transaction")
        self.send(self.week(1))
        self.send(self.week(0)[:100].assign(station="Northgate"))
        change("add", self.folder, "--unknown", outages)
        change("drop", "--before", KEPT_FROM.date())
        change("erase", "--labels", f"card={cards}")

    def check(self, cluster):
        rows, dataset = self.rows(), cluster.dataset(self.name)
        assert dataset.show().rows == len(rows)
        seen = rows[
            (rows.station != DARK["station"]) | ~rows.time.between(DARK["start"], DARK["end"], "left")
        ]
        result = fit(dataset, 1, cluster=cluster, modes=["card", "station", "time:date"])
        assert result.summary.total == len(seen) < len(rows)
        assert result.summary.nnz == seen.groupby(["card", "station", seen.time.dt.date]).ngroups
        for mode in ("card", "station"):
            assert set(result.factor(mode).sort_by("label").to_pydict()["label"]) == set(seen[mode])

    def check_and_go_on(self, cluster):
        """The next add has the stored files, erased riders, corrections, and late rows of dropped days."""
        self.check(cluster)
        self.send(self.week(2))
        self.send(self.week(1)[:100].assign(station="Mill Lane"))
        self.send(self.week(3)[:300].assign(time=lambda rows: rows.time - pd.Timedelta(weeks=3)))
        dataset = cluster.dataset(self.name)
        dataset.add(self.folder, settled_before=KEPT_FROM.date())  # The upgrade step.
        self.check(cluster)
        self.erased.append(SPELLINGS[self.name](7))
        dataset.erase({"card": self.erased[-2:]})
        self.check(cluster)


@pytest.mark.parametrize("spelling", SPELLINGS)
def test_a_stored_dataset_opens_whole(release, tmp_path, spelling):
    feed, folder = Feed(tmp_path, spelling), tmp_path / "cluster"
    release.run("cluster", "up", folder, "--nodes", 3)
    try:
        feed.fill(release, folder)
    finally:
        release.run("cluster", "down", folder)
    with Cluster.up(folder) as cluster, contextlib.ExitStack() as stack:
        stack.callback(cluster.down)
        feed.check_and_go_on(cluster)


def test_a_backup_by_the_releases_manual_is_restored_by_todays(release, tmp_path):
    def places(machine):
        return {"DATA": str(machine.data_dir), "BACKUP": str(tmp_path / f"{machine.name}.tgz")}

    feed, machines = Feed(tmp_path, "padded"), Machines(tmp_path)
    file, manual = tmp_path / "released.json", tmp_path / "backup.md"
    manual.write_bytes(from_history("show", release.commit, ":docs/backup.md"))
    hosts = ",".join(machine.address for machine in machines)
    release.run("cluster", "init", file, "--ledger", hosts, "--data-folder", tmp_path / "data")
    with contextlib.ExitStack() as stack:
        for machine in machines:
            stack.callback(machine.kill)
            machine.start_by_command(file, **release.environment)
        eventually(lambda: all(machine.members() for machine in machines))
        eventually(
            lambda: sum(node["alive"] for node in release.run_json("status", "--cluster", file)["nodes"]) == 3
        )
        feed.fill(release, file)
        release.run("dataset", "keep-files", "--cluster", file)
        for machine in machines:
            subprocess.run(
                ["sh", "-c", blocks(manual, "sh")[0]], env=os.environ | places(machine), check=True
            )
        release.run("dataset", "keep-files", "--undo", "--cluster", file)
        confirmed = ["--yes"] * (release.commit == "94699a4e")
        release.run("dataset", "drop", feed.name, "--before", "2025-03-14", *confirmed, "--cluster", file)
        for machine in machines:
            machine.stop()

        for machine in machines:
            follow(1, **places(machine))
        for machine in machines:
            machine.start_by_command(file)
        with Cluster(file) as cluster:
            eventually(lambda: sum(node.alive for node in cluster.nodes()) == 3)
            eventually(lambda: cluster.dataset(feed.name).show().restored_in)
            cluster.dataset(feed.name).reopen()
            feed.check_and_go_on(cluster)
