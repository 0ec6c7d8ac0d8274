# The readers on the oldest Python

On Debian 12's Python 3.11.2, 127 tests failed: 126 of `tests/tensor`, and one of `tests/upgrade/test_questions.py`. All were on quotes in CSV. After a failed round of a possessive group, that `re` goes on from where the round failed, and not from where it began.

| Option | Outcome |
|---|---|
| Demand a later Python | Not chosen: the image and Debian 12's users have this one. |
| Plain repeats | Not built. They keep a stack entry for each round, and may backtrack into a quoted cell. |
| **Each round is an atomic group, `(?>...)*+`** | Chosen. It restores the place itself, and means the same on every release. |

A digest of the three quote functions' answers on 60,000 random texts was the same on 3.11.0, 3.11.2 and 3.11.7, and equal to the old code's on 3.11.7. The old code on 3.11.2 gave another.

Seconds of CPU for 100,000 rows with a cell of two lines, in three runs on 3.11.7:

| | Before | After |
|---|---|---|
| `stray_quote` | 0.30 to 0.32 | 0.30 to 0.34 |
| `_usual_quotes`, whose loop was also unrolled | 1.13 to 1.17 | 0.75 to 0.77 |

`./check` runs `tests/readers.txt` on conda-forge's 3.11.0, which shares the packages of any other 3.11. Installing it took 3 s, and its 1,187 tests 31 s on four cores. Another test refuses any other possessive group in the source.
