"""An absent machine's own disk is told from a server's folder, however the others came by their mounts."""

import pytest

from elastic_cp.tensor.input import whereabouts


@pytest.mark.parametrize("other_mounts", [0, 8])
@pytest.mark.parametrize(
    ("absent_had_it", "sharers_had_it", "is_own"),
    [
        (False, [True, True, False], True),
        (False, [True, True], True),
        (True, [True, True], False),
        (False, [False, False], False),
    ],
)
def test_by_whose_table_shows_the_mount(absent_had_it, sharers_had_it, is_own, other_mounts, monkeypatch):
    def recorded(machine, had_it):
        points = [f"/data/project{number}" for number in range(other_mounts)] + ["/data/week"] * had_it
        monkeypatch.setattr(
            whereabouts, "mounts", lambda: {"/": f"disk{machine}"} | dict.fromkeys(points, "")
        )
        return whereabouts.disks_of(["/data"])

    sharers = [recorded(*each) for each in enumerate(sharers_had_it)]
    assert whereabouts.has_a_disk_instead(recorded(9, absent_had_it), sharers, ["/data/week"]) == is_own


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a table of mounts does not show links")
def test_beside_machines_that_reach_the_server_by_a_link(tmp_path, monkeypatch):
    (data := tmp_path / "data").mkdir()
    (server := tmp_path / "server").mkdir()
    monkeypatch.setattr(whereabouts, "mounts", lambda: {"/": "disk", str(server): ""})
    (week := data / "week").symlink_to(server)
    sharer = whereabouts.disks_of([str(data)])
    week.unlink()
    week.mkdir()
    assert whereabouts.has_a_disk_instead(whereabouts.disks_of([str(data)]), [sharer], [str(week)])
