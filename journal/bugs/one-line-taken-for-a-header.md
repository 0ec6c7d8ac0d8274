# A part of one line was taken for a header, and a line of sizes for an entry

Status: fixed.
Cases: restore-10

Found by independent testing of restores (model-run): `split -l` left one row in the last part, with a count of 5,000, and `fit` and `verify` passed over it. Testing of the clients (model-run)
found the reverse in coordinates: a first line `30 20 10 2500`, of sizes and a count, was fitted as an entry.

**Cause.** A file without rows had no schema, so its first line was never compared with anything. In coordinates, only headers narrower than an entry were known.

**Fix.** Such a file reports its only line, and `merge_schemas` requires that it name two of the columns in use. Empty exports with a header still pass. A first line of coordinates is refused if its
indices bound those below it and its value is exactly the number of other entries.

**Test.** `test_a_part_of_one_line_is_not_taken_for_a_header` and `test_a_line_of_sizes_and_a_count_is_no_entry` in `tests/tensor/test_lost_rows.py`.
