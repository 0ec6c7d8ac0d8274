"""`erase` undoes no other writer's work, and finishes what an interrupted one has left."""

import subprocess
import sys

import pyarrow.parquet as pq
import pytest

from elastic_cp import ElasticError, InputError, Result, erase, objects
from elastic_cp.client import scratch
from elastic_cp.client.results import label_removal, staging_folder, stripped_copy
from elastic_cp.client.results.summary import Event
from tests.cli.buckets import loopback_bucket
from tests.client.handmade import even_matrices, write_result

LABELS = {"card": [f"C{number}" for number in range(40)], "station": ["Mill", "Quay", "Zoo"]}


@pytest.fixture(scope="module")
def bucket(tmp_path_factory):
    with loopback_bucket(tmp_path_factory.mktemp("s3")) as served:
        yield served


@pytest.fixture(params=["folder", "s3"])
def place(request, tmp_path):
    if request.param == "folder":
        return tmp_path / "week"
    request.getfixturevalue("bucket")
    return f"s3://lake/{tmp_path.name}"


def export(folder, place, job="first", **changes):
    made = write_result(folder / job, LABELS, even_matrices(LABELS, 1), [900.0], job=job, **changes)
    with staging_folder.staged(place, overwrite=True) as hidden:
        made.path.rename(hidden / scratch.DRAFT)


def before_it_is_published(monkeypatch, place, writer, work):
    """In a folder, while the draft is synced. In a bucket, after the result was read."""
    owner, name = (writer, "staged") if objects.is_url(place) else (staging_folder, "_sync")
    step, left = getattr(owner, name), iter([work])
    monkeypatch.setattr(owner, name, lambda *given, **more: (next(left, int)(), step(*given, **more))[1])


def cards(place):
    return set(Result(place).labels("card").to_pylist())


def test_two_erasures_both_hold(tmp_path, place, monkeypatch):
    export(tmp_path, place)
    before_it_is_published(monkeypatch, place, label_removal, lambda: erase(place, {"card": ["C2"]}))
    assert erase(place, {"card": ["C1"]}).rows == {"card": 1}
    assert set(LABELS["card"]) - cards(place) == {"C1", "C2"}


def test_an_erasure_goes_on_in_the_fit_that_has_replaced_its_result(tmp_path, place, monkeypatch):
    export(tmp_path, place)
    before_it_is_published(monkeypatch, place, label_removal, lambda: export(tmp_path, place, "second"))
    erase(place, {"card": ["C1"]})
    assert Result(place).summary.job == "second" and "C1" not in cards(place)


def test_stripping_in_place_undoes_no_later_fit(tmp_path, place, monkeypatch):
    export(tmp_path, place)
    before_it_is_published(monkeypatch, place, stripped_copy, lambda: export(tmp_path, place, "second"))
    with pytest.raises(InputError, match="overwritten after it was opened"):
        Result(place).strip(place, public="station", overwrite=True)
    assert Result(place).summary.job == "second"


def test_a_drive_without_locks_gets_back_a_fit_that_came_after_the_last_look(tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError("no locks")

    export(tmp_path, place := tmp_path / "week")
    move, left = staging_folder.set_aside, iter([lambda: export(tmp_path, place, "second")])
    monkeypatch.setattr("fcntl.flock", refuse)
    monkeypatch.setattr(staging_folder, "set_aside", lambda *given: (next(left, int)(), move(*given))[1])
    erase(place, {"card": ["C1"]})
    assert Result(place).summary.job == "second" and "C1" not in cards(place)


def test_an_open_result_gives_no_erased_rider(tmp_path, place):
    export(tmp_path, place)
    result, cell = Result(place), {"card": ["C1"], "station": ["Zoo"]}
    assert result.predict(cell) > 0
    erase(place, {"card": ["C1"]})
    for read in (lambda: result.factor("card"), lambda: result.predict(cell)):
        with pytest.raises(InputError, match="open it again"):
            read()


def test_parts_that_an_interrupted_erasure_left_in_a_bucket_are_deleted(bucket, tmp_path, monkeypatch):
    def fail(operation, url, **more):
        if operation == "delete_object" and "/factors/" in url:
            raise OSError("the server is gone")
        return ask(operation, url, **more)

    export(tmp_path, place := "s3://lake/cut")
    ask = objects.ask
    with monkeypatch.context() as patch, pytest.raises(ElasticError):
        patch.setattr(objects, "ask", fail)
        erase(place, {"card": ["C1"]})
    assert erase(place, {"card": ["C1"]}, dry_run=True).had_any and erase(place, {"card": ["C1"]}).had_any
    bucket.fetch(place, tmp_path / "objects")
    assert "C1" not in pq.read_table(tmp_path / "objects/factors/card")["label"].to_pylist()
    assert "result.json" in bucket.keys("cut") and not erase(place, {"card": ["C1"]}).had_any


POWER_CUT = """
import os, sys, elastic_cp
from elastic_cp.client import scratch
from elastic_cp.client.results import staging_folder
scratch.Janitor.__init__, scratch.Janitor.is_ours = lambda *_, **__: None, True
scratch._host = lambda: sys.argv[2]
step = {0}
{0} = lambda *given: ({1}, os._exit(9))
elastic_cp.erase(sys.argv[1], dict(card=["C1"]))
"""
MOMENTS = {
    "with a draft": ("staging_folder.set_aside", "None"),
    "between the renames": ("staging_folder.set_aside", "step(*given)"),
    "before it has tidied up": ("scratch._remove", "None"),
}


def cut_short(place, moment, host):
    command = [sys.executable, "-c", POWER_CUT.format(*MOMENTS[moment]), place, host]
    assert subprocess.run(command).returncode == 9


@pytest.mark.parametrize("moment", MOMENTS)
def test_what_a_power_cut_left_beside_a_folder_is_deleted(tmp_path, moment):
    export(tmp_path, place := tmp_path / "week")
    cut_short(place, moment, scratch._host())
    assert erase(place, {"card": ["C1"]}).had_any
    assert list(tmp_path.iterdir()) == [place] and "C1" not in cards(place)


def test_another_hosts_draft_is_named_since_it_may_be_in_use(tmp_path):
    export(tmp_path, place := tmp_path / "week")
    cut_short(place, "with a draft", "0" * 8)
    with pytest.raises(ElasticError, match=r"may name them.* delete .*elastic-cp-00000000"):
        erase(place, {"card": ["C2"]})
    assert "C2" not in cards(place)


def test_a_note_that_quotes_the_rider_goes(tmp_path):
    texts = ["--unknown: the input has no card 'C99'", "failed: row 3: 'C99' is no time", "C9 has 'C990'"]
    export(tmp_path, place := tmp_path / "week", events=[Event(0, "note", text) for text in texts])
    assert erase(place, {"card": ["C99"]}).had_any
    assert "'C99'" not in (place / "result.json").read_text()
    assert Result(place).summary.events[-1].text == texts[-1]
