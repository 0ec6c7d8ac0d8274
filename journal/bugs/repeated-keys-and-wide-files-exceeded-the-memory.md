# Repeated keys and wide files exceeded `--memory`

Status: fixed.
Cases: loader-10a, loader-10b

Found by independent testing of the loader (model-run). Under `--memory 600MB`, 50 million keyed taps that were exported twice took 1,346 MB, and a Parquet file with 36 unfitted text columns took 1,132.

**Cause.** The positions of all superseded rows were held, joined and sorted in memory. The check for repeats reads every column, and did so a million rows at a time.

**Fix.** The positions are sorted in runs of a million, and kept in pages that can spill. A bit for each row would be smaller on one node, but every node would need the whole input's: 375 MB for a week.
A Parquet batch of over eight columns has fewer rows. In one run each, the cases then took 492 and 567 MB.

**Tests.** `tests/tensor/test_bounded_reading.py`.

**Cost.** Each bundle reads a page or two of every run. It was not timed. A sum over an input, and `verify`, still keep the positions in memory.
