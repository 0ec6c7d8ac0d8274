# A round id as R writes it was refused in a sorted file

Status: fixed.
Cases: none

**Found by** following a lead from reading the rule for [rounded ids](ids-rounded-by-floating-point.md) (model-run).

**How it showed.** A file sorted by id, with 600,000 rows of `2e+06` between those of `1999999` and `2000001`, was refused as rounded at line 379,878. b34adea read it.

**Cause.** The short spelling was believed only beside an id in full in the same batch, so the answer depended on how the file was cut.

**Fix.** Before it refuses, the reader looks at cells from all over the file. An id of seven or more digits in full, which `%g` never writes, vouches as a neighbour does.

**Test.** `test_a_round_id_may_fill_whole_batches_of_a_sorted_file` in `tests/tensor/test_one_id.py`.

**Still refused, as ambiguous.** A file with no long id in full, such as one of only `1e+06`, `2e+06` and `3e+06`. `%g` writes the same bytes for 1000001, 1000002 and 2000003, and another file says nothing of this one's writer. `--exact-labels` reads it.

**Cost.** Up to 2 million cells of that column are read again for each batch in doubt.
