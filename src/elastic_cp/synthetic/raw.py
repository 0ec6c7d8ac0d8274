"""Writes raw taps as daily files, whole or one machine's part, in parallel and in bounded memory."""

import gzip
import json
import os
from collections import Counter
from collections.abc import Iterable
from dataclasses import asdict, dataclass
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq

from elastic_cp.errors import InputError
from elastic_cp.synthetic import output_folder
from elastic_cp.synthetic.feed import SCHEMA, Feed, Trouble, date_of
from elastic_cp.synthetic.weeks import DAYS

FORMAT = 1
"""Raised whenever the same arguments would give other rows."""
_BATCHES_A_FILE = 4
_TOTALS = ("rows", "taps", "late", "repeated", "corrected", "lost")


@dataclass(frozen=True)
class RawTaps:
    """What one call wrote. The totals of all parts add up to those of the whole."""

    folder: Path
    files: tuple[Path, ...]
    size_bytes: int
    rows: int
    taps: int
    """The distinct transactions, and so the total of the true tensor."""
    late: int
    repeated: int
    corrected: int
    lost: int
    """The taps that outages kept from being recorded. They are not among `taps`."""


def generate_raw(
    folder: str | os.PathLike[str],
    cards: int = 40_000_000,
    stations: int = 12_000,
    *,
    weeks: int = 1,
    week: int = 0,
    format: str = "parquet",
    late: float = 0.0,
    repeated: float = 0.0,
    corrected: float = 0.0,
    outages: float = 0.0,
    seed: int = 0,
    part: tuple[int, int] | None = None,
    threads: int | None = None,
    progress: output_folder.Progress | None = None,
) -> RawTaps:
    """Write a row for each tap of so many `weeks`, from `week` on. A week has the same taps in any such call.

    `late`, `repeated` and `corrected` are shares of the taps, and `outages` is one of the stations' hours.
    The other arguments are those of `generate`.
    """
    index, parts = output_folder.checked_part(cards, stations, seed, week, part, threads)
    output_folder.check_range("the number of weeks", weeks, 1, output_folder.MAX_WEEK + 1 - week)
    trouble = Trouble(*map(float, (late, repeated, corrected, outages)))
    for name, share in asdict(trouble).items():
        output_folder.check_range(f"the share for --{name}", share, 0, 1)
    if late + repeated + corrected > 1:
        raise InputError("the shares for --late, --repeated and --corrected add up to more than 1")
    if format not in _WRITERS:
        raise InputError(f"unknown format {format!r}; the formats are {' and '.join(_WRITERS)}")

    folder, days = Path(folder), range(week * DAYS, (week + weeks) * DAYS)
    meta = {"raw": FORMAT, "cards": cards, "stations": stations, "seed": seed, "week": week, "weeks": weeks}
    with output_folder.claimed(folder, {**meta, "files": format, "parts": parts, **asdict(trouble)}):
        feed = Feed(cards, stations, seed, days, trouble)
        plans = {
            folder / f"{name}.{format}": batches for name, batches in _plan_files(feed, days)[index::parts]
        }
        writes = [partial(_write_file, path, format, feed, batches) for path, batches in plans.items()]
        counted = sum(output_folder.in_threads(writes, threads, progress), Counter[str]())
        totals = {name: counted[name] for name in _TOTALS}
        if outages:
            with output_folder.whole(folder / "_outages.csv") as draft, draft.open("wb") as file:
                file.write(b"station,start,end\n")
                file.writelines(_as_text(feed.outages(day)) for day in days)
        with output_folder.whole(folder / f"_totals{f'-{index}' * (parts > 1)}.json") as draft:
            draft.write_text(json.dumps(totals) + "\n")
        return RawTaps(folder, tuple(plans), sum(path.stat().st_size for path in plans), **totals)


def _plan_files(feed: Feed, days: range) -> list[tuple[str, range]]:
    """Names, which sort in the order of the batches. The last delayed rows come on a day of their own."""
    plans = []
    for day in range(days.start, days.stop + feed.has_delays):
        batches = range(day * feed.batches_a_day, (day + 1) * feed.batches_a_day)
        for number, first in enumerate(range(0, len(batches), _BATCHES_A_FILE)):
            name = f"{date_of(day)}-{number:03d}{'' if day in days else '-late'}"
            plans.append((name, batches[first : first + _BATCHES_A_FILE]))
    return plans


def _write_file(path: Path, format: str, feed: Feed, batches: range) -> Counter[str]:
    totals = Counter[str]()

    def table_of(number: int) -> pa.Table:
        table = pa.Table.from_batches(feed.batch(number, totals), SCHEMA)
        totals["rows"] += table.num_rows
        return table

    with output_folder.whole(path) as draft:
        _WRITERS[format](draft, filter(len, map(table_of, batches)))
    return totals


def _write_parquet(path: Path, tables: Iterable[pa.Table]) -> None:
    with pq.ParquetWriter(
        path,
        SCHEMA,
        compression="zstd",
        use_dictionary=["station", "fare", "gate", "cents"],
        column_encoding=dict.fromkeys(["transaction", "time"], "DELTA_BINARY_PACKED"),
        write_statistics=["transaction", "time"],
        store_schema=False,
    ) as writer:
        for table in tables:
            writer.write_table(table, row_group_size=table.num_rows)


def _write_text(path: Path, tables: Iterable[pa.Table]) -> None:
    with path.open("wb") as file, gzip.GzipFile("", "wb", 1, file, mtime=0) as packed:
        packed.write(",".join(SCHEMA.names).encode() + b"\n")
        for table in tables:
            packed.writelines(map(_as_text, table.to_batches()))


def _as_text(rows: pa.Table | pa.RecordBatch) -> memoryview:
    options = arrow_csv.WriteOptions(include_header=False, quoting_style="none", batch_size=1 << 14)
    arrow_csv.write_csv(rows, text := pa.BufferOutputStream(), options)
    return memoryview(text.getvalue())


_WRITERS = {"parquet": _write_parquet, "csv.gz": _write_text}
