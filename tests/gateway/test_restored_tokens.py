"""A restore brings revoked tokens back, so none is served until the operator has confirmed the list."""

import contextlib
import http.client
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from elastic_cp import Cluster
from elastic_cp.gateway import gate
from tests.cli.running import TAP_MODES, run
from tests.cluster import spread_node
from tests.cluster.machines import Machines
from tests.cluster.test_backups import follow
from tests.cluster.waiting import eventually
from tests.gateway.site import Gateway, week


@pytest.mark.parametrize("has_a_dataset", [True, False])
def test_after_a_restore_tokens_wait_for_the_operator(tmp_path, has_a_dataset):
    path, copy = tmp_path / "cluster", tmp_path / "copy"
    try:
        with Cluster.up(path, 2) as cluster:
            if has_a_dataset:
                cluster.dataset("taps").add(week(0)[:1000], modes=TAP_MODES, no_key=True)
            secrets = [cluster.add_token(name, "operator") for name in ("leaver", "stayer")]
        follow(2, CLUSTER=path, COPY=copy)
        for mark in copy.glob("nodes/*/restored"):  # An earlier release's copy has none.
            mark.rmdir()
        run("token", "revoke", "leaver", "--cluster", path)
        follow(3, CLUSTER=path, COPY=copy)
        with Gateway(path, tmp_path) as gateway:

            def waits(answer):
                return answer.status == 401 and b"token confirm" in answer.body

            def answers():
                return [gateway.request("POST", "/v1/cluster.jobs", own) for own in secrets]

            eventually(lambda: all(map(waits, answers())))
            assert "token confirm" in run("token", "list", "--cluster", path).stderr
            eventually(lambda: not list(path.glob("nodes/*/restored")))
            if has_a_dataset:
                with Cluster(path) as cluster:
                    eventually(lambda: cluster.dataset("taps").show().restored_in)
            run("token", "revoke", "leaver", "--cluster", path)
            run("token", "confirm", "--cluster", path)
            assert gateway.request("POST", "/v1/hello", secrets[1]).status in (200, 503)
            eventually(lambda: [own.status for own in answers()] == [401, 200])
    finally:
        run("cluster", "down", path)


def test_no_token_of_a_restored_cluster_is_served_before_a_node_has_started(tmp_path):
    path, copy = tmp_path / "cluster", tmp_path / "copy"
    try:
        with Cluster.up(path, 2) as cluster:
            secret = cluster.add_token("leaver", "operator")
        follow(2, CLUSTER=path, COPY=copy)
    finally:
        run("cluster", "down", path)
    with Gateway(copy, tmp_path) as gateway:
        assert gateway.request("POST", "/v1/hello", secret).status == 401


def asked(gateway, call, secret):
    """Until it has a whole answer, since a gateway ends its calls to connect again."""

    def answer():
        with contextlib.suppress(OSError, http.client.HTTPException):
            return gateway.request("POST", f"/v1/{call}", secret)

    return eventually(answer)


def watch(gateway, secret, restore):
    """The statuses of a token's calls, from before a restore until it is told to wait for the operator."""
    seen = []

    def waits():
        seen.append((answer := asked(gateway, "hello", secret)).status)
        return b"token confirm" in answer.body

    eventually(lambda: not waits() and seen[-1] == 401)
    seen.clear()
    with ThreadPoolExecutor(1) as pool:
        restoring = pool.submit(restore)
        eventually(lambda: waits() and restoring.done(), 120)
    restoring.result()
    return set(seen)


def test_a_gateway_that_stays_up_serves_no_revoked_token_and_then_finds_the_restored_cluster(tmp_path):
    path, copy = tmp_path / "cluster", tmp_path / "copy"
    try:
        with Cluster.up(path, 2) as cluster:
            leaver, stayer = (cluster.add_token(name, "operator") for name in ("leaver", "stayer"))
        follow(2, CLUSTER=path, COPY=copy)
        run("token", "revoke", "leaver", "--cluster", path)
        with Gateway(path, tmp_path) as gateway:
            assert 200 not in watch(gateway, leaver, lambda: follow(3, CLUSTER=path, COPY=copy))
            eventually(lambda: not any((own / "restored").exists() for own in (path / "nodes").iterdir()))
            run("token", "confirm", "--cluster", path)
            eventually(lambda: b'"alive": true' in asked(gateway, "cluster.nodes", stayer).body)
    finally:
        run("cluster", "down", path)


HELD_BACK = """
import os, runpy, time
while os.path.exists({!r}):
    time.sleep(0.05)
runpy.run_module("tests.cluster.spread_node", run_name="__main__")
"""


def test_nor_does_one_of_real_machines_whose_ledger_starts_before_their_nodes(tmp_path):
    def while_stopped(block):
        for machine in machines:
            machine.stop()
        for machine in machines:
            follow(block, DATA=machine.data_dir, BACKUP=tmp_path / f"{machine.name}.tgz")
        hold.touch()
        for machine in machines:
            machine.start()
        with Cluster(machines.path) as cluster:
            cluster.wait_for_ledger(120)

    def ask(secret):
        return gateway.request("POST", "/v1/cluster.nodes", secret)

    (entry := tmp_path / "entry.py").write_text(HELD_BACK.format(str(hold := tmp_path / "hold")))
    with Machines(tmp_path, count=3, entry=[*spread_node.ENTRY[:-1], entry]) as machines:
        with Cluster(machines.path) as cluster:
            leaver, stayer = (cluster.add_token(name, "operator") for name in ("leaver", "stayer"))
        while_stopped(0)
        hold.unlink()
        machines.wait_ready()
        run("token", "revoke", "leaver", "--cluster", machines.path)
        with Gateway(machines.path, tmp_path) as gateway:
            eventually(lambda: ask(leaver).status == 401)
            while_stopped(1)
            time.sleep(gate.TRUSTED_S)  # No real restore is quicker.
            assert [ask(leaver).status for _ in range(2)] == [503, 503]
            hold.unlink()
            eventually(lambda: b"token confirm" in ask(leaver).body)

            def is_served():
                run("token", "confirm", "--cluster", machines.path)
                return b'"alive": true' in ask(stayer).body

            eventually(is_served)
