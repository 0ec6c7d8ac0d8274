"""Input in folders such as `card=123`, whose names must not outlast an erasure."""

import asyncio
import time

import pyarrow.parquet as pq
import pytest

from elastic_cp import Cluster, InputError, Result, erase, fit
from elastic_cp.protocol.access.control import Control
from tests.cli.searching import places_of
from tests.cluster.waiting import eventually
from tests.tensor.reading_support import save

CARDS = [f"CARD-{number:02}-X" for number in range(12)]
MODES = ["card", "station", "time"]


def write_week(folder, week):
    for number, card in enumerate(CARDS):
        (folder / f"card={card}").mkdir(parents=True, exist_ok=True)
        times = [f"2025-03-{3 + 7 * week + day:02} {6 + number:02}:{day:02}:07" for day in range(7)]
        save(
            folder / f"card={card}" / f"{week}.csv",
            {"station": [f"S{at % 3}" for at in range(7)], "time": times},
        )


def test_a_folders_label_is_nowhere_after_its_erasure(tmp_path):
    write_week(taps := tmp_path / "taps", 0)
    gone, result = CARDS[0], tmp_path / "result"
    with Cluster.up(tmp_path / "cluster", 2) as cluster:
        try:
            dataset = cluster.dataset("taps")
            dataset.add(sorted(taps.iterdir()), modes=MODES, no_key=True, upload=True)
            write_week(taps, 1)
            assert dataset.add(taps).rows == 14 * len(CARDS)

            (bad := taps / f"card={gone}" / "2.csv").write_text("station,time\nS1,2025-03-20 08:00\nS1,\n")
            with pytest.raises(InputError, match=gone):
                dataset.add(taps)
            bad.unlink()

            job = cluster.submit(taps, 1, modes=["card", "station", "time:hour"])
            job.wait()
            assert [own.path for own in job.export(result).summary.inputs] == sorted(
                map(str, taps.glob("*/*"))
            )
            cluster.delete(job.id)

            dataset.erase({"card": [gone]})
            erase(result, {"card": [gone]})
            for refused in dataset.show().jobs_before_erasure:
                cluster.delete(refused)
            again = dataset.add(taps)
            assert (again.files_added, again.rows) == (0, 14 * (len(CARDS) - 1))

            deadline = time.monotonic() + 60
            while left := places_of([gone.encode()], tmp_path / "cluster", result):
                assert time.monotonic() < deadline, left
                time.sleep(0.2)
        finally:
            cluster.down()


def test_a_name_with_an_erased_label_is_nowhere_on_the_nodes(tmp_path):
    names = f"{CARDS[0]}.csv", f"{CARDS[1]}/taps.csv", f"refund_{CARDS[2]}_2025.csv", f"late-{CARDS[0]}.csv"
    paths = [tmp_path / "taps" / own for own in names]
    for number, path in enumerate(paths):
        path.parent.mkdir(parents=True, exist_ok=True)
        times = [f"2025-03-{3 + number:02} 08:{at:02}:07" for at in range(12)]
        save(path, {"card": CARDS, "station": [f"S{at % 3}" for at in range(12)], "time": times})
    with Cluster.up(tmp_path / "cluster", 2) as cluster:
        try:
            (dataset := cluster.dataset("taps")).add(paths[:3], modes=MODES, no_key=True)
            dataset.erase({"card": CARDS[:3]})
            assert [dataset.add(paths).files_added for _ in range(2)] == [1, 0]
            eventually(lambda: not places_of([own.encode() for own in CARDS[:3]], tmp_path / "cluster"))
        finally:
            cluster.down()


@pytest.mark.parametrize("upload", [False, True])
def test_no_name_of_a_file_or_a_plain_folder_reaches_the_ledger_or_a_log(tmp_path, upload):
    paths = [tmp_path / "taps" / own for own in (f"{CARDS[0]}.csv", f"{CARDS[1]}/taps.csv", "Doe, Jane.csv")]
    for card, path in zip(CARDS, paths, strict=False):
        path.parent.mkdir(parents=True, exist_ok=True)
        times = [f"2025-03-{3 + day:02} 08:{day:02}:07" for day in range(7)]
        save(path, {"card": [card] * 7, "station": [f"S{at % 3}" for at in range(7)], "time": times})
    (bad := tmp_path / f"{CARDS[3]}.csv").write_text("card,station,time\nA,S1,2025-03-20 08:00\nA,S1,\n")
    with Cluster.up(tmp_path / "cluster", 2) as cluster:
        try:
            dataset = cluster.dataset("taps")
            assert dataset.add(paths, modes=MODES, no_key=True, upload=upload).rows == 21
            with pytest.raises(InputError, match=f"{bad}, line 3"):
                dataset.add(bad, upload=upload)
            job = cluster.submit(paths, 1, modes=["card", "station", "time:hour"], upload=upload)
            job.wait()
            for status in (job.status, cluster.job(job.id).status, lambda: cluster.jobs()[-1]):
                eventually(lambda status=status: status().inputs == tuple(map(str, paths)))
            assert {own.path for own in job.export(tmp_path / "result").summary.inputs} == {*map(str, paths)}
        finally:
            cluster.down()
    for needle, places in places_of([b"CARD-", b"Jane", job.id.encode()], tmp_path / "cluster").items():
        in_ledger_or_log = [own for own in places if not own.startswith("/") or ".log" in own]
        assert bool(in_ledger_or_log) == (needle == job.id.encode()), in_ledger_or_log


@pytest.mark.parametrize(("start", "form"), [("", "card{}.csv"), ("", "{}taps.csv"), ("AB", "CARD{}v2.csv")])
def test_an_id_that_is_glued_to_letters_leaves_the_nodes_and_a_result(tmp_path, start, form):
    cards, result = [f"{start}{700021 + at}" for at in range(12)], tmp_path / "result"
    names = [form.format(cards[0]), f"{cards[1]} refund.csv", form.format(cards[2])]
    (taps := tmp_path / "taps").mkdir()
    for number, name in enumerate(names):
        times = [f"2025-03-{3 + number:02} 08:{at:02}:07" for at in range(12)]
        save(taps / name, {"card": cards, "station": [f"S{at % 3}" for at in range(12)], "time": times})
    with Cluster.up(tmp_path / "cluster", 2) as cluster:
        try:
            (dataset := cluster.dataset("taps")).add(taps, modes=MODES, no_key=True)
            fit(taps, 1, result, cluster=cluster, modes=["card", "station"])
            cluster.delete(Result(result).summary.job)
            dataset.erase({"card": cards[:2]})
            erase(result, {"card": cards[:2]})
            assert dataset.add(taps).files_added == 0
            eventually(
                lambda: not places_of([own.encode() for own in names[:2]], tmp_path / "cluster", result)
            )
            assert str(taps / names[2]) in [own.path for own in Result(result).summary.inputs]
        finally:
            cluster.down()


def test_a_refusal_after_an_erasure_is_listed_since_it_may_quote_the_rider(cluster, tmp_path):
    write_week(taps := tmp_path / "taps", 0)
    (dataset := cluster.dataset("quoted")).add(taps, modes=MODES, no_key=True)
    dataset.erase({"card": CARDS[:1]})
    (late := tmp_path / "late.csv").write_text(f"card,station,time\nA,S1,2025-03-20 08:00\nB,S1,{CARDS[0]}\n")
    with pytest.raises(InputError, match=CARDS[0]):
        dataset.add(late)
    [refused] = (own.job for own in cluster.jobs() if own.bad_input and own.dataset == "quoted")
    eventually(lambda: refused in dataset.show().jobs_before_erasure)


def test_a_warm_start_that_waited_through_an_erasure_exports_no_earlier_row_of_the_rider(
    cluster, tmp_path, monkeypatch
):
    write_week(taps := tmp_path / "taps", 0)
    (dataset := cluster.dataset("waited")).add(taps, modes=MODES, no_key=True)
    earlier = fit(dataset, 1, tmp_path / "earlier", cluster=cluster, modes=MODES[:2], public=["card"])
    submit = Control.submit

    async def erase_first(*arguments):
        monkeypatch.undo()
        await asyncio.to_thread(dataset.erase, {"card": CARDS[:1]})
        return await submit(*arguments)

    monkeypatch.setattr(Control, "submit", erase_first)
    result = fit(dataset, out=tmp_path / "later", cluster=cluster, warm_start=earlier)
    labels = {
        own for path in result.path.rglob("*.parquet") for own in pq.read_table(path)["label"].to_pylist()
    }
    assert any(result.path.glob("previous/*")) and labels & {*CARDS} == {*CARDS[1:]}
    assert not places_of([CARDS[0].encode()], result.path)
