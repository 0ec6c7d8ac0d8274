# A second header that differed by a byte was fitted as a row

Status: fixed.
Cases: input-5

Found by independent testing of the readers (model-run). After `cat a.csv b.csv`, a second header in another order swapped origin and destination in 30,000 of 120,000 rows. With CRLF, quotes or capitals it became a label of each mode.

**Cause.** The reader searched for the first header's very bytes.

**Fix.** `formats/headers.py` compares cells: a row in which none begins with a digit, and of which two or more, and at least half, are names of columns, whatever their order, case, spaces or underscores.
Columns `peak` and `weekday` with the labels `peak` and `weekday` would have matched, so a word that also stands in other rows of its column does not count. A header with wholly other names, above
columns of text, cannot be told from a row.

**Test.** `test_a_second_header_is_refused_however_it_is_spelled` in `tests/tensor/test_lost_rows.py`. **Cost.** A look at the first byte of each cell, which one column of numbers ends.

**A name that begins with a digit.** Independent testing of the clients and connectors (model-run) joined two files with a column `24h_pass`, and half the rows had origin and destination swapped: a row with any cell that began with a digit was never a header.
Such a cell now rules a row out only if it is no column's name. It still does not count as a name, since the columns of a pivoted table are numbers that its rows have too. Test: `tests/tensor/test_next_forms.py`.

Independent testing of this fix (model-run) got `24H_PASS` through, since such names were compared byte for byte. They now go through the same pattern as the others.
