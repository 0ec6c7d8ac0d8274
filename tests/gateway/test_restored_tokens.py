"""A restore brings revoked tokens back, so none is served until the operator has confirmed the list."""

import pytest

from elastic_cp import Cluster
from tests.cli.running import TAP_MODES, run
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
            eventually(lambda: [own.status for own in answers()] == [401, 200])
    finally:
        run("cluster", "down", path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a node that starts marks the tokens")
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
