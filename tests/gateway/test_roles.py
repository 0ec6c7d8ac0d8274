"""Every route against every role."""

import pytest

from elastic_cp import Forbidden
from elastic_cp.gateway import rules, server
from elastic_cp.gateway.audit import Audit
from tests.cli.running import MODES, TAP_MODES
from tests.gateway.site import week

WHO = ("nobody", "viewer", "private-viewer", "analyst", "private-analyst", "operator")
ALL, LABELS, ANALYSTS, PRIVATE_ANALYSTS, OPERATORS = ".xxxxx", "..x.xx", "...xxx", "....xx", ".....x"
CALLS = {
    "hello": ALL,
    "cluster.wait_for_ledger": ALL,
    "cluster.job": ALL,
    "cluster.jobs": ALL,
    "cluster.overview": ALL,
    "cluster.survey": ALL,
    "cluster.nodes": ALL,
    "cluster.machines": ALL,
    "cluster.datasets": ALL,
    "dataset.show": ALL,
    "job.status": ALL,
    "job.wait": ALL,
    "job.versions": ALL,
    "job.logs": ALL,
    "job.export": ALL,
    "job.trace": LABELS,
    "cluster.submit": ANALYSTS,
    "cluster.delete": ANALYSTS,
    "cluster.delete_older_than": ANALYSTS,
    "job.cancel": ANALYSTS,
    "job.restart": ANALYSTS,
    "job.delete": ANALYSTS,
    "inspect": ANALYSTS,
    "changes": ANALYSTS,
    "score": ANALYSTS,
    "anomalies": ANALYSTS,
    "expected": PRIVATE_ANALYSTS,
    "assign": ANALYSTS,
    "verify": PRIVATE_ANALYSTS,
    "cluster.timings": OPERATORS,
    "cluster.tokens": OPERATORS,
    "cluster.add_token": OPERATORS,
    "cluster.revoke_token": OPERATORS,
    "cluster.drain": OPERATORS,
    "cluster.forget": OPERATORS,
    "cluster.refresh": OPERATORS,
    "cluster.keep_dataset_files": OPERATORS,
    "dataset.add": OPERATORS,
    "dataset.drop": OPERATORS,
    "dataset.unload": OPERATORS,
    "dataset.erase": OPERATORS,
    "dataset.reopen": OPERATORS,
    "dataset.delete": OPERATORS,
}
NOT_OFFERED = (
    "cluster.down",
    "cluster.query",
    "cluster.close",
    "cluster._submit",
    "job.finish",
    "fit",
    "erase",
)
PAGES = {
    ("GET", "/"): ALL,
    ("GET", "/metrics"): ALL,
    ("GET", "/jobs/{job}/report"): ALL,
    ("GET", "/jobs/{job}/changes"): ALL,
    ("GET", "/fit"): ANALYSTS,
    ("POST", "/fit"): ANALYSTS,
    ("POST", "/"): ALL,
    ("GET", "/sign-in"): ALL,
    ("POST", "/sign-in"): ALL,
    ("POST", "/sign-out"): "xxxxxx",
}


def marks(statuses):
    assert max(statuses) < 500
    return "".join("." if status in (401, 403) else "x" for status in statuses)


def test_the_tables_have_every_route(site, tmp_path):
    app = server.gateway(site.cluster, Audit(tmp_path / "audit"), tmp_path)
    routes = {(route.method, route.resource.canonical) for route in app.router.routes()}
    assert routes == {*PAGES, ("POST", "/v1/{name}")} and CALLS.keys() == rules.RULES.keys()


def test_every_call_against_every_role(site):
    """The calls name nothing that exists, so those that are let in end as bad input or change nothing."""
    arguments = {"cluster.keep_dataset_files": {"undo": True}}
    found = {
        call: marks([site.call(who, call, "absent", **arguments.get(call, {})).status for who in WHO])
        for call in (*CALLS, *NOT_OFFERED)
    }
    assert found == CALLS | dict.fromkeys(NOT_OFFERED, "......")


def test_every_page_against_every_role(site):
    (job := site.cluster.submit("dataset:taps", 3, modes=TAP_MODES)).wait()

    def status(method, path, who):
        token = site.tokens.get(who, who)
        form = {"body": f"token={token}", "Content_Type": "application/x-www-form-urlencoded"}
        return site.gateway.request(method, path.format(job=job.id), token, **form).status

    assert {page: marks([status(*page, who) for who in WHO]) for page in PAGES} == PAGES


def test_an_analyst_ends_only_their_own_jobs(site):
    own, others = (site.of(who).submit("dataset:taps", 2, modes=TAP_MODES) for who in ("analyst", "other"))
    assert (own.wait().submitter, others.wait().submitter) == ("analyst", "other")
    analyst = site.of("analyst")
    for act in (analyst.job(others.id).cancel, analyst.job(others.id).restart, analyst.job(others.id).delete):
        with pytest.raises(Forbidden, match="not a fit of yours"):
            act()
    site.run("analyst", "delete", own.id, others.id, status=2)
    site.run("analyst", "delete", "--older-than", "0s", status=2)
    assert {own.id, others.id} <= {each.job for each in site.cluster.jobs()}
    assert own.id in site.run("analyst", "delete", "--older-than", "0s", "--mine").stdout
    assert {own.id, others.id} & {each.job for each in site.cluster.jobs()} == {others.id}
    site.run("operator", "delete", others.id)


@pytest.mark.parametrize(
    ("who", "words"),
    [
        ("viewer", ("submit", "dataset:taps", *MODES, "--rank", 2)),
        ("private-analyst", ("submit", "dataset:taps", *MODES, "--rank", 2, "--priority")),
        ("analyst", ("submit", "dataset:taps", *MODES, "--rank", 2, "--submitter", "other")),
        ("private-analyst", ("submit", "taps", *MODES, "--rank", 2, "--no-upload")),
        ("private-analyst", ("dataset", "add", "taps", "taps")),
        ("analyst", ("dataset", "drop", "taps", "--before", "2025-03-10")),
        ("analyst", ("dataset", "delete", "taps", "--yes")),
        ("analyst", ("token", "add", "mine", "--role", "operator")),
        ("analyst", ("token", "revoke", "operator")),
        ("operator", ("cluster", "resume")),
    ],
    ids=lambda own: own if isinstance(own, str) else " ".join(map(str, own[:2])),
)
def test_what_a_role_forbids_ends_with_2_and_changes_nothing(site, who, words):
    def state():
        versions = [own.version for own in site.cluster.datasets()]
        return [each.job for each in site.cluster.jobs()], versions, site.cluster.tokens()

    before = state()
    site.run(who, *words, status=2, cwd=site.folder)
    assert state() == before


def test_an_analyst_cannot_end_the_refresh_of_an_operator_who_had_that_name(site, tmp_path):
    site.tokens["kim"] = site.cluster.add_token("kim", "operator")
    told = {"rank": 2, "until": "2025-03-09", "modes": TAP_MODES, "no_key": True}
    job = site.of("kim").refresh("kims", week(0), 1, tmp_path / "result", **told).summary.job
    site.cluster.revoke_token("kim")
    site.tokens["kim"] = site.cluster.add_token("kim", "analyst")
    assert [site.call("kim", call, job).refusal for call in ("job.cancel", "job.delete")] == ["Forbidden"] * 2
    site.cluster.dataset("kims").delete()
