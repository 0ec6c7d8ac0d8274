"""Tiny nightly files for datasets, with late rows, and repeated and corrected ones if they have a key."""

import functools
import random
from datetime import datetime, timedelta
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

from tests.simulation import inputs

FIRST_DAY, DAYS = datetime(2025, 3, 3), 18
FEEDS, FILES = 8, 6


class Row(NamedTuple):
    rider: int | str
    station: str
    fare: int
    count: int
    time: datetime
    transaction: int


class Feed(NamedTuple):
    files: dict[str, list[Row]]
    """By path, in order."""
    has_key: bool
    bad_file: str
    """Its last row has no rider."""
    reverts: bool = True
    """Whether a row may come again after its correction."""

    @property
    def options(self):
        key = {"key": ("rider", "transaction")} if self.has_key else {}
        key |= {"reverts": True} if self.has_key and self.reverts else {}
        return {"modes": (*inputs.MODES, "time"), "value": "count"} | key


@functools.cache
def feeds(reverts=True):
    folder = "feed-{}" if reverts else "steady-feed-{}"
    return [write_feed(Path(inputs.top(), folder.format(own)), own, reverts=reverts) for own in range(FEEDS)]


def write_feed(folder, number, taps=150, reverts=True):
    draw, has_key, files = random.Random(number), number % 4 > 0, [[] for _ in range(FILES)]
    for tap in range(taps):
        rider, time = (
            draw.randrange(taps // 5),
            FIRST_DAY + timedelta(seconds=tap * DAYS * 86400 // taps + tap % 1000),
        )
        rider = f"card {rider}" if number % 2 else 7 * rider
        row = Row(rider, f"stop {draw.randrange(8)}", draw.randrange(3), draw.randint(1, 5), time, tap)
        place = min(tap * FILES // taps + draw.choice([0] * 9 + [2]), FILES - 1)
        files[place].append(row)
        versions = [row]
        while has_key and draw.random() < 0.25:
            moved = time + timedelta(hours=draw.randint(-80, 80))
            change = draw.choice([{}, {"time": moved}, {"station": f"rare {tap}"}, {"count": 9}])
            place = min(place + draw.choice([0, 1, 1, 3]), FILES - 1)
            if reverts or row._replace(**change) not in set(versions) - {versions[-1]}:
                versions.append(row._replace(**change))
                files[place].append(versions[-1])
    folder.mkdir()
    named = {str(folder / f"night-{index}.parquet"): rows for index, rows in enumerate(files)}
    unseen = [row._replace(time=row.time + timedelta(seconds=1)) for row in files[-1]]
    bad = {str(folder / "torn.parquet"): [*unseen, unseen[0]._replace(rider=None, transaction=taps)]}
    for path, rows in (named | bad).items():
        pq.write_table(pa.Table.from_pylist([row._asdict() for row in rows]), path)
    return Feed(named, has_key, *bad, reverts)
