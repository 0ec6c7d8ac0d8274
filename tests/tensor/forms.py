"""A known table of taps, written over several files in forms that a seed chooses.

Sound forms must be read exactly. A hazard may also be refused, but may never give another tensor.
"""

import csv
import io
import random
from collections import Counter
from dataclasses import dataclass
from datetime import date, datetime, timedelta
from pathlib import Path

import pyarrow as pa

from .reading_support import write

MODES = ["card", "station", "time:hour-of-week", "day", "peak"]
MONDAY = datetime(2025, 3, 17)
TIMES = ["%Y-%m-%d %H:%M:%S", "%Y-%m-%dT%H:%M:%S", "%d.%m.%Y %H:%M", "%m/%d/%Y %I:%M %p"]
DAYS = ["%Y-%m-%d", "%d-%b-%Y", "%m/%d/%Y"]
REMARKS = ["ok"] * 30 + ["", 'gate 36"', "one\ntwo", "a, b; c|d"]


def java(number):
    digits = str(number)
    return f"{digits[0]}.{digits[1:].rstrip('0') or '0'}E{len(digits) - 1}"


CARDS = [str, "{}.0".format, " {} ".format, java, "{:.18e}".format]
SPOILT = {"rounded": "{:g}".format, "scientific": "{:.2E}".format, "padded": "{:012}".format}
SPOILT["comma"] = "{},0".format
HAZARDS = [*SPOILT, "quotes", "joined", "zeros", "one line", "copy", "part", "whole", "overlap", "serials"]


@dataclass
class Written:
    options: dict
    cells: Counter
    hazard: str | None


def write_table(folder: Path, seed: int) -> Written:
    rng = random.Random(seed)
    files = rng.choice([2, 3, 5, 24])
    size = rng.randrange(300, 400) if files > 5 else rng.randrange(700, 1500)
    times = sorted(MONDAY + timedelta(seconds=rng.randrange(7 * 86400)) for _ in range(files * size))
    rows = [
        {
            "card": 12_345_000 + rng.randrange(200),
            "station": rng.choice(["Elm", "Oak Road", "Gare d'Orléans", "Mill, North", "7"]),
            "time": time,
            "day": time.date(),
            "peak": 7 <= time.hour < 10,
            "remark": rng.choice(REMARKS if files <= 5 else ["ok"]),
        }
        for time in times
    ]
    parts = [rows[start : start + size] for start in range(0, len(rows), size)]
    hazard = HAZARDS[seed // 2 % len(HAZARDS)] if seed % 2 else None
    spoilt = rng.randrange(files)
    for number, part in enumerate(parts):
        # Many small files have one writer, so that they are read together.
        own = random.Random(seed) if files > 5 else rng
        _write(folder / f"part-{number:02}", part, own, hazard if number == spoilt else None, files > 5)
    extra = {"copy": parts[spoilt], "part": parts[spoilt][size // 10 :], "whole": rows}.get(hazard)
    if extra or hazard == "overlap":
        _write(folder / "more", extra or rows[size // 2 : size + size // 2], rng, None, False)
    if hazard == "one line":
        write(folder / "rest.csv", "12345001,Elm,2025-03-23 08:00,2025-03-23,true,ok\n")
        rows.append({"card": 12345001, "station": "Elm", "time": datetime(2025, 3, 23, 8), "peak": True})
    options = {"modes": MODES, **({"since": "2025-03-18"} if hazard is None and seed % 3 == 0 else {})}
    options["multiline"] = files <= 5
    kept = [
        row for row in rows if row["time"].date() >= date.fromisoformat(options.get("since", "2025-01-01"))
    ]
    return Written(options, Counter(map(_cell, kept)), hazard)


def as_text(label):
    """Labels have the types that the files agree on."""
    return {"true": "1", "false": "0"}.get(str(label).lower(), str(label))


def _cell(row):
    time = row["time"]
    labels = row["card"], row["station"], 24 * time.weekday() + time.hour, time.date(), row["peak"]
    return tuple(map(as_text, labels))


def _write(stem, rows, rng, hazard, is_text):
    names = rng.sample(list(rows[0]), len(rows[0]))
    if not is_text and hazard in (None, "copy", "part", "whole", "overlap") and rng.random() < 0.4:
        kinds = {"card": rng.choice([pa.int32(), pa.int64(), pa.float64(), pa.string()])}
        kinds["time"] = pa.timestamp(rng.choice(["ms", "us", "ns"]))
        columns = {name: pa.array([row[name] for row in rows]) for name in names}
        columns |= {name: columns[name].cast(kind) for name, kind in kinds.items()}
        write(stem.with_suffix(".parquet"), columns, row_group_size=rng.choice([100, 10_000]))
        return
    card, time, day = SPOILT.get(hazard, rng.choice(CARDS)), rng.choice(TIMES), rng.choice(DAYS)
    spell = {"card": card, "time": lambda cell: f"{cell:{time}}", "day": lambda cell: f"{cell:{day}}"}
    if hazard == "serials":
        spell["day"] = lambda cell: (cell - date(1899, 12, 30)).days
    style = {"delimiter": rng.choice(",;\t|"), "lineterminator": rng.choice(["\n", "\r\n"])}
    style["quoting"] = rng.choice([csv.QUOTE_MINIMAL, csv.QUOTE_ALL])

    def lines(some, order):
        out = io.StringIO(newline="")
        header = list(map(rng.choice([str, str.upper]), order))
        cells = ([spell.get(name, str)(row[name]) for name in order] for row in some)
        csv.writer(out, **style).writerows([header, *cells])
        return out.getvalue()

    if hazard == "quotes":
        marked = rng.sample(range(len(rows)), 2)
        rows = [row | {"remark": "DITTO"} if at in marked else row for at, row in enumerate(rows)]
    cut = len(rows) // 2 if hazard == "joined" else len(rows)
    text = lines(rows[:cut], names) + (lines(rows[cut:], rng.sample(names, len(names))) if rows[cut:] else "")
    text = text.replace('"DITTO"', "DITTO").replace("DITTO", rng.choice(['"', '"gate open', '"36\\""']))
    content = (rng.choice(["", "\ufeff", "Taps of the week\n\n"]) + text).encode()
    if hazard == "zeros":
        start = rng.randrange(len(content) // 2, len(content) - 2000)
        content = content[:start] + bytes(1024) + content[start + 1024 :]
    write(stem.with_suffix(rng.choice([".csv", ".csv", ".csv.gz", ".csv.zst", ".csv.bz2"])), content)
