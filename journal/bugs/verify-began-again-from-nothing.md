# `verify` on the nodes began again from nothing

Status: partly fixed. What ended the first try is not known, and the run was not repeated.

**Found** on 496 machines, of which six were dead, with a result of 68 million cards. It reached 32% in about 75 s, and began again from 1%.

**Cause, by reading.** A query's call is made once, and any failure ends the try, which kept nothing. So does one look at the nodes that lacks a holder. If the leader is 2 s late with that list, the client probes every node itself, and allows each 1.5 s. Either is likely while the client sends gigabytes, and nothing logs which it was.

**Fix.** Tries at the same version of a dataset share their finished ranges, and keep the first try's number of ranges. A failure now costs the ranges under way, a pause of 3 s, and finding the files and the ranges' ends again.

**Test.** `tests/simulation/test_verified_ranges.py`.

**Left.**

- The fourth failure still ends the command, whatever the progress. A check of plain files keeps nothing.
- Unless the cluster is local, the client reads and sends the whole long factor, eight ranges at a time. So the time grows with the cards, and more nodes do not shorten it: 32% in 75 s suggests four minutes. Nodes could read the job's own shards, but then the exported files would go unchecked.
