# Two stray quotes swallowed every row between them

Status: open in part.
Cases: input-1

Found by independent testing of the readers (model-run). Two ditto marks, two remarks that began with a quote, or Spark's `"gate 36\""`, in a column that was not even a mode: 1,500 of 4,000 taps were fitted, with no row dropped.

**Cause.** Arrow lets text follow a closing quote, and we checked only that a block's last quote was closed. Two ditto marks are even valid CSV: one cell with many line breaks.

**Fix.** `formats/quotes.py`. If a quoted block has fewer rows than lines, each cell that spans lines is judged. It is refused if text follows its last quote, or if its lines are rows by themselves:
as wide as the header, with numbers under numbers, and without the space that prose puts after a comma. A quoted cell within one line is left alone, so `"Best" gate` still reads. The heading is checked too.

**What failed.** Strict RFC parsing would not see ditto marks, and would refuse `"Best" gate`. My first rule refused any row-like line, and the older property test of pieces showed at once that
cells such as `"a,7\nx,y"` occur in valid files. So one or two row-like lines are believed where the block or the file's start has other cells that plainly hold line breaks. Two adjacent ditto marks
in such a file still lose a row; nothing in its bytes tells them from a remark.

**Test.** `tests/tensor/test_lost_rows.py`, and the hazard `quotes` of `test_any_form.py`.

**Cost.** Nothing measurable for quoted files without line breaks. With one in every hundredth row, 377 ns a row became 815 to 1,190 on a busy machine. A scan in Python's `re` took 1,540; Arrow now finds the lines that leave a quote open.

**A false alarm.** A second independent test (model-run) had a valid file refused for one JSON cell of two lines, whose commas made it as wide as a row. Such a cell holds doubled quotes beside ordinary characters,
which rows between stray quotes do not, so it is now believed. The test against the opposite error found a miss: a cell with neither letters nor digits, such as `""` or `-`, counted as a number and as a word,
so no rows that had one were alike, and ditto marks swallowed them. Both are in `tests/tensor/test_ordinary_tables.py`.

**Open.** The two adjacent ditto marks: `test_adjacent_ditto_marks_lose_no_row_in_a_file_with_line_breaks_in_cells` there is expected to fail.

**The rule for JSON was too wide.** A third independent test (model-run) put one `36""` between two ditto marks, and 1,500 of 4,000 rows were fitted: one doubled quote vouched for the whole cell.
Now it vouches for its own line, and in the cell's first line for two more. Test: `tests/tensor/test_near_misses.py`. By reading, rows that have doubled quotes themselves can still be lost between ditto marks, if no other row is among them.

**Three more false alarms.** Independent testing of the clients and connectors (model-run) had sound files refused that b34adea read: a title and a column's name with a line break and as many commas as a row, and a remark whose second line was a list of amounts.
The heading was judged by its commas alone; a heading of two such lines is now refused only if the second is made like the first row. A cell of two lines whose quote shields a delimiter on the first is believed unless every cell of the second agrees in kind with the row's own.
The price: a stray quote before a comma, closed by another in the very next row, loses that row if one of its labels has digits and the first row's has none. Tests for both directions: `tests/tensor/test_next_forms.py`.
