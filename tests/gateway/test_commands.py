"""The commands and the Python interface do through a gateway what they do with the cluster's keys."""

import asyncio
import json
import warnings
from datetime import timedelta

import pyarrow.csv
import pyarrow.parquet as pq
import pytest

import elastic_cp
from elastic_cp import Cluster, Forbidden, InputError, LargeDrop, Result, Stalled
from elastic_cp.cluster import setup
from elastic_cp.protocol.access.uploader import Uploader
from tests.cli.running import MODES, TAP_MODES, run, with_outage
from tests.cluster.waiting import eventually
from tests.gateway.site import CARD, COLUMNS, Gateway, week

FIRST_WEEKS = {"since": "2025-03-03", "until": "2025-03-23"}
LAST_WEEK = {"since": "2025-03-24", "until": "2025-03-30"}


def test_an_operator_keeps_a_dataset(site, tmp_path):
    (folder := tmp_path / "feed").mkdir()
    pq.write_table(week(0), folder / "0.parquet")
    site.run("operator", "dataset", "add", "feed", "feed", *MODES, "--no-key", cwd=tmp_path)
    pq.write_table(week(1), folder / "1.parquet")
    changed = site.cluster.dataset("feed").add(folder)
    assert (changed.files_added, changed.files_passed_over) == (1, 1), (
        "it knows the file by the client's path"
    )

    pq.write_table(week(2), folder / "2.parquet")
    weekly = "refresh", "feed", folder, "--weeks", 3, "--until", "2025-03-23", *MODES, "--rank", 3
    for added in ("files added 1", "files in already 3"):
        assert added in site.run("operator", *weekly, "--out", tmp_path / "result").stdout
    assert Result(tmp_path / "result").summary.total == 3 * len(week(0))

    dataset = site.of("operator").dataset("feed")
    assert dataset.add(week(3)).rows == 4 * len(week(0))
    (tmp_path / "cards.txt").write_text("C000200\n")
    site.run("operator", "dataset", "erase", "feed", "--labels", f"card={tmp_path / 'cards.txt'}")
    with pytest.raises(LargeDrop):
        dataset.drop("2025-03-30")
    assert (
        dataset.show().erased_rows > 0
        and dataset.show().columns == site.cluster.dataset("feed").show().columns
    )
    site.run("operator", "dataset", "delete", "feed")

    done = [
        (own["token"], own["call"], own["of"]) for own in site.gateway.entries() if own["outcome"] == "done"
    ]
    assert {("operator", f"dataset.{call}", "feed") for call in ("add", "erase", "delete")} <= set(done)
    assert not CARD.search(site.gateway.audit.read_bytes())


def test_the_commands_for_jobs(site, tmp_path):
    job = site.run("analyst", "submit", "dataset:taps", *MODES, "--rank", 3).stdout.strip()
    assert "converged" in site.run("viewer", "wait", job).stdout
    for words in (("status", job), ("versions", job), ("dataset", "list"), ("dataset", "show", "taps")):
        direct = run(*words, "--json", "--cluster", site.folder / "cluster").stdout
        assert json.loads(site.run("viewer", *words, "--json").stdout) == json.loads(direct)
    assert job in site.run("viewer", "jobs").stdout and "node-1" in site.run("viewer", "status").stdout
    assert "converged at version" in site.run("viewer", "logs", job).stdout
    site.run("operator", "trace", job, "--out", tmp_path / "trace.json")
    assert json.loads((tmp_path / "trace.json").read_text())["traceEvents"]
    site.run("private-viewer", "export", job, "--out", tmp_path / "whole")
    assert elastic_cp.verify(tmp_path / "whole", site.folder / "taps").agrees
    site.run("viewer", "export", job, "--out", tmp_path / "whole", status=2)
    assert any(own["token"] == "private-viewer" and own["of"] == job for own in site.gateway.entries())
    assert job in site.of("analyst").delete_older_than(timedelta(0), mine=True)


def test_questions_get_the_answers_that_the_keys_get(site, tmp_path):
    remote = site.of("private-analyst")
    assert isinstance(remote, Cluster)
    result = elastic_cp.fit("dataset:taps", 3, modes=TAP_MODES, cluster=remote, **FIRST_WEEKS)
    pq.write_table(with_outage(week(3)), later := tmp_path / "later.parquet")

    def answers(cluster, folder):
        found = elastic_cp.anomalies(result, later, ["station", "weekday"], cluster=cluster)
        assert found[0].labels == {"station": "Mill Lane", "weekday": 2}
        elastic_cp.assign(result, "dataset:taps", out=folder / "cards", cluster=cluster, **LAST_WEEK)
        table = elastic_cp.changes(result, later, by="station", out=folder / "changes.csv", cluster=cluster)
        return (
            [(own.labels, own.observed) for own in found],
            sorted(pq.read_table(folder / "cards")["label"].to_pylist()),
            (table["after"], table.schema.metadata, pyarrow.csv.read_csv(folder / "changes.csv")["label"]),
            elastic_cp.expected(result, ["station"], beside="dataset:taps", cluster=cluster, **LAST_WEEK),
            elastic_cp.verify(result, "dataset:taps", cluster=cluster).agrees,
            elastic_cp.inspect(later, modes=TAP_MODES, cluster=cluster).files,
            elastic_cp.score(result, week(3), cluster=cluster).nnz,
        )

    for name in ("remote", "direct"):
        (tmp_path / name).mkdir()
    assert answers(remote, tmp_path / "remote") == answers(site.cluster, tmp_path / "direct")


def test_an_analyst_goes_from_week_to_week(site, tmp_path):
    analyst = site.of("analyst")
    first = elastic_cp.fit("dataset:taps", 3, modes=TAP_MODES, cluster=analyst, **FIRST_WEEKS)
    second = elastic_cp.fit("dataset:taps", warm_start=first, cluster=analyst, **LAST_WEEK)
    assert (
        second.exported_modes == ("station", "hour-of-week", "fare")
        and min(second.summary.similarities) > 0.9
    )
    pq.write_table(with_outage(week(3)), later := tmp_path / "later.parquet")
    with warnings.catch_warnings(record=True) as notes:
        assert (
            elastic_cp.changes(first, later, by="station", cluster=analyst)["label"][0].as_py() == "Mill Lane"
        )
        assert (
            elastic_cp.changes(first, "dataset:taps", by="fare", cluster=analyst, **LAST_WEEK).num_rows == 2
        )
        found = elastic_cp.anomalies(first, later, ["station", "weekday"], cluster=analyst)
    assert found[0].labels["station"] == "Mill Lane", notes
    assert elastic_cp.score(first, "dataset:taps", cluster=analyst, **LAST_WEEK).fit > 0.1
    analyst.delete(first.summary.job)
    with pytest.raises(InputError, match="only while its job is kept"):
        analyst.submit("dataset:taps", warm_start=first)


def test_an_analyst_fits_their_own_files_with_any_option(site, tmp_path):
    pyarrow.csv.write_csv(week(0).rename_columns(["card", "gate", *COLUMNS[2:]]), tmp_path / "own.csv")
    (tmp_path / "staff.txt").write_text("C000001\n")
    (tmp_path / "outages.csv").write_text("gate,start,end\nZoo,2025-03-08 00:00,2025-03-09 00:00\n")
    lists = "--leave-out", "card=staff.txt", "--unknown", "outages.csv", "--public", "gate"
    words = "fit", "own.csv", "--modes", "card,gate,tapped_at:hour-of-week", "--rank", 3
    site.run("analyst", *words, *lists, "--out", "result", cwd=tmp_path)
    result = Result(tmp_path / "result")
    assert result.shape[0] == 599 and result.summary.unknown_in and "Zoo" in result.labels("gate").to_pylist()
    assert site.of("other").job(result.summary.job).export(tmp_path / "other").exported_modes == (
        "hour-of-week",
    )

    (tmp_path / "bad.csv").write_text(
        "card,station,count\n" + "a,b,1\nc,d,2\n" * 50 + "e,f,ann@example.org\n"
    )
    said = site.run("analyst", "fit", "bad.csv", "--rank", 1, "--out", "no", status=2, cwd=tmp_path).stderr
    assert f"error: {tmp_path / 'bad.csv'}" in said and "ann@example.org" in said


def test_tokens_are_listed_without_their_secrets(site):
    at = "--cluster", site.folder / "cluster"
    (secret,) = run("token", "add", "ann", "--role", "analyst", "--public", "Origin", *at).stdout.splitlines()
    run("token", "add", "ann", "--role", "viewer", *at, status=2)
    listed = site.run("operator", "token", "list").stdout
    assert "ann" in listed and "origin" in listed and site.call(secret, "hello").status == 200
    stored = b"".join(
        path.read_bytes() for path in (site.folder / "cluster").glob("ledger*") if path.is_file()
    )
    assert secret not in repr(site.cluster.tokens()) and secret.encode() not in stored
    site.run("operator", "token", "revoke", "ann")
    run("token", "revoke", "ann", *at, status=2)


def test_a_token_goes_only_over_tls_or_loopback(site, tmp_path, monkeypatch):
    with pytest.raises(InputError, match="in the clear"):
        site.of("viewer", "http://gateway.invalid:7391")
    monkeypatch.delenv("ELASTIC_CP_TOKEN", raising=False)
    with pytest.raises(Forbidden, match="set ELASTIC_CP_TOKEN"):
        Cluster(site.gateway.address)

    keys, strangers = (setup.init(tmp_path / own / "cluster.json", ["alpha"], [], 7400).keys for own in "ab")
    (both := tmp_path / "both.pem").write_bytes(keys.certificate.read_bytes() + keys.private_key.read_bytes())
    with Gateway(site.folder / "cluster", tmp_path, "--certificate", both) as gateway:
        assert gateway.address.startswith("https://")
        for authority in ("", strangers.authority):
            monkeypatch.setenv("ELASTIC_CP_AUTHORITY", str(authority))
            with pytest.raises(InputError, match="cannot trust"):
                site.of("viewer", gateway.address).datasets()
        monkeypatch.setenv("ELASTIC_CP_AUTHORITY", str(keys.authority))
        assert site.of("viewer", gateway.address).datasets()[0].name == "taps"
    with pytest.raises(Stalled, match="no answer from"):
        site.of("viewer", gateway.address).wait_for_ledger(0)


def test_a_dataset_names_its_running_change_and_calls_no_erasure_complete_meanwhile(site, monkeypatch):
    dataset = site.cluster.dataset("erased")
    dataset.add(week(0), modes=TAP_MODES, no_key=True)
    dataset.erase({"card": ["C000001"]})
    eventually(lambda: "erasure: complete" in site.run("viewer", "dataset", "show", "erased").stdout)
    send = Uploader.send_lists

    async def then_stop(*own):
        sent = await send(*own)
        await asyncio.to_thread(site.cluster.down)
        return sent

    monkeypatch.setattr(Uploader, "send_lists", then_stop)
    try:
        with pytest.raises(Stalled):
            dataset.erase({"card": ["C000002"]}, stall_timeout=1)
        (job,), said = dataset.show().changing, site.run("viewer", "dataset", "show", "erased").stdout
        assert f"under way: dataset erase, as job {job}" in said and f"pending on job {job}" in said
    finally:
        Cluster.up(site.folder / "cluster").close()
