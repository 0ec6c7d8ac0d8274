"""The metrics that an alert would be set on, with the trouble that they are there to show."""

import asyncio
import os
import re
import signal
import threading

from aiohttp.test_utils import TestClient, TestServer

from elastic_cp import Cluster
from elastic_cp.client.monitor import dashboard
from elastic_cp.gateway import server
from elastic_cp.protocol.access import control
from tests.cli.running import ENDLESS, TAP_MODES
from tests.cluster.machines import Machines
from tests.cluster.waiting import eventually


def get(cluster, path):
    async def ask():
        async with TestClient(TestServer(server.dashboard(cluster))) as client:
            response = await client.get(path, params={"token": server.token_for(cluster.config)})
            assert response.status == 200
            return await response.text()

    return asyncio.run(ask())


def shows(cluster, *samples):
    return {f"elastic_cp_{sample}" for sample in samples} <= set(get(cluster, "/metrics").splitlines())


def test_the_dashboard_shows_a_dead_node_and_its_stall_until_it_returns(taps_csv, tmp_path):
    with Cluster.up(tmp_path, 2) as cluster:
        try:
            job = cluster.submit(taps_csv, 2, modes=TAP_MODES, **ENDLESS)
            eventually(lambda: job.status().state == "running")
            kept, lost = nodes = cluster.nodes()
            alive = {node: f'node_alive{{node="{node.id}",machine="{node.machine}"}}' for node in nodes}
            stalled = f'job_stalled{{job_id="{job.id}"}}'

            os.kill(lost.pid, signal.SIGKILL)
            samples = "up 1.0", f"{alive[kept]} 1.0", f"{alive[lost]} 0.0", f"{stalled} 1.0"
            eventually(lambda: shows(cluster, *samples, 'jobs{state="stalled"} 1.0'))
            eventually(lambda: "two machines" in get(cluster, "/"))

            Cluster.up(tmp_path).close()
            eventually(lambda: shows(cluster, f"{alive[lost]} 1.0", f"{stalled} 0.0"))
            eventually(lambda: "Recovered." in get(cluster, "/"))

            waiting = cluster.submit(taps_csv, 2, modes=TAP_MODES)
            eventually(lambda: re.search(f"Next: job <span[^>]*>{waiting.id}", get(cluster, "/")))
            assert "is down" not in get(cluster, "/")
            cluster.down()
            eventually(lambda: "The cluster is down" in get(cluster, "/"))
        finally:
            cluster.down()


def test_the_dashboard_says_when_the_ledger_does_not_answer(tmp_path, monkeypatch):
    monkeypatch.setattr(control, "LEDGER_PATIENCE_S", 1.0)
    with Machines(tmp_path, count=1, ledgers=1) as machines, Cluster(machines.path) as cluster:
        eventually(lambda: shows(cluster, "up 1.0"))
        machines[0].kill()
        assert shows(cluster, "up 0.0") and "the ledger is unavailable" in get(cluster, "/")
        machines[0].start()
        eventually(lambda: shows(cluster, "up 1.0"))


def test_a_scrape_is_answered_while_the_cluster_keeps_the_dashboard_waiting(tmp_path, monkeypatch):
    answered = threading.Event()

    async def scrape(cluster):
        async with TestClient(TestServer(server.dashboard(cluster))) as client:
            response = await client.get("/metrics", params={"token": server.token_for(cluster.config)})
            answered.set()
            return await response.text()

    monkeypatch.setattr(dashboard, "ANSWER_WITHIN_S", 0.1)
    with Cluster.up(tmp_path, 2) as cluster:
        try:
            monkeypatch.setattr(cluster, "jobs", lambda: answered.wait() and [])
            assert "elastic_cp_up 0.0" in asyncio.run(scrape(cluster)).splitlines()
        finally:
            cluster.down()
