"""A release's cluster file does not say whether a data folder is shared. Each step is run as printed."""

import contextlib
import os
import re
import shlex

import pytest

from elastic_cp import InputError
from tests.cli.own_disks import OWN, ROWS, Site, write_part
from tests.cli.running import run
from tests.cli.test_which_files import reason_of_stall, rows_fitted, spread, submit
from tests.cluster.waiting import eventually


def obey(site, text, option):
    (words,) = re.findall(rf"elastic-cp (cluster declare --cluster CLUSTER {option} [^;]+)", text)
    run(*shlex.split(words.replace("CLUSTER", str(site.machines.path))))


@pytest.mark.parametrize("release", ["6a687fa"], indirect=True)
def test_shared_folders_need_no_step_and_own_disks_are_never_fitted_in_part(release, tmp_path):
    site, shares = Site(tmp_path, 3), [tmp_path / "north", tmp_path / "south"]
    machines, path = site.machines, site.machines.path
    os.rename(machines.config.keys.folder, tmp_path / "unused keys")
    path.unlink()
    folders = [word for each in (*shares, OWN) for word in ("--data-folder", each)]
    release.run("cluster", "init", path, "--ledger", machines[0].address, *folders)
    for share in shares:
        write_part(share / "day.parquet", 0)
    week = spread(site, "week")
    with contextlib.ExitStack() as stack:
        for machine in machines:
            stack.callback(machine.kill)
            machine.start_by_command(path, **release.environment)
        eventually(lambda: all(machine.members() for machine in machines))
        eventually(
            lambda: sum(n["alive"] for n in release.run_json("status", "--cluster", path)["nodes"]) == 3
        )

    with site.running():
        assert rows_fitted(submit(site, shares[0]), tmp_path / "all up") == ROWS
        with site.without(2):
            assert rows_fitted(submit(site, shares[0]), tmp_path / "one down") == ROWS
            obey(site, reason_of_stall(job := submit(site, shares[1])), "--data-folder")
            assert rows_fitted(job, tmp_path / "declared") == ROWS

            with pytest.raises(InputError, match="show different folders") as refusal:
                submit(site, week).wait()
            obey(site, str(refusal.value), "--local-folder")
            assert "waiting for m2" in reason_of_stall(job := submit(site, week))
        assert rows_fitted(job, tmp_path / "own disks") == 3 * ROWS
