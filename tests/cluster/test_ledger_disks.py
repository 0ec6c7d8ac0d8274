"""Real etcd members on disks that are damaged, copied, restored, or another ledger's."""

import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import uvloop

from elastic_cp.cluster.config import connect
from elastic_cp.cluster.ledger import bootstrap, etcd_log
from elastic_cp.cluster.ledger.etcd_ledger import EtcdLedger
from elastic_cp.cluster.ledger.operator_commands import why_waiting
from elastic_cp.cluster.network.transport import TcpNetwork
from elastic_cp.errors import ElasticError
from tests.cluster.machines import Machines, member_folder
from tests.cluster.test_machines import count_up, member_id
from tests.cluster.test_resuming import restart, resume
from tests.cluster.waiting import eventually, has_ended


@pytest.fixture
def cluster(tmp_path):
    with Machines(tmp_path, nodes=0) as machines:
        yield machines


def kill(*machines):
    for machine in machines:
        machine.kill()


def start(*machines, until="", **environment):
    for machine in machines:
        machine.log_path.unlink()
        machine.start(**environment)
    eventually(lambda: all(until in machine.log() for machine in machines))


def set_aside(*machines):
    return [path for machine in machines for path in machine.data_dir.glob("etcd.old*")]


def advice(cluster):
    async def main():
        async with connect(cluster.config) as (network, _):
            return "\n".join(await why_waiting(cluster.config, network))

    return uvloop.run(main())


def counts(cluster):
    """The counter and its revision, as each member has them."""

    async def read(address):
        ledger = EtcdLedger([address], cluster.config.caller_tls)
        try:
            entry = await ledger.read("counter")
        finally:
            await ledger.close()
        return int(entry.value), entry.revision

    cluster.wait_ready()
    return {uvloop.run(read(address)) for address in cluster.config.file.ledger_hosts}


def stop_with_the_longest_log(cluster):
    """Returns the machine whose log ends last, with an entry that nobody else has."""
    leader = cluster.leader()
    kill(*(machine for machine in cluster if machine is not leader))
    cluster.status(cluster.index(leader))
    leader.kill()
    return leader


def with_etcd(folder, script):
    """The environment of a machine whose etcd runs this script first."""
    (program := folder / "bin/etcd").parent.mkdir(exist_ok=True)
    program.write_text(f'#!/bin/sh\n{script}\nexec {shutil.which("etcd")} "$@"\n')
    program.chmod(0o700)
    return {"PATH": f"{program.parent}{os.pathsep}{os.environ['PATH']}"}


@pytest.mark.parametrize("damage", ["database", "unseen"])
def test_sound_members_start_without_the_longest_log_if_etcd_cannot_run_on_it(cluster, tmp_path, damage):
    count_up(cluster, 5)
    broken = stop_with_the_longest_log(cluster)
    sound = [machine for machine in cluster if machine is not broken]
    if damage == "database":
        with open(broken.data_dir / "etcd/member/snap/db", "r+b") as file:
            file.write(bytes(2 * os.sysconf("SC_PAGESIZE")))
        start(broken)
    else:
        (broken.data_dir / "etcd/bad").touch()
        start(
            broken, **with_etcd(tmp_path, f'[ "$1" != --version -a -e {broken.data_dir}/etcd/bad ] && exit 1')
        )
    start(*sound)
    assert count_up(cluster) == 6
    cluster.wait_ready()
    assert set_aside(broken) and not set_aside(*sound)


def test_resume_passes_over_an_heir_that_cannot_begin_and_no_log_is_given_up_for_it(cluster, tmp_path):
    count_up(cluster, 5)
    recovery_source = stop_with_the_longest_log(cluster)
    sound = next(machine for machine in cluster if machine is not recovery_source)
    start(recovery_source, until="may have", **with_etcd(tmp_path, '[ "$1" = --version ] || exit 1'))
    start(sound, until="may have")
    with ThreadPoolExecutor() as pool:
        resuming = pool.submit(resume, cluster, lose_history=True)
        eventually(lambda: "this member serves" in sound.log())
        assert not set_aside(sound)
        restart(recovery_source)
        resuming.result()
    assert count_up(cluster) == 6


def test_the_ledger_resumes_from_a_learner_if_no_other_log_is_left(cluster, tmp_path):
    count_up(cluster, 5)
    learner, *voters = cluster
    learner.kill()
    learner.wipe()
    (tmp_path / "sitecustomize.py").write_text(NEVER_PROMOTED)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
        start(learner, until="joining")
    assert count_up(cluster) == 6
    database = learner.data_dir / "etcd/member/snap/db"
    eventually(lambda: database.exists() and database.read_bytes().count(b"/counter") >= 6)
    eventually(lambda: b'"isLearner":true' in database.read_bytes())
    kill(*cluster)
    start(learner, until="may have")
    resume(cluster, lose_history=True)
    assert count_up(cluster) == 7
    start(*voters)
    assert len(counts(cluster)) == 1


NEVER_PROMOTED = """
import asyncio
from elastic_cp.cluster.ledger.etcd_member import EtcdMember
EtcdMember._settle_in = lambda self: asyncio.Future()
"""


def test_another_clusters_disk_is_left_alone_and_takes_nothing_over(cluster):
    for _ in range(2):  # So that its terms are the higher.
        kill(*cluster)
        start(cluster[0], until="may have")
        resume(cluster, lose_history=True)
    cluster[0].kill()
    foreign = cluster[0].data_dir.rename(cluster[0].data_dir.with_name("foreign"))
    for machine in cluster[1:]:
        machine.wipe()
    shutil.rmtree(cluster.path.with_suffix(".disks"))  # So that they found a second ledger.
    start(*cluster, until="this member serves")
    count_up(cluster, 3)

    cluster[0].kill()
    own, cluster[0].data_dir = cluster[0].data_dir, foreign
    end = etcd_log.end_of(foreign / "etcd")
    start(cluster[0], until="another cluster's ledger")
    assert count_up(cluster) == 4
    kill(*cluster[1:])
    start(*cluster[1:])
    assert count_up(cluster) == 5
    assert not set_aside(*cluster) and etcd_log.end_of(foreign / "etcd") == end
    cluster[0].kill()
    cluster[0].data_dir = own
    start(cluster[0])
    assert len(counts(cluster)) == 1


def fork(cluster, monkeypatch, *, resumes_again):
    """The first machine resumed alone, by a clock a day ahead. The others went on without it, to 2."""
    alone, *others = cluster
    count_up(cluster)
    kill(*cluster)
    start(alone, until="may have")
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda clock=time.time: clock() + 86400)
        resume(cluster, lose_history=True)
    alone.kill()
    start(*others, until="may have")
    if resumes_again:
        resume(cluster)
    else:
        old, alone.data_dir = alone.data_dir, alone.data_dir.with_name("new")
        start(alone, until="this member serves")
        alone.kill()
        alone.data_dir = old
    assert count_up(cluster) == 2


@pytest.mark.parametrize("resumes_again", [False, True])
def test_a_serving_majority_does_not_yield_to_a_disk_that_once_resumed_alone(
    cluster, monkeypatch, resumes_again
):
    fork(cluster, monkeypatch, resumes_again=resumes_again)
    start(cluster[0], until="this member serves")
    assert count_up(cluster) == 3
    assert set_aside(cluster[0])


def test_at_a_fork_nothing_starts_until_the_operator_has_chosen(cluster, monkeypatch):
    fork(cluster, monkeypatch, resumes_again=False)
    kill(*cluster)
    shutil.rmtree(cluster.path.with_suffix(".disks"))  # Or the first disk would be known to be replaced.
    start(*cluster, until="different ledgers")
    assert f"{cluster[1].address}, {cluster[2].address} | {cluster[0].address}" in advice(cluster)
    with pytest.raises(ElasticError, match="different ledgers"):
        resume(cluster, lose_history=True)
    assert not set_aside(*cluster)
    cluster[0].kill()
    resume(cluster)
    assert count_up(cluster) == 3


def test_a_host_that_only_the_client_cannot_reach_is_not_given_up(cluster, monkeypatch):
    newest, lagging, gone = cluster
    lagging.kill()
    count_up(cluster, 5)
    gone.kill()
    start(lagging, until="may have")
    gate = f"{newest.address}:7382"
    call = TcpNetwork.call
    with monkeypatch.context() as patch:
        patch.setattr(
            TcpNetwork,
            "call",
            lambda self, to, what: call(self, to.replace(gate, f"{gone.address}:7382"), what),
        )
        assert "--lose-history" not in advice(cluster)
        resume(cluster, lose_history=True)
    assert count_up(cluster) == 6


def test_a_copy_of_the_leaders_disk_joins_as_a_new_member(cluster, tmp_path):
    count_up(cluster, 5)
    leader = cluster.leader()
    identity = member_id(cluster, cluster.index(leader))
    clone = next(machine for machine in cluster if machine is not leader)
    clone.kill()
    clone.wipe()
    leader.pause()
    shutil.copytree(leader.data_dir, clone.data_dir)
    leader.resume()
    ran = f'[ "$1" = --version ] || [ -e {clone.data_dir}/etcd.old ] || echo "it ran on the copy"'
    start(clone, **with_etcd(tmp_path, ran))
    eventually(lambda: set_aside(clone) or "it ran on the copy" in clone.log())
    assert "it ran on the copy" not in clone.log()
    assert member_id(cluster, cluster.index(clone)) != identity == member_id(cluster, cluster.index(leader))
    assert count_up(cluster) == 6 and not set_aside(leader)


@pytest.mark.parametrize(("hosts", "ahead"), [(3, 3), (3, 1), (1, 1)])
def test_backups_whose_database_is_ahead_of_the_log_make_one_ledger(tmp_path, hosts, ahead):
    """As `tar` makes them of a running host, if it reads the log first."""
    with Machines(tmp_path, count=hosts, ledgers=hosts, nodes=0) as cluster:
        count_up(cluster, 2)
        counts(cluster)
        for machine in cluster:
            machine.pause()
        for machine in cluster:
            shutil.copytree(machine.data_dir, tmp_path / "backups" / machine.name)
        for machine in cluster:
            machine.resume()
        count_up(cluster, 10)
        counts(cluster)
        for machine in cluster:
            machine.stop()
        for machine in cluster:
            backup, database = tmp_path / "backups" / machine.name, "etcd/member/snap/db"
            if machine in cluster[:ahead]:
                shutil.copy(machine.data_dir / database, backup / database)
            machine.wipe()
            backup.rename(machine.data_dir)
        start(*cluster, until="this member serves")
        ((count, _),) = counts(cluster)
        assert count == 12 and count_up(cluster, 30) == 42
        kill(*cluster)
        start(*cluster)
        assert [count for count, _ in counts(cluster)] == [42]


@pytest.mark.parametrize("together", [False, True])
def test_hosts_that_lost_only_etcds_own_folder_found_no_second_ledger(cluster, together):
    count_up(cluster, 5)
    counts(cluster)
    eventually(lambda: all("this member serves" in machine.log() for machine in cluster))
    kill(*cluster)
    for machine in cluster[:2]:
        shutil.rmtree(machine.data_dir / "etcd/member")
    start(*cluster[2:] * together)
    start(*cluster[:2], until="the ledger")
    assert not any("founding" in machine.log() for machine in cluster[:2])
    if not together:
        start(cluster[2], until="starting")
    eventually(lambda: "no answer" not in advice(cluster))
    resume(cluster)
    assert count_up(cluster) == 6


def test_a_host_with_the_files_of_jobs_founds_no_ledger(tmp_path):
    (tmp_path / "nodes/0/files/job").mkdir(parents=True)
    assert not bootstrap.my_founding(bootstrap.load(tmp_path / "etcd"), [], is_first=True)


def test_a_log_that_was_set_aside_is_never_replaced(cluster):
    (kept := cluster[0].data_dir / "etcd.old/member").mkdir(parents=True)
    (kept / "the only copy").touch()
    cluster[0].kill()
    restart(cluster[1])
    eventually(lambda: "may have a newer log" in cluster[1].log())
    resume(cluster)
    start(cluster[0], until="this member serves")
    assert (kept / "the only copy").exists() and len(set_aside(cluster[0])) == 2


def knows_the_others(machine, cluster):
    standings = {
        each.address: json.loads((each.data_dir / "etcd/standing.json").read_text()) for each in cluster
    }
    incarnations = {name: each.get("lives") for name, each in standings.items() if name != machine.address}
    return all(incarnations.values()) and standings[machine.address].get("lives_seen") == incarnations


@pytest.mark.parametrize("others_serve", [True, False])
def test_a_disk_from_before_a_restore_of_all_hosts_does_not_undo_what_followed(cluster, others_serve):
    def settle():
        cluster.wait_ready()
        eventually(lambda: all("this member serves" in machine.log() for machine in cluster))
        eventually(lambda: all(knows_the_others(machine, cluster) for machine in cluster))

    def copy(machine, name):
        return machine.data_dir.with_name(f"{machine.name}-{name}")

    settle()
    kill(*cluster)
    for machine in cluster:
        shutil.copytree(machine.data_dir, copy(machine, "backup"))
    for _ in range(3):  # So that its terms are the higher.
        start(*cluster)
        count_up(cluster)
        kill(*cluster)
    for machine in cluster:
        machine.data_dir.rename(copy(machine, "before"))
        copy(machine, "backup").rename(machine.data_dir)
    incarnations = {
        machine.name: bootstrap.load(machine.data_dir / "etcd").incarnations for machine in cluster
    }
    start(*cluster)
    assert count_up(cluster, 100) == 100
    eventually(
        lambda: all(bootstrap.load(m.data_dir / "etcd").incarnations != incarnations[m.name] for m in cluster)
    )
    settle()

    restarting = cluster[:1] if others_serve else cluster
    kill(*restarting)
    cluster[0].wipe()
    copy(cluster[0], "before").rename(cluster[0].data_dir)
    start(*restarting)
    eventually(lambda: "this member serves" in cluster[0].log())
    assert [count for count, _ in counts(cluster)] == [100] and set_aside(cluster[0])


def test_a_folder_that_goes_back_under_a_running_machine_does_not_vote(cluster, tmp_path):
    newest, restored, lagging = cluster

    def hold_without_etcd(machine):
        machine.process.send_signal(signal.SIGSTOP)
        for process in machine.processes():
            process.kill()
            eventually(lambda process=process: has_ended(process))

    count_up(cluster)
    restored.pause()
    shutil.copytree(restored.data_dir / "etcd", tmp_path / "snapshot")
    restored.resume()
    hold_without_etcd(lagging)
    assert count_up(cluster, 20) == 21
    advice(cluster)  # Has each host look at its log, as they do every second.
    newest.kill()
    hold_without_etcd(restored)
    shutil.rmtree(restored.data_dir / "etcd")
    (tmp_path / "snapshot").rename(restored.data_dir / "etcd")
    for machine in (restored, lagging):
        machine.resume()
    eventually(lambda: "may have a newer log" in restored.log() or cluster.status(1))
    start(newest)
    assert count_up(cluster) == 22


@pytest.mark.parametrize("others_serve", [True, False])
def test_a_member_whose_database_has_a_wrong_bit_is_replaced(cluster, tmp_path, others_serve):
    count_up(cluster)
    counts(cluster)
    cluster[0].stop()
    kill(*cluster[1:] * (not others_serve))
    database = cluster[0].data_dir / "etcd/member/snap/db"
    assert b"/counter" in database.read_bytes()
    database.write_bytes(database.read_bytes().replace(b"/counter", b"/cOunter"))
    ran = f'[ "$1" = --version ] || [ -e {cluster[0].data_dir}/etcd.old ] || echo "it ran on the damage"'
    start(cluster[0], **with_etcd(tmp_path, ran))
    start(*cluster[1:] * (not others_serve))
    eventually(lambda: set_aside(cluster[0]))
    assert not (others_serve and "it ran on the damage" in cluster[0].log())
    assert [count for count, _ in counts(cluster)] == [1] and not set_aside(*cluster[1:])


def test_two_restored_hosts_yield_to_a_third_that_was_replaced_since(cluster):
    def settle():
        eventually(lambda: all("this member serves" in machine.log() for machine in cluster))
        eventually(lambda: all(knows_the_others(machine, cluster) for machine in cluster))

    settle()
    kill(*cluster)
    for machine in cluster[:2]:
        shutil.copytree(machine.data_dir, f"{machine.data_dir}-backup")
    start(*cluster)  # So that the incarnation which the backups saw is not the third host's last.
    settle()
    cluster[2].kill()
    cluster[2].wipe()
    start(cluster[2])
    settle()
    count_up(cluster, 7)
    eventually(lambda: [count for count, _ in counts(cluster)] == [7])
    kill(*cluster)
    for machine in cluster[:2]:
        machine.wipe()
        os.rename(f"{machine.data_dir}-backup", machine.data_dir)
    start(*cluster)
    eventually(lambda: any(text in cluster[2].log() for text in ("this member serves", "cannot vote")))
    assert "cannot vote" not in cluster[2].log()
    settle()
    eventually(lambda: [count for count, _ in counts(cluster)] == [7])


def test_a_member_tries_its_log_again_once_room_is_made(cluster, tmp_path):
    machine, identity, full = cluster[0], member_id(cluster, 0), tmp_path / "full"
    eventually(lambda: all("this member serves" in each.log() for each in cluster))
    machine.kill()
    full.touch()
    (tmp_path / "sitecustomize.py").write_text(FULL_FOR_A_WHILE.format(str(full)))
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
        start(machine, **with_etcd(tmp_path, f'[ "$1" = --version ] || [ ! -e {full} ] || exit 1'))
    eventually(lambda: "this member serves" in machine.log())
    assert "nearly full" in machine.log()
    assert member_id(cluster, 0) == identity and not set_aside(machine)


FULL_FOR_A_WHILE = """
import logging, pathlib, shutil
full, usage = pathlib.Path({!r}), shutil.disk_usage
shutil.disk_usage = lambda path: usage(path)._replace(free=40_000_000) if full.exists() else usage(path)

def make_room_between_two_starts(record):
    from elastic_cp.cluster.processes.backoff import Backoff
    if "nearly full" in record.getMessage():
        wait = Backoff.after_end_s
        Backoff.after_end_s = lambda self: full.unlink(missing_ok=True) or wait(self)
    return True

logging.getLogger("elastic_cp.cluster.ledger.etcd_member").addFilter(make_room_between_two_starts)
"""


def test_a_member_that_fails_on_a_nearly_full_disk_keeps_its_log(cluster, tmp_path):
    machine, identity = cluster[0], member_id(cluster, 0)
    eventually(lambda: all("this member serves" in each.log() for each in cluster))
    machine.kill()
    (tmp_path / "sitecustomize.py").write_text(NEARLY_FULL)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
        start(machine, **with_etcd(tmp_path, '[ "$1" = --version ] || exit 1'))
    eventually(lambda: "nearly full" in machine.log() or set_aside(machine))
    restart(machine)
    assert member_id(cluster, 0) == identity and not set_aside(machine)


NEARLY_FULL = """
import shutil
usage = shutil.disk_usage
shutil.disk_usage = lambda path: usage(path)._replace(free=40_000_000)
"""


def test_etcd_is_not_told_of_a_proxy(cluster, tmp_path):
    cluster[0].kill()
    script = '[ "$1" = --version ] || echo "proxies: <$https_proxy$HTTPS_PROXY>"'
    proxies = dict.fromkeys(["https_proxy", "HTTPS_PROXY"], f"http://{cluster[0].address}:9")
    start(cluster[0], until="proxies:", **with_etcd(tmp_path, script), **proxies)
    assert "proxies: <>" in cluster[0].log()


def test_a_log_that_is_not_kept_is_removed_through_a_link(tmp_path):
    (log := tmp_path / "disk/member/wal/0.wal").parent.mkdir(parents=True)
    log.touch()
    (tmp_path / "etcd").symlink_to("disk")
    member_folder(tmp_path / "etcd").set_aside(keeps_log=False)
    assert not log.exists() and (tmp_path / "disk/standing.json").exists()
