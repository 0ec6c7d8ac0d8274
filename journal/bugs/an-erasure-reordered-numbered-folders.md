# An erasure made other riders' corrections lose

Status: fixed.
Cases: datasets-1, K26

**Found by** a model-run test of `94699a4e`.

**How it shows.** A keyed feed lay in `batch=0010/` to `batch=0012/`, and card 12 was erased. All 50 corrections in `batch=0013/` then lost, with status 0, and no later add brought them. A changed file in such a folder was passed over unread. Meanwhile a file called `C123.csv` kept its name after that card's erasure.

**Cause.** The erasure renamed the stored folder to `batch=erased-…`, which sorts after every digit. It took any folder's value for a label, and nothing else.

**Fix.** [An erased name keeps its place](../erased-names-keep-their-places.md), and an add compares such a file as it does any other.

**Limits.** Corrections that `94699a4e` lost in this way were never stored, and their file counts as added. They return if they are sent again in another file, with other bytes. A name that it left goes with the dataset's next add or erasure.

**Tests.** `test_an_erasure_moves_no_file_in_the_order` in `tests/cli/test_known_files.py`, and those of that entry.
