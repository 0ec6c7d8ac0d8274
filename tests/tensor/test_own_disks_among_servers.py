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


def test_where_no_table_shows_how_the_others_reach_the_server():
    assert whereabouts.has_a_disk_instead((("/", "a"),), [(("/", "b"),)], ["/data/week"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a full table has no room for the link")
def test_beside_a_link_among_eight_mounts(tmp_path, monkeypatch):
    points = [f"{tmp_path}/project{number}" for number in range(7)]
    monkeypatch.setattr(whereabouts, "mounts", lambda: {"/": "disk"} | dict.fromkeys(points, ""))
    absent = whereabouts.disks_of([str(tmp_path)])
    (tmp_path / "week").symlink_to(points[0])
    assert whereabouts.has_a_disk_instead(absent, [whereabouts.disks_of([str(tmp_path)])], [f"{tmp_path}/w*"])


def test_beside_machines_that_reach_the_server_by_a_link(tmp_path, monkeypatch):
    (data := tmp_path / "data").mkdir()
    (server := tmp_path / "server").mkdir()
    monkeypatch.setattr(whereabouts, "mounts", lambda: {"/": "disk", str(server): ""})
    (week := data / "week").symlink_to(server)
    sharer = whereabouts.disks_of([str(data)])
    week.unlink()
    week.mkdir()
    assert whereabouts.has_a_disk_instead(whereabouts.disks_of([str(data)]), [sharer], [str(week)])


@pytest.mark.parametrize("link", ["data", "data/week", "data/taps/2025/week"])
@pytest.mark.parametrize("target", ["server/taps", "detour/taps"])
def test_a_machine_that_had_the_same_link_is_done_without(tmp_path, monkeypatch, link, target):
    monkeypatch.setattr(whereabouts, "mounts", lambda: {"/": "disk", str(tmp_path / "server"): ""})
    (place := tmp_path / link).parent.mkdir(parents=True, exist_ok=True)
    (tmp_path / "detour").symlink_to("own/../server")
    (tmp_path / "own").mkdir()

    def table(leads_to):
        place.unlink(missing_ok=True)
        place.symlink_to(tmp_path / leads_to)
        return whereabouts.disks_of([str(tmp_path / "data")])

    for pattern in (place, place / "*.csv", tmp_path / "data"):
        for leads_to, is_own in {target: False, "own": True, link: True, "nowhere": True}.items():
            assert whereabouts.has_a_disk_instead(table(leads_to), [table(target)], [str(pattern)]) == is_own
