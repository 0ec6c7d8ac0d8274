"""Times `sparse_frames.c` against zstd on the pages of an exported factor. See journal/the-end-of-a-fit.md.

cc -O3 -shared -fPIC experiments/sparse_frames.c -o frames.so
python experiments/sparse_frames.py ./frames.so RESULT/factors/card/part-000004.parquet
"""

import ctypes
import sys
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp import libraries

PAGE_ROWS = 1 << 14


def main() -> None:
    library, zstd, room = ctypes.CDLL(sys.argv[1]), pa.Codec("zstd", 1), np.empty(1 << 18, np.uint8)
    columns = [column.to_numpy() for column in pq.read_table(sys.argv[2]).columns[1:]]
    pages = [own[at : at + PAGE_ROWS] for own in columns for at in range(0, len(own), PAGE_ROWS)]
    sparse = [
        (at := np.flatnonzero(page).astype(np.uint32), page[at], len(at), 0, len(page)) for page in pages
    ]
    for page, own in zip(pages, sparse, strict=True):
        size = libraries.call(library, "sparse_frame", *own, room)
        assert zstd.decompress(room[:size], page.nbytes, asbytes=True) == page.tobytes()
    began = time.process_time()
    size = sum(libraries.call(library, "sparse_frame", *own, room) for own in sparse)
    print(f"own frames: {size:,} bytes in {time.process_time() - began:.3f} s")
    began = time.process_time()
    size = sum(len(zstd.compress(page)) for page in pages)
    print(f"zstd: {size:,} bytes in {time.process_time() - began:.3f} s")


if __name__ == "__main__":
    main()
