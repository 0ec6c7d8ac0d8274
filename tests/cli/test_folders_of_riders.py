"""Input in folders such as `card=123`, whose names must not outlast an erasure."""

import time

import pytest

from elastic_cp import Cluster, InputError, erase
from tests.cli.searching import places_of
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
