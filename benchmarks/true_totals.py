"""Holds a result's sums against the generator's taps, as they were before any came late, twice or wrongly.

    python benchmarks/true_totals.py count WEEKS --riders N --part I/MACHINES > PART.json    # on each machine
    python benchmarks/true_totals.py tell RESULT > RESULT.json
    python benchmarks/true_totals.py compare RESULT.json PART.json...

For each day there are the taps, and a checksum each of their stations and of their fares.
"""

import argparse
import json
import zlib
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp.synthetic.feed import Feed, Trouble, date_of

MODES = ("station", "fare")


def totals_of(table: pa.Table, mode: str) -> Counter[str]:
    totals = Counter[str]()
    for row in table.group_by(["%day", mode]).aggregate([("%sum", "sum")]).to_pylist():
        totals[f"{row['%day']} taps with a {mode}"] += round(row["%sum_sum"])
        totals[f"{row['%day']} checksum of {mode}"] += round(row["%sum_sum"]) * zlib.crc32(row[mode].encode())
    return totals


def count_day(args: argparse.Namespace, day: int) -> Counter[str]:
    feed, totals = (
        Feed(args.riders, args.stations, args.seed, range(day, day + 1), Trouble(0, 0, 0, 0)),
        Counter(),
    )
    index, parts = map(int, args.part.split("/"))
    for number in range(day * feed.batches_a_day, (day + 1) * feed.batches_a_day):
        if number % parts == index:
            taps = pa.Table.from_batches(feed.batch(number, Counter()))
            for mode in MODES:
                labels, counts = taps[mode].cast(pa.string()).value_counts().flatten()
                totals += totals_of(
                    pa.table({"%day": [date_of(day)] * len(labels), mode: labels, "%sum": counts}), mode
                )
    return totals


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=("count", "tell", "compare"))
    parser.add_argument("words", nargs="+")
    parser.add_argument("--riders", type=int, default=40_000_000)
    parser.add_argument("--stations", type=int, default=12_000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--part", default="0/1")
    args = parser.parse_args()
    if args.what == "count":
        with ProcessPoolExecutor() as pool:
            print(
                json.dumps(sum(pool.map(partial(count_day, args), range(7 * int(args.words[0]))), Counter()))
            )
    elif args.what == "tell":
        tables = [
            pq.read_table(path) for path in sorted(Path(args.words[0], "sums", "own").glob("*.parquet"))
        ]
        by_mode = {
            mode: next(own for own in tables if {"%day", mode} <= {*own.column_names}) for mode in MODES
        }
        print(json.dumps(sum((totals_of(table, mode) for mode, table in by_mode.items()), Counter())))
    else:
        told, *parts = (Counter(json.loads(Path(path).read_text())) for path in args.words)
        true = sum(parts, Counter())
        if wrong := {key: (own, true[key]) for key, own in told.items() if own != true[key]}:
            raise SystemExit(f"wrong: {wrong}")
        days = sorted({key.split()[0] for key in told})
        print(f"exact on {len(days)} days, {days[0]} to {days[-1]}")


if __name__ == "__main__":
    main()
