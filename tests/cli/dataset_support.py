"""A small feed of taps, a day to a file, for the tests of adds."""

import random
import uuid
from datetime import date, datetime, time, timedelta

from elastic_cp import InputError
from tests.tensor.reading_support import save

STORED = ["card", "station", "time", "fare"]
FITTED = ["card", "station", "time:hour-of-week", "fare"]
KEY = ["card", "transaction"]
STATIONS, FARES = ["Ash", "Elm", "Fir", "Oak", "Yew"], ["adult", "child", "pass"]


def day(number):
    return date(2025, 3, 24) + timedelta(number)


def taps(number, count=200, part=""):
    """The same arguments give the same rows."""
    rng, midnight = random.Random(f"{number} {part}"), datetime.combine(day(number), time())
    return [
        {
            "card": str(uuid.uuid5(uuid.NAMESPACE_OID, str(rng.randrange(80)))),
            "station": rng.choice(STATIONS),
            "time": midnight + timedelta(seconds=rng.randrange(5 * 3600, 24 * 3600)),
            "fare": rng.choice(FARES),
            "transaction": str(uuid.UUID(int=rng.getrandbits(128))),
        }
        for _ in range(count)
    ]


def changed(rows, **changes):
    return [row | {name: change(row[name]) for name, change in changes.items()} for row in rows]


def voided(rows):
    return changed(rows, fare=lambda _: "void")


def timed(rows, form):
    return changed(rows, time=lambda own: own.strftime(form))


def as_columns(rows):
    return {name: [row[name] for row in rows] for name in rows[0]}


def told(dataset, options):
    """An add's options, with `no_key` if it is the dataset's first and has no key."""
    try:
        dataset.show()
    except InputError:
        return {"no_key": not options.get("key")} | options
    return options


def write(path, rows):
    path.parent.mkdir(parents=True, exist_ok=True)
    save(path, as_columns(rows))
    return path
