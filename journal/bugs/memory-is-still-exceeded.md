# Long keys and a dataset's giant card still exceed `--memory`

Status: open.
Cases: loader-10c, review-7

Found by independent testing of the loader, by the design review (both model-run), and in the project's own records.

| Trigger | Seen | Cause |
|---|---|---|
| A text key of over 40 bytes, or several columns that are as long together | 1,700 MB of 600, for 10 million taps | Such keys are labels in a list, and lists never spill. |
| The same in a dataset | 2.5 GB of 1, after seven adds of a million | An add joins the lists of all its range's files, of all weeks. |
| One card with tens of millions of a dataset's taps in a week | Not measured | A tile has [all of a card's week](a-giant-slice-exceeds-the-memory.md). |

Smaller overruns are in [bounded-memory.md](../bounded-memory.md), and have no test: `csv.gz` by 8%, momentum after a failure, and an erasure, which reserves nothing.

**No fix was attempted.** These were considered:

- Store a long key as a 128-bit digest, in the words that a short one has. That mends both rows. Stored files have the texts, so they must be rewritten or hashed as they are opened, and the search for a key in two spellings needs the text.
- Open the stored lists one at a time, and keep only the keys that the new rows have. That mends the second row alone.

**Tests.** `tests/tensor/test_open_memory.py` has three expected failures.
