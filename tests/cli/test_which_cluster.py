"""A command says which cluster it uses, and `status` says when that cannot save anything."""

import pytest

from elastic_cp import InputError, fit
from tests.cli.running import MODES, run, run_json
from tests.cluster.machines import Machines
from tests.cluster.waiting import eventually


def test_a_fit_of_files_says_that_it_leaves_the_variables_cluster_alone(taps_csv, tmp_path, monkeypatch):
    monkeypatch.setenv("ELASTIC_CP_CLUSTER", "the team")
    said = run("fit", taps_csv, *MODES, "--rank", 1, "--out", tmp_path / "out").stderr
    assert "cluster: a local one" in said and "--cluster 'the team'" in said


def test_a_missing_input_is_blamed_on_the_cluster_that_looked_for_it(cluster, tmp_path):
    with pytest.raises(InputError, match=r"no table file is there, on this machine\. .* --cluster"):
        fit(tmp_path / "absent", 1)
    at = "--cluster", cluster.config.path
    said = run("fit", tmp_path / "absent", "--rank", 1, "--out", tmp_path / "out", *at, status=2).stderr
    assert f"cluster: {at[1]}" in said and "absent" in said and "local cluster" not in said


def test_status_says_that_one_machine_saves_nothing_until_a_second_runs(tmp_path):
    def says_so():
        notes = run_json("status", "--cluster", machines.path)["notes"]
        return any("stall until `elastic-cp node` runs on a second" in note for note in notes)

    with Machines(tmp_path, count=2, ledgers=1) as machines:
        machines[1].kill()
        eventually(says_so)
        machines[1].start()
        eventually(lambda: not says_so())
