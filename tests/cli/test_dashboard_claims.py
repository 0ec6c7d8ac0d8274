"""The dashboard says what `status` does, and nothing that was not measured."""

from msgspec.structs import replace

from elastic_cp.client.wording import size
from tests.cli.running import TAP_MODES, taps
from tests.cli.test_dashboard_resources import shown


def test_notes_are_shown_and_no_speed_is_claimed(cluster, monkeypatch):
    monkeypatch.setattr(cluster, "overview", lambda: ([], ["the ledger would not outlive it"]))
    page, _ = shown(cluster)
    assert "the ledger would not outlive it" in page and "usual" not in page


def test_a_wait_and_a_time_limit_are_called_so(cluster, monkeypatch):
    cluster.submit(taps(riders=50), 1, modes=TAP_MODES, time_limit=100).wait()
    job = replace(cluster.jobs()[0], ended=False, state="running", phase="train", fit_seconds=60)
    job = replace(job, submitter="planning/north")
    queued = replace(job, job="next", state="queued", reason="waiting for job a of planning/north")
    monkeypatch.setattr(cluster, "jobs", lambda: [job, queued])
    page, _ = shown(cluster)
    assert "40.0 s until its time limit" in page and "Has waited" in page and "of planning/north" in page


def test_a_size_is_never_an_exponent():
    assert (size(999.4e6), size(999.7e6)) == ("999 MB", "1 GB")
