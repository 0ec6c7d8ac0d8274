"""A container's limits on cores and memory, in both versions of cgroups."""

import resource

import pytest

from elastic_cp import resources

VERSION_1 = "5:cpuacct,cpu:/pod/one\n4:memory:/pod/one\n1:name=systemd:/pod/one\n0::/\n"
NO_LIMIT = str(2**63 - 4096)


@pytest.fixture
def limits(tmp_path, monkeypatch):
    def under(membership, files):
        for name, text in {"own": membership, **files}.items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(f"{text}\n" if name != "own" else text)
        monkeypatch.setattr(resources, "_OWN_CGROUPS", tmp_path / "own")
        monkeypatch.setattr(resources, "_CGROUP_ROOT", tmp_path)
        return resources.cores(), resources.memory_bytes()

    return under


def cpu(folder, quota):
    return {f"{folder}/cpu.cfs_quota_us": quota, f"{folder}/cpu.cfs_period_us": 100_000}


def test_version_1_takes_the_least_limit_on_the_way_up(limits):
    memory = {"memory/pod/one/memory.limit_in_bytes": NO_LIMIT, "memory/pod/memory.limit_in_bytes": 2**28}
    assert limits(VERSION_1, memory | cpu("cpu/pod/one", 50_000) | cpu("cpu/pod", -1)) == (1, 2**28)


def test_version_1_in_a_container_that_sees_its_own_group_as_the_root(limits):
    assert limits(VERSION_1, {"memory/memory.limit_in_bytes": 2**27} | cpu("cpu", 100_000)) == (1, 2**27)


def test_version_2(limits):
    files = {"pod/one/memory.max": "max", "pod/memory.max": 2**28, "pod/one/cpu.max": "90000 100000"}
    assert limits("0::/pod/one\n", files | {"pod/cpu.max": "max 100000"}) == (1, 2**28)


def test_no_limit_is_the_machine(limits):
    machine = limits("", {})
    assert limits(VERSION_1, {"memory/memory.limit_in_bytes": NO_LIMIT} | cpu("cpu", -1)) == machine


def test_throttling_is_a_limit(limits):
    assert limits("0::/pod/one\n", {"pod/one/memory.max": 2**29, "pod/memory.high": 2**28})[1] == 2**28


def test_version_1_tells_of_a_limit_above_the_container(limits):
    files = {"memory.limit_in_bytes": NO_LIMIT, "memory.stat": f"rss 7\nhierarchical_memory_limit {2**27}"}
    assert limits(VERSION_1, {f"memory/{name}": text for name, text in files.items()})[1] == 2**27


@pytest.mark.parametrize(("name", "each_of_four"), [("RSS", 2**26), ("AS", 2**28), ("DATA", 2**28)])
def test_a_ulimit_is_for_the_job_or_for_each_process(monkeypatch, name, each_of_four):
    none, limited = resource.RLIM_INFINITY, getattr(resource, f"RLIMIT_{name}")
    monkeypatch.setattr(resource, "getrlimit", lambda kind: (2**28 if kind == limited else none, none))
    assert (resources.memory_bytes(), resources.memory_bytes(4)) == (2**28, each_of_four)
