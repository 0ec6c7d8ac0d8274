import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest
import uvloop

from elastic_cp import resources
from elastic_cp.cluster import local
from elastic_cp.cluster.config import ClusterConfig, connect
from elastic_cp.errors import ElasticError, InputError
from tests.cluster.echo import ENTRY, WhoAreYou
from tests.cluster.waiting import eventually, found_in, has_ended


def answers(folder):
    async def ask():
        async with connect(ClusterConfig.load(folder)) as (network, _):
            return [await network.call(member.address, WhoAreYou()) for member in local.running(folder)]

    return uvloop.run(ask())


@pytest.fixture
def folder(tmp_path):
    folder = tmp_path / "a cluster?"
    yield folder
    if (folder / "cluster.json").exists():
        local.down(folder)


def test_up_restarts_only_the_dead_and_can_grow(folder):
    local.up(folder, 3, entry=ENTRY)
    before = local.running(folder)
    assert answers(folder) == before
    assert [member.id for member in before] == ["node-0", "node-1", "node-2"]
    assert len({member.machine for member in before}) == 3

    os.kill(before[1].pid, signal.SIGKILL)
    eventually(lambda: not psutil.pid_exists(before[1].pid))  # A zombie would still exist.
    assert answers(folder) == [before[0], before[2]]

    local.up(folder, 4, entry=ENTRY)
    after = answers(folder)
    assert (after[0], after[2], len(after)) == (before[0], before[2], 4)
    assert after[1].data_dir == before[1].data_dir and after[1].incarnation != before[1].incarnation
    with pytest.raises(InputError, match="cannot shrink"):
        local.up(folder, 2, entry=ENTRY)


def test_down_stops_everything_even_a_paused_node(folder):
    local.up(folder, 2, entry=ENTRY)
    nodes = [psutil.Process(member.pid) for member in local.running(folder)]
    parent = nodes[0].parent()
    nodes[0].suspend()
    local.down(folder)
    assert local.running(folder) == []
    eventually(lambda: all(map(has_ended, [parent, *nodes])))
    local.up(folder, entry=ENTRY)
    assert len(answers(folder)) == 2


def test_a_single_node_gets_a_spare_that_stays(folder):
    local.up(folder, 1, entry=ENTRY)
    assert [member.works for member in answers(folder)] == [True, False]
    local.up(folder, 2, entry=ENTRY)
    assert [member.works for member in answers(folder)] == [True, True, False]


def test_folders_are_private(folder):
    local.up(folder, 1, entry=ENTRY)
    eventually(lambda: "listens on 127.0.0.1" in (folder / "nodes/node-0/node.log").read_text())
    for path in (folder, *found_in(folder, "**/*")):
        with contextlib.suppress(FileNotFoundError):  # A running node's temporary file.
            assert not path.stat().st_mode & 0o077, path


def test_up_leaves_a_folder_of_other_things_alone(tmp_path):
    (tmp_path / "thesis.tex").touch()
    with pytest.raises(InputError, match="neither empty"):
        local.up(tmp_path, 1, entry=ENTRY)
    assert os.listdir(tmp_path) == ["thesis.tex"]


def test_a_node_that_cannot_start_is_named(folder):
    local.up(folder, 1, entry=ENTRY)
    (folder / "nodes/node-1").touch()
    with pytest.raises(ElasticError, match="node-1"):
        local.up(folder, 3, entry=ENTRY)
    (folder / "nodes/node-1").unlink()
    assert [member.id for member in answers(folder)] == ["node-0", "spare"]


def test_a_temporary_cluster_leaves_nothing(tmp_path):
    with local.temporary(2, tmp_path, entry=ENTRY) as folder:
        pids = [member.pid for member in answers(folder)]
    assert len(pids) == 2 and not any(map(psutil.pid_exists, pids))
    with local.starting(2, tmp_path, entry=ENTRY):
        pass
    assert os.listdir(tmp_path) == []


CLIENT = """
import sys, time
from elastic_cp.cluster import local
with local.temporary(2, sys.argv[1], entry=sys.argv[2:]) as folder:
    print(folder, flush=True)
    time.sleep(600)
"""


@pytest.mark.parametrize("parent_too", [False, True])
def test_temporary_nodes_end_with_a_killed_client(tmp_path, parent_too):
    with subprocess.Popen([sys.executable, "-c", CLIENT, tmp_path, *ENTRY], stdout=subprocess.PIPE) as client:
        folder = Path(client.stdout.readline().decode().strip())
        processes = psutil.Process(client.pid).children(recursive=True)
        if parent_too:
            psutil.Process(client.pid).children()[0].kill()
        client.kill()
    assert len(processes) == 3
    eventually(lambda: all(map(has_ended, processes)))
    assert parent_too or not folder.exists()


@pytest.mark.parametrize("kind", ["nfs4", "gpfs", "beegfs", "fuse.glusterfs", "one-not-yet-invented"])
def test_a_network_file_system_is_refused(folder, monkeypatch, kind):
    monkeypatch.setattr(resources, "file_system", lambda _: kind)
    with pytest.raises(InputError, match=rf"network file system \({kind}\)"):
        local.up(folder, 1, entry=ENTRY)
    assert not any(folder.iterdir())


def test_a_mount_point_may_have_any_name(tmp_path):
    table = tmp_path / "mounts"
    table.write_text("/dev/a / ext4 rw 0 0\nserver:/a /team\\040é\\134n\\011 gpfs rw 0 0\n", "utf-8")
    assert resources.file_system(Path("/team é\\n\t/x"), table) == "gpfs"
    assert resources.file_system(Path("/team"), table) == "ext4"


def test_the_parent_of_real_nodes_has_one_thread_when_it_forks(tmp_path):
    script = tmp_path / "entry.py"
    script.write_text(
        "import os\nfrom elastic_cp.cluster.processes import parent\n"
        f"threads = open({str(tmp_path / 'threads')!r}, 'a')\n"
        "note = lambda: print(len(os.listdir('/proc/self/task')), end='', file=threads, flush=True)\n"
        "os.register_at_fork(before=note)\nparent.main()\n"
    )
    with local.temporary(2, tmp_path, entry=[str(script)]):
        assert (tmp_path / "threads").read_text() == "11"


def test_a_fits_own_cluster_restarts_a_dead_node(tmp_path):
    with local.temporary(2, tmp_path, entry=ENTRY) as folder:
        dead, other = local.running(folder)
        os.kill(dead.pid, signal.SIGKILL)
        again = eventually(lambda: set(local.running(folder)) - {dead, other}).pop()
        assert (again.id, again.killed_for_memory) == (dead.id, False)


def test_a_node_that_is_killed_for_memory_starts_again_and_says_so(folder, tmp_path):
    script, kills = tmp_path / "entry.py", tmp_path / "kills"
    kills.write_text("7")
    script.write_text(
        "from elastic_cp.cluster.processes import memory_kills, parent\n"
        f"memory_kills.count = lambda: int(open({str(kills)!r}).read())\nparent.main()\n"
    )
    local.up(folder, 2, entry=[str(script)])
    dead, other = local.running(folder)
    kills.write_text("8")
    os.kill(dead.pid, signal.SIGKILL)
    assert eventually(lambda: set(local.running(folder)) - {dead, other}).pop().killed_for_memory
