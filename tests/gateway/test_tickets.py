"""Every call that changes something, delivered late and twice, takes effect once and on what it meant."""

import contextlib
import functools
import os
import random
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import elastic_cp
from elastic_cp import Cluster, ElasticError, Forbidden, InputError
from elastic_cp.client.remote import wire
from elastic_cp.client.remote.connection import Connection
from elastic_cp.gateway import rules
from tests.cli.running import ENDLESS, TAP_MODES
from tests.cluster.waiting import eventually
from tests.gateway.site import COLUMNS, Gateway, week

ONLY_READ = {
    *("hello", "inspect", "anomalies", "expected", "verify", "dataset.show"),
    *(f"job.{name}" for name in ("status", "wait", "versions", "logs", "export", "trace")),
    *(f"cluster.{name}" for name in ("wait_for_ledger", "job", "jobs", "overview", "survey", "nodes")),
    *(f"cluster.{name}" for name in ("machines", "datasets", "timings", "tokens")),
}
QUESTIONS = {name for name, meant in wire.TICKETED.items() if meant == "question"}
CALL = Connection.call


class GivenUp(Exception):
    pass


@contextlib.contextmanager
def intercepted(name, deliver):
    """In place of that call, `deliver` gets a function that sends its attempt of a given number."""

    def call(connection, own, sent, files, patience_s, on_event, on_reply):
        def send(attempt, to=connection, on_event=on_event, on_reply=on_reply):
            return CALL(to, own, replace(sent, attempt=attempt), files, patience_s, on_event, on_reply)

        return deliver(send) if own == name else send(0)

    with mock.patch.object(Connection, "call", call):
        yield


class Story:
    """Each method makes an object, and returns the call that changes it, and what makes a namesake of it.

    The call is given a client. The namesake is such that the call would change it, were it made anew.
    """

    def __init__(self, site, folder):
        self.site, self.keys, self.folder, self.dataset = (
            site,
            site.cluster,
            folder,
            site.cluster.dataset("d"),
        )
        self.weeks = [folder / f"week-{number}.parquet" for number in range(2)]
        for number, path in enumerate(self.weeks):
            pq.write_table(week(number)[::10], path)
        self.monday = week(1)["tapped_at"][0].as_py().date()

    def state(self):
        control, run = self.keys._control, self.keys._run
        jobs = eventually(lambda: self._settled(run(control.registry.jobs())))[0]
        roster = run(control.registry.roster())
        return (
            {own.id: (own.restarts, own.state == "cancelled") for own in jobs if own.state != "failed"},
            {own.name: own.version for own in run(control.registry.datasets()) if own.name == "d"},
            (self.keys.tokens(), run(control.registry.files_kept()), roster.drained, sorted(roster.members)),
        )

    def _settled(self, jobs):
        users = [own for own in jobs if own.spec.submitter]  # The cluster has jobs of its own.
        return all(own.ended or not own.change for own in jobs) and [users]

    def clear(self):
        for job in self.keys.jobs():
            self.keys.delete(job.job)

    def new_dataset(self, weeks=2):
        with contextlib.suppress(InputError):
            self.dataset.delete()
        self.dataset.add(self.weeks[:weeks], modes=COLUMNS, no_key=True)

    def _of_dataset(self, call, weeks=2):
        self.new_dataset(weeks)
        return call, lambda: self.new_dataset(weeks)

    def _job(self):
        return self.keys.submit("dataset:taps", 2, modes=TAP_MODES, **ENDLESS)

    def dataset_add(self):
        return self._of_dataset(lambda own: own.dataset("d").add(self.weeks[1]), 1)

    def dataset_drop(self):
        return self._of_dataset(lambda own: own.dataset("d").drop(self.monday, yes=True))

    def dataset_unload(self):
        return self._of_dataset(lambda own: own.dataset("d").unload(self.monday))

    def dataset_erase(self):
        card = week(0)["card"][0].as_py()
        return self._of_dataset(lambda own: own.dataset("d").erase({"card": [card]}))

    def dataset_reopen(self):
        return self._of_dataset(lambda own: own.dataset("d").reopen())

    def dataset_delete(self):
        return self._of_dataset(lambda own: own.dataset("d").delete())

    def cluster_refresh(self):
        def refresh(own):
            told = {"rank": 2, "until": self.monday, "modes": TAP_MODES, "keep": True, "overwrite": True}
            return own.refresh("d", self.weeks[1], 1, self.folder / "result", **told).summary.job

        return self._of_dataset(refresh, 1)

    def cluster_submit(self):
        return lambda own: own.submit(self.weeks[0], 2, modes=TAP_MODES).id, self.clear

    def job_cancel(self):
        job = self._job()
        return lambda own: own.job(job.id).cancel().job, job.restart

    def job_restart(self):
        (job := self._job()).cancel()
        return lambda own: own.job(job.id).restart().job, lambda: (job.restart(), job.cancel())

    def job_delete(self):
        stand_in = functools.cache(lambda own, job=self._job().id: own.job(job))  # noqa: B008
        return lambda own: stand_in(own).delete(), self.clear

    def cluster_delete(self):
        job = self._job()
        return lambda own: own.delete(job.id), self.clear

    def cluster_delete_older_than(self):
        self._job().cancel()
        return lambda own: own.delete_older_than("0s"), lambda: (self.clear(), self._job().cancel())

    def cluster_add_token(self):
        def revoke():
            with contextlib.suppress(InputError):
                self.keys.revoke_token("new")

        revoke()
        return lambda own: own.add_token("new", "viewer"), revoke

    def cluster_revoke_token(self):
        def renew():
            with contextlib.suppress(InputError):
                self.keys.revoke_token("old")
            self.keys.add_token("old", "viewer")

        renew()
        return lambda own: own.revoke_token("old"), renew

    def cluster_keep_dataset_files(self):
        self.keys.keep_dataset_files()
        return lambda own: own.keep_dataset_files(undo=True), self.keys.keep_dataset_files

    def cluster_drain(self):
        node = self.keys.nodes()[-1].id
        return lambda own: own.drain(node), lambda: self.keys.drain(node, undo=True)

    def cluster_forget(self):
        def start_and_kill():
            Cluster.up(self.site.folder / "cluster", 3).close()
            os.kill((node := max(self.keys.nodes(), key=lambda own: own.id)).pid, signal.SIGKILL)
            eventually(lambda: not max(self.keys.nodes(), key=lambda own: own.id).alive)
            return node.id

        node = start_and_kill()
        return lambda own: own.forget(node, lose_files=True), start_and_kill


NAMELESS = {"cluster.submit", "cluster.add_token", "cluster.drain"}
"""They mean no object that could be replaced, so one that was given up may still take effect, once."""
CHANGES = sorted(wire.TICKETED.keys() - QUESTIONS)


def test_every_call_has_a_ticket_or_only_reads():
    assert wire.TICKETED.keys() == rules.RULES.keys() - ONLY_READ


@pytest.fixture(scope="module")
def second(site, tmp_path_factory):
    with Gateway(site.folder / "cluster", tmp_path_factory.mktemp("second")) as gateway:
        yield gateway


@pytest.mark.parametrize("name", CHANGES)
def test_late_and_repeated_calls_take_effect_once_on_what_they_meant(site, second, tmp_path, name):
    story, rng = Story(site, tmp_path), random.Random(f"{os.environ.get('SEED', 1)} {name}")
    faults = ["delayed", "answer lost", "revoked", *["given up"] * (name not in NAMELESS)]
    rng.shuffle(faults)
    for number, fault in enumerate(faults):
        holder = f"{name}-{number}"
        site.tokens[holder] = site.cluster.add_token(holder, "operator")
        gateways = [site.of(holder), site.of(holder, second.address)]
        suffer(story, name, fault, holder, rng.sample(gateways, 2), rng)
    story.clear()
    site.cluster.keep_dataset_files(undo=True)


def suffer(story, name, fault, holder, gateways, rng):
    (call, make_namesake), held, first = getattr(story, name.replace(".", "_"))(), [], []

    def deliver(send):
        held.append(functools.partial(send, 0, gateways[1]._connection, lambda _: None, lambda *_: None))
        if fault in ("given up", "revoked"):
            raise GivenUp
        if fault == "answer lost":
            first.extend([send(0), story.state()])
        answer = send(1)
        if first:
            assert story.state() == first[1]
            assert getattr(answer, "job", repr(answer)) == getattr(first[0], "job", repr(first[0]))
        return answer

    before = story.state()
    with intercepted(name, deliver), contextlib.suppress(GivenUp):
        call(gateways[0])
        assert story.state() != before
    if fault == "revoked":
        gateways[1].jobs()  # So that gateway still trusts the token, and only the ledger can refuse it.
        story.keys.revoke_token(holder)
    else:
        make_namesake()
    before = story.state()
    for _ in range(rng.randint(1, 2)):
        with pytest.raises(Forbidden) if fault == "revoked" else contextlib.suppress(ElasticError):
            try:
                held[0]()
            except InputError as error:  # The leader passes on only a refusal's text.
                raise Forbidden(str(error)) if "revoked" in str(error) else error from None
        assert story.state() == before, fault


def test_a_call_that_was_refused_does_not_take_effect_later(site):
    held = []
    site.cluster.add_token("taken", "viewer")
    delayed = intercepted("cluster.add_token", lambda send: (held.append(send), send(1)))
    with delayed, pytest.raises(InputError, match="already"):
        site.of("operator").add_token("taken", "operator")
    site.cluster.revoke_token("taken")
    with pytest.raises(InputError, match="answered before"):
        held[0](0)
    assert "taken" not in [own.name for own in site.cluster.tokens()]


def test_a_repeat_gets_its_job_though_the_call_would_now_be_refused(site, tmp_path):
    (story := Story(site, tmp_path)).new_dataset()

    def deliver(send):
        first = send(0)
        story.dataset.delete()
        assert send(1) == first
        return first

    with intercepted("dataset.drop", deliver):
        assert site.of("operator").dataset("d").drop(story.monday, yes=True).dropped


def test_attempts_of_a_question_share_no_job_and_leave_none(site, tmp_path):
    """The first attempt is cut off once its job is made, and ends while the second is under way."""
    result = elastic_cp.fit("dataset:taps", 2, tmp_path / "r", cluster=site.cluster, modes=TAP_MODES)
    before, seen = {own.job for own in site.cluster.jobs()}, []

    def cut(event):
        if event.status:
            seen.append(event.status.job)
            raise GivenUp

    def deliver(send):
        with pytest.raises(GivenUp):
            send(0, on_event=cut)
        return send(1, on_event=lambda event: event.status and seen.append(event.status.job))

    with intercepted("score", deliver):
        elastic_cp.score(result, "dataset:taps", cluster=site.of("operator"))
    assert len(set(seen)) == 2
    eventually(lambda: {own.job for own in site.cluster.jobs()} == before)


def test_two_copies_of_one_attempt_leave_each_others_job_alone(site, tmp_path):
    result = elastic_cp.fit("dataset:taps", 2, tmp_path / "r", cluster=site.cluster, modes=TAP_MODES)

    def deliver(send):
        with ThreadPoolExecutor(1) as pool:
            copies = []

            def double(event):
                if event.status and not copies:
                    copies.append(pool.submit(send, 1))

            answer = send(1, on_event=double)
            copies[0].result()
        return answer

    with intercepted("score", deliver):
        elastic_cp.score(result, "dataset:taps", cluster=site.of("operator"))


def test_a_form_sent_again_starts_another_fit_only_with_other_entries(site):
    token, before = site.tokens["analyst"], len(site.cluster.jobs())
    page = site.gateway.request("GET", "/fit", token).body.decode()
    ticket = re.search('name="ticket" value="(.*?)"', page)[1].replace(" ", "+")
    for rank, count in ((1, 1), (1, 1), (2, 2), (1, 2)):
        body, kind = f"dataset=taps&rank={rank}&ticket={ticket}", "application/x-www-form-urlencoded"
        assert site.gateway.request("POST", "/fit", token, body, Content_Type=kind).status == 303
        assert len(site.cluster.jobs()) == before + count


def test_an_analyst_may_delete_a_deleted_job(site):
    job = site.of("analyst").submit("dataset:taps", 2, modes=TAP_MODES)
    job.delete()
    job.delete()
    site.of("analyst").delete(job.id)
