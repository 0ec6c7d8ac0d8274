"""The rejected way to cut a CSV file into pieces: count its quotes from the top while listing it.

python experiments/csv_quote_scan.py FILE.csv
"""

import sys
import time

import numpy as np

from elastic_cp.tensor.input.files import list_files
from elastic_cp.tensor.input.formats.lines import LARGEST_PIECE_BYTES


def piece_starts(path: str) -> list[int]:
    """A line break after an even number of quotes ends a record. One stray, as in `12" pipe`, upsets that."""
    starts, quotes = [0], 0
    with open(path, "rb") as file:
        while block := file.read(LARGEST_PIECE_BYTES):
            quotes += np.count_nonzero(np.frombuffer(block, np.uint8) == ord('"'))
            while line := file.readline():
                quotes += line.count(b'"')
                if quotes % 2 == 0:
                    starts.append(file.tell())
                    break
    return starts


if __name__ == "__main__":
    for name, work in {"scan": piece_starts, "list_files": lambda path: list_files([path], None)}.items():
        start = time.process_time()
        work(sys.argv[1])
        print(f"{name}: {(time.process_time() - start) * 1e3:.0f} ms")
