"""The dashboard's and the metrics' machines, datasets and time left."""

import re
import shutil

import psutil
import pytest
from msgspec.structs import replace

from elastic_cp.client.api import machines
from elastic_cp.client.monitor import dashboard
from elastic_cp.client.monitor.metrics import of_resources
from elastic_cp.client.pages.html_pages import render
from elastic_cp.client.time_left import TimeLeft
from tests.cli.running import taps


def shown(cluster, paces=None):
    now = dashboard.take_snapshot(cluster, paces)
    page = re.sub("<.*?>", "", render("dashboard.html", now=now, refresh_s=1))
    return page, of_resources(now.machines, now.datasets, now.seconds_left, now.fits_left)


def test_a_machines_figures_are_the_systems(cluster):
    by_name = {machine.name: machine for machine in cluster.machines()}
    for node in cluster.nodes():
        machine, memory = by_name.pop(node.machine), psutil.Process(node.pid).memory_info()
        assert machine.memory_used_bytes == pytest.approx(memory.rss - memory.shared, rel=0.3)
        assert 0 < machine.disk_free_bytes < machine.disk_bytes == shutil.disk_usage(node.data_dir).total
    assert not by_name


def test_machines_in_trouble_come_first_and_are_named(cluster, monkeypatch):
    sound = replace(cluster.machines()[0], disk_bytes=100, disk_free_bytes=50, zone="a")
    changes = {
        "m10": {},
        "m9": {},
        "full": {"disk_free_bytes": 5},
        "slow": {"slow": 0.2},
        "x": {"nodes_alive": 0},
    }
    listed = sorted((replace(sound, name=name, **own) for name, own in changes.items()), key=machines._place)
    assert [machine.name for machine in listed] == ["x", "slow", "full", "m9", "m10"]
    monkeypatch.setattr(cluster, "machines", lambda: listed)
    page, metrics = shown(cluster)
    assert "Slow: slow." in page and "Nearly full disks: full." in page and "20% of the others'" in page
    assert 'elastic_cp_machine_disk_free_bytes{machine="full",zone="a"} 5.0' in metrics


def test_a_dataset_and_the_time_left(cluster, monkeypatch):
    cluster.dataset("taps").add(rows := taps(riders=50), modes=rows.column_names)
    page, metrics = shown(cluster)
    assert "taps11,500" in page and 'elastic_cp_dataset_copies{dataset="taps"} 2.0' in metrics
    job, pace = replace(cluster.jobs()[0], ended=False, state="loading", phase="shuffle"), TimeLeft()
    assert pace.seconds((job.phase, job.state, job.epoch), 0.1, dashboard.time.monotonic() - 3600) is None
    monkeypatch.setattr(cluster, "jobs", lambda: [replace(job, phase_done=0.4)])
    page, metrics = shown(cluster, paces := {job.job: pace, "ended": TimeLeft()})
    assert "left in this step" in page and list(paces) == [job.job]
    assert float(re.search(r"left_seconds\{.*\} (.*)", metrics)[1]) == pytest.approx(7200, rel=0.05)
