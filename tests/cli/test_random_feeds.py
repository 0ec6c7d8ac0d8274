"""Seeded feeds against a plain account of their taps.

An add is exact, or asks a question whose answer makes it so. An ordinary night is never asked about.
"""

import os
import random
from collections import Counter
from datetime import datetime, time, timedelta

import pytest

from elastic_cp import InputError, inspect
from tests.cli.dataset_support import KEY, STORED, day, taps, write
from tests.cli.test_dataset_order import dataset  # noqa: F401

# ruff: noqa: F811

SEEDS = range(int(os.environ.get("RANDOM_FEEDS", 6)))
FORMS = ["%Y-%m-%d", "%Y-%m-%d %H:00", "%Y-%m-%d %H:%M"]
ORDINARY = ["whole", "halves", "uneven parts", "dealt", "two feeds"]
OVERLAPS = ["late taps", "gained and lost", "some hours", "in parts", "beside a feed", "three files"]


class FeedWithoutIds:
    """A night's files have a day up to its last hour, the rest of the day before, and some late taps."""

    def __init__(self, seed):
        self.rng = rng = random.Random(seed)
        self.form, self.has_values = FORMS[seed % 3], seed % 2 == 1
        self.stations = rng.choice([6, 40] if seed % 3 else [8, 100])
        self.count, self.late_share = rng.choice([1500, 4000]), rng.choice([0, 0.03, 0.08])
        self.waiting, self.last, self.late = [], [], []

    def taps(self, number, first_station=0):
        rng, midnight = self.rng, datetime.combine(day(number), time())
        return [
            {
                "station": f"S{first_station + rng.randrange(self.stations)}",
                "time": midnight + timedelta(seconds=rng.randrange(5 * 3600, 24 * 3600)),
                "fare": rng.choice(["adult", "adult", "child", "pass"]),
            }
            | ({"paid": rng.choice([1.5, 1.5, 2.5])} if self.has_values else {})
            for _ in range(self.count)
        ]

    def night(self, number, way):
        """Its files, and the taps among them that are new."""
        rng, old, late = self.rng, self.last, self.late
        own = self.taps(number)
        self.late, own = own[: (cut := int(self.late_share * len(own)))], own[cut:]
        self.last = [row for row in own if row["time"].hour < 23]
        new, self.waiting = self.waiting + late + self.last, [row for row in own if row["time"].hour == 23]
        if way in ("two feeds", "beside a feed"):
            other = self.taps(number - 1, rng.choice([0, 200]) if way == "two feeds" else 200)
            return [new + old * (way != "two feeds"), other], new + other
        if way == "dealt":
            rows, parts = sorted(self.written(new), key=lambda row: [*row.values()]), rng.choice([2, 3, 9])
            self.last = []  # Nothing tells these files from copies, but that they are all there.
            return [rows[at::parts] for at in range(parts)], new
        rng.shuffle(both := new + old)
        cut, hour = int(len(new) * rng.uniform(0.3, 0.5)), 19 if "%H" in self.form else 0
        return {
            "whole": [new],
            "halves": [[row for row in new if (row["time"].hour < 12) == early] for early in (True, False)],
            "uneven parts": [new[::3][:cut], new[::3][cut:] + new[1::3], new[2::3]],
            "late taps": [both],
            "gained and lost": [new + old[1:]],
            "some hours": [new + [row for row in old if row["time"].hour >= hour]],
            "in parts": [both[at::3] for at in range(3)],
            "three files": [new, new[::-1], new[1:]],
        }[way], new

    def written(self, rows):
        return [
            row | {"time": own.strftime(self.form)} if isinstance(own := row["time"], datetime) else row
            for row in rows
        ]


@pytest.mark.parametrize("seed", SEEDS)
def test_without_ids_an_overlap_is_asked_about_and_nothing_else(dataset, tmp_path, seed):
    feed, days = FeedWithoutIds(seed), Counter()
    words = {"modes": STORED[1:], "no_key": True, "equal_rows_are_usual": True}
    words |= {"value": "paid"} if feed.has_values else {}
    for number, way in enumerate(["whole", *feed.rng.sample(ORDINARY + OVERLAPS, 11)]):
        way = way if feed.last or way not in OVERLAPS else "whole"
        files, new = feed.night(number, way)
        paths = [write(tmp_path / f"{number}-{at}.csv", feed.written(own)) for at, own in enumerate(files)]
        if way in OVERLAPS:
            with pytest.raises(InputError, match="Leave out the rows that come again"):
                dataset.add(tmp_path, **words)
            for path in paths:
                path.unlink()
            write(tmp_path / f"{number}.csv", feed.written(new))
        dataset.add(tmp_path, **words)
        days.update(str(row["time"].date()) for row in new)
        assert dataset.show().rows_by_day == days, way


@pytest.mark.parametrize("seed", SEEDS)
def test_names_that_are_used_again_beside_erasures_need_no_word(cluster, dataset, tmp_path, seed):
    """Each night one of three names gets new taps, new corrections or both, or riders are edited out."""
    rng, files, latest, erased = random.Random(seed), {}, {}, set()
    words = {"modes": STORED, "key": KEY, "order": "added", "reverts": [True, False, None][seed % 3]}
    for night in range(14):
        name = rng.choice(["a.csv", "b.csv", "c.parquet"])
        way = rng.choice(["new", "corrects", "corrects again", "erases"]) if night else "new"
        if way == "erases":
            erased.add(rng.choice([*latest.values()])["card"])
            dataset.erase({"card": sorted(erased)})
            for name, rows in files.items():
                files[name] = [row for row in rows if row["card"] not in erased] or rows
                write(tmp_path / name, files[name])
        else:
            own = [row for row in files.get(name, ()) if latest[row["transaction"]] != row]
            rows = (
                own if way == "corrects again" and own else rng.sample([*latest.values()], min(night, 1) * 20)
            )
            rows = [row | {"fare": f"f{night}"} for row in rows] + (taps(night, 40) if way == "new" else [])
            if way == "corrects again":
                rows += (row for row in files.get(name, ()) if own and row not in own)
            write(tmp_path / name, rows)
            files[name] = rows
            latest |= {row["transaction"]: row for row in rows}
        dataset.add(tmp_path, **words)
        fares = Counter(row["fare"] for row in latest.values() if row["card"] not in erased)
        assert dataset.show().rows == fares.total()
        for fare in (own for own in fares if own.startswith("f")):
            assert inspect(dataset, cluster=cluster, where=f"fare={fare}").rows == fares[fare], (night, way)
