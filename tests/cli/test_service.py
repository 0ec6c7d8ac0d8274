"""A standing cluster that several analysts share."""

import getpass
import json
import os
import shutil
import signal
import urllib.error
import urllib.request
from pathlib import Path
from subprocess import PIPE, Popen

import pytest

from elastic_cp import Cluster, InputError, Result, verify
from elastic_cp.client.monitor.dashboard import take_snapshot
from elastic_cp.client.pages.html_pages import render
from tests.cli.running import COMMAND, ENDLESS, MODES, TAP_MODES, read_until, run, run_json, start, taps
from tests.cluster.waiting import eventually, found_in


@pytest.fixture
def at(cluster):
    yield "--cluster", cluster.config.path.parent
    for status in cluster.jobs():
        cluster.job(status.job).delete()


def running_job(cluster, path):
    job = cluster.submit(path, 2, modes=TAP_MODES, **ENDLESS)
    eventually(lambda: job.status().state == "running")
    return job


def test_a_job_from_submit_to_a_shared_export(at, taps_csv, tmp_path):
    job = run("submit", taps_csv, *MODES, "--rank", 3, *at).stdout.strip()
    run("wait", job, *at)
    status, versions = run_json("status", job, *at), run_json("versions", job, *at)
    assert (status["state"], status["version"]) == ("converged", versions[-1]["version"])
    assert job in run("jobs", *at).stdout
    assert "converged" in run("logs", job, *at).stdout
    run("trace", job, *at, "--out", tmp_path / "trace.json")
    spans = {event["name"] for event in json.loads((tmp_path / "trace.json").read_text())["traceEvents"]}
    assert {"shuffle", "Shuffle", "train", "exchange", "save"} <= spans

    summary = run_json("export", job, *at, "--out", tmp_path / "shared", "--omit-mode", "card")
    assert (summary["fit"], summary["omitted_modes"]) == (versions[-1]["fit"], ["card"])
    run("report", tmp_path / "shared")
    assert sorted(os.listdir(tmp_path / "shared/factors")) == ["fare", "hour-of-week", "station"]
    assert "without the mode" in run("verify", tmp_path / "shared", taps_csv, status=2).stderr
    for mistake in (("--omit-mode", "rider"), ("--version", 99)):
        run("export", job, *at, "--out", tmp_path / "never", *mistake, status=2)
    assert sorted(os.listdir(tmp_path)) == ["shared", "trace.json"]
    assert "no job" in run("status", "unknown", *at, status=2).stderr


def test_an_add_can_have_priority_and_a_submitter(cluster, at, taps_csv):
    options = "--modes", "card,station,fare", "--count-rows", "--no-key", "--priority", "--submitter", "timer"
    status = cluster.job(run_json("dataset", "add", "urgent", taps_csv, *options, *at)["job"]).status()
    cluster.dataset("urgent").delete()
    assert (status.state, status.submitter, status.priority) == ("converged", "timer", True)


def test_jobs_queue_and_one_ending_badly_does_not_touch_the_next(cluster, at, taps_csv):
    first, *others = [running_job(cluster, taps_csv) for _ in range(3)]
    bad, good = cluster.submit(taps_csv, 3), cluster.submit(taps_csv, 3, modes=TAP_MODES, name="Zoë's <b>")
    eventually(lambda: bad.status().ended)  # Its columns are checked before its turn comes.
    assert [status.state for status in cluster.jobs()] == ["running"] * 3 + ["failed", "queued"]
    eventually(lambda: good.status().queue_place == 1)
    why = "waiting for one of 3 jobs to end, 3 of them its submitter's"
    lines = [
        f"job {good.id}: queued, place 1, {why}",
        "name: Zoë's <b>",
        f"submitted by: {getpass.getuser()}",
    ]
    assert run("status", good.id, *at).stdout.splitlines() == lines
    assert run_json("status", first.id, *at)["machines"] == sorted({n.machine for n in cluster.nodes()})
    assert "one line" in run("submit", taps_csv, "--rank", 3, "--name", "a\nb", *at, status=2).stderr
    nodes = run_json("status", *at)["nodes"]
    assert {role for node in nodes for role in node["roles"]} == {"coordinator", "owner", "worker"}
    assert all(node["alive"] and Path(node["data_dir"]).is_dir() for node in nodes)

    for options, by in ((["--submitter", "Zoë"], "Zoë"), (["--priority"], "with priority")):
        passing = run("submit", taps_csv, *MODES, "--rank", 2, *options, *at).stdout.strip()
        assert cluster.job(passing).wait().state == "converged" and good.status().state == "queued"
        assert run("status", passing, *at).stdout.splitlines()[1].endswith(by)

    run("cancel", first.id, *at)
    assert "cancelled" in run("wait", first.id, *at, status=1).stderr
    assert "raw timestamps" in run("wait", bad.id, *at, status=2).stderr
    assert good.wait().state == "converged"
    assert [job.cancel().state for job in others] == ["cancelled"] * 2


def test_restart_reads_the_corrected_input(cluster, at, tmp_path):
    path = tmp_path / "taps.csv"
    path.write_text("card,stop,count\na,b,-1\n")
    job = cluster.submit(path, 1)
    with pytest.raises(InputError, match="negative"):
        job.wait()
    path.write_text("card,stop,count\na,b,1\nc,d,2\n")
    run("restart", job.id, *at)
    assert run_json("wait", job.id, *at, "--out", tmp_path / "out")["nnz"] == 2


def test_ctrl_c_says_how_to_reattach_and_leaves_the_job(cluster, at, taps_csv):
    job = running_job(cluster, taps_csv)
    with start("wait", job.id, *at) as process:
        read_until(process, "running")
        process.send_signal(signal.SIGINT)
        said = process.stderr.read()
    assert f"elastic-cp wait {job.id}" in said and f"elastic-cp cancel {job.id}" in said
    assert (process.returncode, job.status().state) == (130, "running")


def test_uploaded_input_and_a_warm_start_outlive_their_folders(cluster, at, taps_csv, tmp_path):
    cold = cluster.submit(taps_csv, 3, modes=TAP_MODES)
    cold.wait()
    earlier = cold.export(tmp_path / "earlier")
    leaders = earlier.labels("station").take(earlier.matrix("station").argmax(axis=0))
    with pytest.raises(InputError, match="--rank 3"):
        cluster.submit(taps_csv, 4, modes=TAP_MODES, warm_start=earlier)

    blocker = running_job(cluster, taps_csv)
    warm = cluster.submit(taps(week=1), 3, modes=TAP_MODES, warm_start=earlier)
    shutil.rmtree(earlier.path)
    blocker.cancel()
    warm.wait()
    result = warm.export(tmp_path / "next")
    assert verify(result, taps(week=1)).agrees
    assert result.labels("station").take(result.matrix("station").argmax(axis=0)) == leaders
    cards = result.labels("card").to_pylist()
    assert "C000659" in cards and "C000000" not in cards
    assert max(result.summary.similarities) >= 0.995 and "What changed" in result.report().read_text()

    shared = warm.export(tmp_path / "shared", omit=["station"])
    assert sorted(os.listdir(shared.path / "previous")) == ["fare.parquet", "hour-of-week.parquet"]
    assert "Harbour" not in shared.report().read_text()


def test_jobs_survive_a_restart_and_a_stall_gives_status_4(taps_csv, tmp_path):
    folder = tmp_path / "cluster"
    at = "--cluster", folder
    run("cluster", "up", folder, "--nodes", 2)
    try:
        with Cluster(folder) as cluster:
            done = cluster.submit(taps_csv, 3, modes=TAP_MODES)
            done.wait()
            interrupted = running_job(cluster, taps_csv)
            queued = cluster.submit(taps_csv, 3, modes=TAP_MODES)
            run("cluster", "down", folder)
            assert interrupted.status().state == "stalled"
            for job in (interrupted, done):
                run("wait", job.id, *at, "--stall-timeout", 0.2, "--out", tmp_path / "no", status=4)
            epoch = interrupted.status().epoch

            run("cluster", "up", folder)
            eventually(lambda: (now := interrupted.status()).state == "running" and now.epoch > epoch)
            interrupted.cancel()
            assert queued.wait().state == "converged"
            assert verify(done.export(tmp_path / "out"), taps_csv).agrees
    finally:
        run("cluster", "down", folder)
    assert Result(tmp_path / "out").converged and not (tmp_path / "no").exists()


def test_delete_reaches_a_node_that_returns_later(cluster, at, taps_csv):
    job = cluster.submit(taps_csv, 3, modes=TAP_MODES, upload=True)
    job.wait()

    def holders():
        return [node for node in cluster.nodes() if found_in(node.data_dir, f"**/{job.id}")]

    absent = holders()[-1]
    os.kill(absent.pid, signal.SIGKILL)
    run("delete", job.id, *at)
    eventually(lambda: [node.id for node in holders()] == [absent.id])
    run("cluster", "up", at[1])
    eventually(lambda: not holders())
    assert "deleted" in run("status", job.id, *at, status=2).stderr


def test_the_dashboard_answers_only_holders_of_its_token(cluster, at, taps_csv):
    def get(url, **headers):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(urllib.request.Request(url, headers=headers)) as response:
            return response.read().decode()

    job = running_job(cluster, taps_csv)
    with Popen([*COMMAND, "dashboard", *at, "--port", "0"], stdout=PIPE, text=True) as server:
        try:
            page = server.stdout.readline().split()[-1]
            root, token = page.split("?token=")
            assert root.startswith("http://127.0.0.1:")
            assert job.id in get(page) and "node-2" in get(page)
            due = {'elastic_cp_jobs{state="running"} 1.0', f'elastic_cp_job_stalled{{job_id="{job.id}"}} 0.0'}
            # On a busy host a node or the leader is late now and then, which rightly shows as a stall.
            eventually(lambda: due <= {*get(f"{root}metrics", Authorization=f"Bearer {token}").splitlines()})
            for url in (root, f"{root}metrics", f"{root}?token=wrong"):
                with pytest.raises(urllib.error.HTTPError, match="401"):
                    get(url)
        finally:
            server.terminate()


def test_the_dashboard_quotes_no_input(cluster, tmp_path):
    (tmp_path / "bad.csv").write_text(
        "card,station,count\n" + "a,b,1\nc,d,2\n" * 50 + "e,f,ann@example.org\n"
    )
    job = cluster.submit(tmp_path / "bad.csv", 1)
    with pytest.raises(InputError, match="ann@example"):
        job.wait()
    page = render("dashboard.html", now=take_snapshot(cluster), refresh_s=1)
    assert "bad input" in page and "ann@example" not in page


def test_a_file_too_large_to_send_is_refused_unread_and_leaves_no_job(cluster, tmp_path):
    before = cluster.jobs()
    with open(tmp_path / "large.csv", "w") as file:
        file.write("a,b\n" + "1,2\n" * 100_000)
        file.truncate(1 << 40)  # Sparse. Reading it all would outlast the test's time limit.
    with pytest.raises(InputError, match=r"large\.csv: its 1,099,511,627,776 bytes are over the 1 GiB"):
        cluster.submit(tmp_path / "large.csv", 3, upload=True)
    assert [status.job for status in cluster.jobs()] == [status.job for status in before]
