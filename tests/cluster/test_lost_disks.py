"""When hosts answer without the disks that they voted with, the logs that are left may lag, or be undone."""

import json
import os
import re
import shutil

import pytest
from msgspec.structs import replace

from elastic_cp.cluster.ledger import bootstrap, lineages, operator_commands, restart_rules
from elastic_cp.cluster.ledger.bootstrap import Standing
from elastic_cp.cluster.ledger.etcd_log import Position
from elastic_cp.errors import ElasticError
from tests.cluster.machines import Machines, member_folder
from tests.cluster.test_ledger_disks import advice, kill, start
from tests.cluster.test_ledger_seats import report
from tests.cluster.test_machines import count_up
from tests.cluster.test_restart_stories import report as plain
from tests.cluster.test_resuming import resume
from tests.cluster.waiting import eventually

EMPTY = lineages.Report(Standing(2, ""), None, False)


def needs_the_operators_word(reports):
    hosts = len(reports)
    assert not any(restart_rules.goes_on_unasked(name, reports, hosts) for name in reports)
    return restart_rules.recovery_source(reports, hosts) is None or restart_rules.loses_history(
        reports, hosts
    )


@pytest.mark.parametrize(
    "others",
    [
        [EMPTY, EMPTY],
        [EMPTY, plain(ledger=2, flaw=lineages.Flaw.COPIED)],
        [EMPTY, plain(flaw=lineages.Flaw.COPIED)],
        [plain(seats=5), EMPTY, EMPTY, EMPTY],
    ],
)
def test_a_majority_that_is_without_its_disks_may_have_committed_more(others):
    reports = {"left": plain(seats=len(others) + 1)} | dict(zip("abcd", others, strict=False))
    assert needs_the_operators_word(reports)


@pytest.mark.parametrize(
    "hosts",
    [
        [plain(), plain(), EMPTY],
        [plain(), plain(is_learner=True), EMPTY],
        [plain(seats=1), EMPTY, EMPTY],
        [plain(seats=2), EMPTY, EMPTY],
        [plain(seats=5)] * 3 + [EMPTY] * 2,
    ],
)
def test_nothing_is_lost_if_every_majority_has_a_log_that_is_left(hosts):
    assert not restart_rules.loses_history(dict(zip("abcde", hosts, strict=False)), len(hosts))


def test_no_line_begins_unasked_that_another_host_could_not_join():
    for release, goes_on in {(3, 4): False, (3, 5): True, (3, 6): True}.items():
        others = dict.fromkeys("bc", plain(release=release, flaw=lineages.Flaw.DAMAGED))
        assert restart_rules.goes_on_unasked("a", {"a": plain(release=(3, 5))} | others, 3) == goes_on


def test_resume_waits_until_the_hosts_have_the_heirs_release_of_etcd(tmp_path, monkeypatch):
    (newer := tmp_path / "bin/etcd").parent.mkdir()
    says = '[ "$1" = --version ] && exec echo etcd Version: 3.5.16'
    newer.write_text(f'#!/bin/sh\n{says}\nexec {shutil.which("etcd")} "$@"\n')
    newer.chmod(0o700)
    monkeypatch.setattr(operator_commands, "UNAIDED_S", 0)
    with Machines(tmp_path, nodes=0) as cluster:
        recovery_source, other, _ = cluster
        other.kill()
        count_up(cluster, 3)
        kill(recovery_source, cluster[2])
        for release, machine in (("3.5.16", recovery_source), ("3.4.23", other)):
            newer.write_text(re.sub(r"Version: .*", f"Version: {release}", newer.read_text()))
            with monkeypatch.context() as patch:
                patch.setenv("PATH", str(newer.parent), prepend=os.pathsep)
                start(machine, until="waiting for all the ledger hosts")
        assert "whose etcd is newer" in advice(cluster)
        with pytest.raises(ElasticError, match="one release of etcd"):
            resume(cluster)
        kill(recovery_source, other)
        start(recovery_source, other, until="waiting for all the ledger hosts")
        monkeypatch.undo()
        resume(cluster)
        assert count_up(cluster) == 4


def without_log(flaw=None, **standing):
    return lineages.Report(Standing(2, "", **{"served_with": "3.4"} | standing), None, False, flaw=flaw)


@pytest.mark.parametrize(
    ("third", "asks"),
    [
        (without_log(incarnations=("known",)), False),
        (without_log(served_with="", was_removed=True), False),
        (EMPTY, True),
        (without_log(lineages.Flaw.MISSING), True),
        (without_log(lineages.Flaw.REPLACED), True),
        (without_log(lineages.Flaw.DAMAGED), True),
        (without_log(incarnations=("of an older disk",)), True),
        (without_log(incarnations_seen={"left": ("on a newer disk",)}), True),
        (plain(flaw=lineages.Flaw.COPIED), True),
        (
            lineages.Report(
                Standing(2, "", incarnations=("of an older disk",)), Position(1, 3), False, ledger=1
            ),
            True,
        ),
    ],
)
def test_resume_asks_unless_each_missing_log_is_gone_from_the_disk_that_had_it(third, asks):
    standing = Standing(2, "", incarnations=("first",), incarnations_seen={"third": ("known",)})
    left = lineages.Report(standing, Position(1, 9), False, ledger=1, seats=3)
    reports = {"left": left, "second": without_log(), "third": third}
    assert needs_the_operators_word(reports) == asks
    del reports["third"]
    assert restart_rules.loses_history(reports, 3)


@pytest.mark.parametrize("has_jobs", [True, False])
@pytest.mark.parametrize("form", ["removed", "bare", "link"])
def test_a_folder_counts_as_removed_only_if_no_disk_can_be_missing(tmp_path, form, has_jobs):
    if has_jobs:
        (tmp_path / "nodes/0/files/job").mkdir(parents=True)
    if form == "bare":
        (tmp_path / "etcd").mkdir()
    elif form == "link":
        (tmp_path / "etcd").symlink_to(tmp_path / "disk/ledger")
    for _ in range(2):
        assert bootstrap.load(tmp_path / "etcd").was_removed == (has_jobs and form == "removed")


@pytest.mark.parametrize("third", [EMPTY, report(("first",), ["old", "sound"], Position(2, 4))])
@pytest.mark.parametrize("undone_incarnations", [(), ("undone",)])
@pytest.mark.parametrize("old_end", [Position(9, 900), Position(9, 20)])
def test_a_disk_from_before_a_restore_does_not_win_because_the_third_host_knows_neither(
    old_end, undone_incarnations, third
):
    reports = {
        "old": report(("first", *undone_incarnations), ["sound"], old_end),
        "sound": report(("first", "restored"), ["old"], Position(3, 50)),
        "third": third,
    }
    assert restart_rules.recovery_source(reports, 3) != "old" and not restart_rules.may_vote("old", reports)
    if third is EMPTY or restart_rules.recovery_source(reports, 3) != "sound":
        assert not restart_rules.may_vote("third", reports) and needs_the_operators_word(reports)


def test_resume_asks_before_it_goes_on_from_the_one_log_that_is_left(tmp_path):
    with Machines(tmp_path, nodes=0) as cluster:
        lagging, *unmounted = cluster
        count_up(cluster)
        lagging.kill()
        assert count_up(cluster, 5) == 6
        kill(*unmounted)
        for machine in unmounted:
            machine.data_dir.rename(f"{machine.data_dir}-disk")
        start(*cluster, until="starting")
        eventually(lambda: "have no log" in (said := advice(cluster)) and "no answer" not in said)
        with pytest.raises(ElasticError, match=r"(?s)have no log.*--lose-history"):
            resume(cluster)
        kill(*unmounted)
        for machine in unmounted:
            machine.wipe()
            (tmp_path / f"{machine.name}-disk").rename(machine.data_dir)
        start(*unmounted)
        assert count_up(cluster) == 7


@pytest.mark.parametrize("hosts", [3, 5])
def test_an_old_disk_that_the_others_know_for_one_says_whom_it_waits_for(tmp_path, hosts):
    def incarnations(machine):
        standing = json.loads((machine.data_dir / "etcd/standing.json").read_text())
        return len(standing["lives"] if machine is old else standing["lives_seen"].get(old.address, ()))

    with Machines(tmp_path, count=hosts, ledgers=hosts, nodes=0) as cluster:
        old, newest, lagging, *_ = cluster
        eventually(lambda: incarnations(old) == 1)
        old.kill()
        shutil.copytree(old.data_dir, tmp_path / "backup")
        old.start()
        eventually(lambda: all(incarnations(machine) == 2 for machine in cluster))
        lagging.kill()
        assert count_up(cluster, 5) == 5
        kill(newest, old)
        old.wipe()
        (tmp_path / "backup").rename(old.data_dir)
        start(old, lagging, until="waiting")
        eventually(
            lambda: "cannot vote" in (last := old.log().splitlines()[-1]) and "may have a newer log" in last
        )
        start(newest)
        assert count_up(cluster) == 6
        cluster.wait_ready()


def test_a_host_that_joins_anew_still_knows_its_own_lives(tmp_path):
    folder = member_folder(tmp_path / "etcd")
    folder.note_incarnations("host", {})
    (first,) = folder.standing.incarnations
    folder.set_aside(keeps_log=True)
    folder.note_incarnations("host", {})
    assert first in folder.standing.incarnations and len(folder.standing.incarnations) == 2


def test_a_wiped_host_learns_its_earlier_lives_before_it_has_a_log(tmp_path):
    def standing(machine):
        return json.loads((machine.data_dir / "etcd/standing.json").read_text())

    (tmp_path / "bin").mkdir()
    never_runs = tmp_path / "bin/etcd"
    never_runs.write_text(f'#!/bin/sh\n[ "$1" = --version ] && exec {shutil.which("etcd")} --version\n')
    never_runs.chmod(0o755)
    with Machines(tmp_path, nodes=0) as cluster:
        wiped, witness, _ = cluster
        incarnations = eventually(lambda: standing(witness)["lives_seen"].get(wiped.address))
        wiped.kill()
        wiped.wipe()
        wiped.start(PATH=f"{never_runs.parent}{os.pathsep}{os.environ['PATH']}")
        eventually(lambda: "etcd ended" in wiped.log())
        wiped.kill()
        assert set(incarnations) <= set(standing(wiped)["lives"])


def test_a_host_that_was_wiped_is_not_disputed_by_one_that_was_away(tmp_path):
    def folder(machine):
        return machine.data_dir / "etcd"

    with Machines(tmp_path, nodes=0) as cluster:
        wiped, *others = cluster
        incarnations = eventually(lambda: json.loads((folder(wiped) / "standing.json").read_text())["lives"])
        kill(*cluster)
        wiped.wipe()
        for machine in others:  # Neither had heard of its incarnation yet.
            bootstrap.store(folder(machine), replace(bootstrap.load(folder(machine)), incarnations_seen={}))
        start(*cluster, until="this member serves")
        eventually(lambda: json.loads((folder(wiped) / "standing.json").read_text())["lives"])
    reports = {
        "wiped": lineages.Report(bootstrap.load(folder(wiped)), Position(1, 9), False, ledger=1),
        "away": lineages.Report(
            Standing(2, "", incarnations_seen={"wiped": incarnations}), Position(1, 5), False, ledger=1
        ),
    }
    assert lineages.judged("wiped", reports, 3).flaw is None
