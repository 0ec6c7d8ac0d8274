"""Every file of the input is read once, wherever it lies, or the command waits or refuses."""

import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp import anomalies, declare_folders
from elastic_cp.client.api import own_files
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.tensor.input import folder_stamps
from tests.cli.own_disks import MODES, OWN, ROWS, Site, write_part
from tests.cli.running import run
from tests.cluster.waiting import eventually


@contextlib.contextmanager
def new_site(folder):
    with Site(folder, 3).running() as running:
        declare_folders(running.machines.path, local_folders={OWN: ["m0", "m1", "m2"]})
        yield running


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with new_site(tmp_path_factory.mktemp("site")) as running:
        yield running


def submit(site, *paths):
    return site.cluster.submit(list(paths), 1, modes=MODES)


def rows_fitted(job, out):
    job.wait()
    summary = job.export(out).summary
    return summary.nnz + summary.repeats


def reason_of_stall(job):
    status = eventually(lambda: (now := job.status()) and (now.ended or now.state == "stalled") and now)
    assert status.state == "stalled"
    return status.reason


def spread(site, name):
    for number, disk in enumerate(site.disks):
        write_part(disk / name / f"part-{number}.parquet", number)
    return OWN / name


def test_a_machine_with_the_host_name_of_the_others_is_waited_for(site, tmp_path):
    week = spread(site, "absent")
    with site.without(2):
        job = submit(site, week)
        assert "waiting for m2" in reason_of_stall(job)
    assert rows_fitted(job, tmp_path / "out") == 3 * ROWS


def test_a_result_is_verified_where_its_keys_and_cells_lie_on_several_machines(site, tmp_path):
    for number, disk in enumerate(site.disks):
        draw, taps = np.random.default_rng(number), np.arange(ROWS) + number * ROWS // 2
        (disk / "keyed").mkdir()
        columns = {mode: draw.integers(0, 12, ROWS) for mode in MODES} | {"tap": taps}
        pq.write_table(pa.table(columns), disk / f"keyed/part-{number}.parquet")
    result = site.cluster.submit(OWN / "keyed", 1, modes=MODES, key=["tap"]).finish(tmp_path / "out")
    assert result.summary.superseded_rows == ROWS
    verify = "verify", result.path, OWN / "keyed", "--cluster", site.machines.path
    assert f"{result.summary.nnz:,} nonzeros" in run(*verify).stdout
    (site.disks[1] / "keyed/part-1.parquet").unlink()
    assert "superseded rows" in run(*verify, status=1).stderr


def test_machines_with_one_host_name_say_loaded_only_with_copies(tmp_path):
    """The shared site may have set aside the machine that other tests kill."""
    with new_site(tmp_path) as site:
        job = submit(site, spread(site, "loaded"))
        assert job.wait().copies_on_one_host  # They are on loopback addresses.
        said = [event.text for event in job.logs() if event.text.startswith("loaded")]
    assert said in ([], ["loaded: every block is on 3 machines"])


def test_copies_with_equal_times_are_not_taken_for_a_shared_folder(site, tmp_path):
    write_part(site.disks[0] / "copied" / "monday.parquet", 0)
    for disk in site.disks[1:]:
        shutil.copytree(site.disks[0] / "copied", disk / "copied")
    write_part(site.disks[2] / "copied" / "tuesday.parquet", 1)
    with site.without(2):
        job = submit(site, OWN / "copied")
        assert "waiting for m2" in reason_of_stall(job)
        named = submit(site, OWN / "copied" / "monday.parquet")
        assert rows_fitted(named, tmp_path / "named") == ROWS
    assert rows_fitted(job, tmp_path / "out") == 2 * ROWS


def test_a_glob_that_the_shell_expanded_to_this_machines_part_is_refused(site):
    week = spread(site, "expanded-to-two")
    write_part(site.disks[0] / week.name / "part-3.parquet", 3)
    with contextlib.chdir(site.disks[0]), pytest.raises(InputError, match="Put the glob in quotes"):
        submit(site, *week.glob("*.parquet")).wait()


def test_a_glob_that_the_shell_expanded_to_one_name_means_that_file(site, tmp_path):
    week = spread(site, "expanded-to-one")
    with contextlib.chdir(site.disks[0]):
        expanded, quoted = submit(site, *week.glob("*.parquet")), submit(site, week / "*.parquet")
    assert rows_fitted(expanded, tmp_path / "one") == ROWS
    assert rows_fitted(quoted, tmp_path / "all") == 3 * ROWS


def test_a_shared_folder_and_an_upload_do_without_a_machine(site, tmp_path):
    for number in range(2):
        write_part(site.data / "shared" / f"{number}.parquet", number)
    write_part(tmp_path / "home" / "late.parquet", 2)
    with site.without(2):
        assert rows_fitted(submit(site, site.data / "shared"), tmp_path / "shared") == 2 * ROWS
        both = submit(site, site.data / "shared", tmp_path / "home")
        assert rows_fitted(both, tmp_path / "both") == 3 * ROWS


def test_a_file_of_the_client_does_not_push_out_those_of_other_machines(site, tmp_path):
    week = spread(site, "week")
    write_part(late := tmp_path / "late.parquet", 9)
    with contextlib.chdir(site.disks[0]):
        with pytest.raises(InputError, match=r"only this machine has \S+late.parquet.*part-1.parquet"):
            submit(site, week, late)
        moved = shutil.move(late, site.data)
        assert rows_fitted(submit(site, week, moved), tmp_path / "out") == 4 * ROWS


def test_a_command_waits_for_the_nodes_of_its_own_machine(site, tmp_path, monkeypatch):
    week, looks, lacking = spread(site, "booting"), [], own_files.Comparison._lacking
    monkeypatch.setattr(own_files.Comparison, "_lacking", lambda *both: looks.append(1) or lacking(*both))
    with ThreadPoolExecutor() as pool, contextlib.chdir(site.disks[2]):
        with site.without(2):
            with monkeypatch.context() as patch, pytest.raises(ElasticError, match="Start m2") as refusal:
                patch.setattr(own_files, "START_PATIENCE_S", 0)
                submit(site, week)
            assert not isinstance(refusal.value, InputError)
            looks.clear()
            submitting = pool.submit(submit, site, week)
            eventually(lambda: looks)
        assert rows_fitted(submitting.result(), tmp_path / "out") == 3 * ROWS


def test_files_that_the_machines_copies_lack_are_sent(site, tmp_path, monkeypatch):
    monkeypatch.setattr(own_files, "START_PATIENCE_S", 0)
    for number in range(3):
        write_part(tmp_path / "behind" / f"{number}.parquet", number)
    for disk in site.disks:
        shutil.copytree(tmp_path / "behind", disk / "behind", ignore=shutil.ignore_patterns("2.*"))
    with contextlib.chdir(tmp_path):
        assert rows_fitted(submit(site, OWN / "behind"), tmp_path / "out") == 3 * ROWS
        named = submit(site, *(OWN / "behind" / f"{number}.parquet" for number in range(3)))
        assert rows_fitted(named, tmp_path / "named") == 3 * ROWS
        assert anomalies(tmp_path / "out", OWN / "behind", ["stop"], cluster=site.cluster) == []
        with site.without(2), pytest.raises(ElasticError, match="m2"):
            submit(site, OWN / "behind")


def test_a_file_that_differs_between_the_client_and_the_machines_is_refused(site, tmp_path):
    write_part(tmp_path / "stale" / "day.parquet", 0)
    write_part(site.disks[1] / "stale" / "day.parquet", 1)
    with contextlib.chdir(tmp_path), pytest.raises(InputError, match="differs between this machine and"):
        submit(site, OWN / "stale")


def test_a_folder_that_the_nodes_are_barred_from_is_sent_only_if_it_is_the_clients_own(site, tmp_path):
    write_part(private := tmp_path / "private.parquet", 5)
    write_part(site.data / "barred" / "0.parquet", 0)
    (site.data / "barred" / "1.parquet").symlink_to(private)
    (site.data / "barred" / "inner").symlink_to(tmp_path / "empty")
    (tmp_path / "empty").mkdir()
    assert rows_fitted(submit(site, site.data / "barred"), tmp_path / "out") == 2 * ROWS

    week = spread(site, "linked")
    for disk in site.disks:
        (disk / "linked" / "late.parquet").symlink_to(private)
    with contextlib.chdir(site.disks[0]), pytest.raises(ElasticError, match="m1, m2 may hold more"):
        submit(site, week)


def test_a_link_into_a_missing_folder_is_left_to_the_job_also_on_the_clients_machine(site, tmp_path):
    week, stamp = spread(site, "late"), site.disks[0] / folder_stamps.NAME
    assert rows_fitted(submit(site, week), tmp_path / "before") == 3 * ROWS
    (site.disks[0] / "late" / "zz").symlink_to(OWN / "second")
    aside = stamp.rename(tmp_path / "stamp")
    with contextlib.chdir(site.disks[0]):
        job = submit(site, week / "part-0.parquet", week)
    reason = reason_of_stall(job)
    aside.rename(stamp)
    job.delete()
    assert "is not mounted on m0" in reason


def test_a_folder_that_is_newer_than_the_nodes_is_not_sent_in_part(site, tmp_path):
    write_part((new := tmp_path / "new") / "0.parquet", 0)
    declare = ["cluster", "declare", "--cluster", site.machines.path]
    said = run(*declare, "--local-folder", new, "--on", "m0,m1").stdout
    assert f"{new}: local on m0,m1" in said and f"{site.data}: shared" in said and "restart" in said
    with pytest.raises(ElasticError, match="leads outside the data folders"):
        submit(site, new)
    assert str(new) not in run(*declare, "--remove", new).stdout + site.machines.path.read_text()


@pytest.mark.parametrize("name", ["disk1", "disk*/taps", "**/*.parquet", "short", "links"])
def test_this_machines_part_of_a_local_folder_is_not_sent_under_another_name(site, tmp_path, name):
    write_part((taps := tmp_path / "disk1" / "taps") / "0.parquet", 0)
    if name in ("short", "links"):
        (tmp_path / "links").mkdir()
        (tmp_path / "links" / "week").symlink_to(taps)
        (tmp_path / "short").symlink_to(taps)
    declare_folders(site.machines.path, local_folders={taps: ["m0", "m1"]})
    try:
        with pytest.raises(InputError, match=f"m0, m1.*path within {taps}.*--upload"):
            submit(site, tmp_path / name)
    finally:
        declare_folders(site.machines.path, remove=[taps])


def test_a_search_from_above_a_shared_folder_is_sent_only_while_this_machine_has_it(site, tmp_path):
    write_part(site.data / "week" / "0.parquet", 0)
    write_part(site.data.with_name("data2") / "week" / "1.parquet", 1)
    both = site.data.with_name("data*") / "week"
    submit(site, site.data / "week").wait()
    assert rows_fitted(submit(site, both), tmp_path / "out") == 2 * ROWS
    aside = site.data.rename(tmp_path / "unmounted")
    site.data.mkdir()
    try:
        with pytest.raises(InputError, match=f"path within {site.data}"):
            submit(site, both)
    finally:
        aside.replace(site.data)
