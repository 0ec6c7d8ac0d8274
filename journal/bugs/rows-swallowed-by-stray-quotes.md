# Two stray quotes swallowed every row between them

Status: fixed, by `--multiline` and `--trust-quotes`. The rules before "Asking instead" are deleted.
Cases: input-1

Found by independent testing of the readers (model-run). Two ditto marks, two remarks that began with a quote, or Spark's `"gate 36\""`, in a column that was not even a mode: 1,500 of 4,000 taps were fitted, with no row dropped.

**Cause.** Arrow lets text follow a closing quote, and we checked only that a block's last quote was closed. Two ditto marks are even valid CSV: one cell with many line breaks.

**Fix.** `formats/quotes.py`. If a quoted block has fewer rows than lines, each cell that spans lines is judged. It is refused if text follows its last quote, or if its lines are rows by themselves:
as wide as the header, with numbers under numbers, and without the space that prose puts after a comma. A quoted cell within one line is left alone, so `"Best" gate` still reads. The heading is checked too.

**What failed.** Strict RFC parsing would not see ditto marks, and would refuse `"Best" gate`. My first rule refused any row-like line, and the older property test of pieces showed at once that
cells such as `"a,7\nx,y"` occur in valid files. So one or two row-like lines are believed where the block or the file's start has other cells that plainly hold line breaks.

**Test.** `tests/tensor/test_lost_rows.py`, and the hazard `quotes` of `test_any_form.py`.

**Cost.** Nothing measurable for quoted files without line breaks. With one in every hundredth row, 377 ns a row became 815 to 1,190 on a busy machine. A scan in Python's `re` took 1,540; Arrow now finds the lines that leave a quote open.

**A false alarm.** A second independent test (model-run) had a valid file refused for one JSON cell of two lines, whose commas made it as wide as a row. Such a cell holds doubled quotes beside ordinary characters,
which rows between stray quotes do not, so it is now believed. The test against the opposite error found a miss: a cell with neither letters nor digits, such as `""` or `-`, counted as a number and as a word,
so no rows that had one were alike, and ditto marks swallowed them. Both are in `tests/tensor/test_ordinary_tables.py`.

**Adjacent ditto marks** still lost a row in a file with such cells. We had thought that nothing tells them from a remark, but each quote is a whole cell of the same column, so the remark would have to begin and end with a delimiter or a line break.
Where the two lines are also made alike, that is now refused whatever else the file holds. Test: `test_ditto_marks_are_known_in_any_column...` there. The cost: a real cell such as `",\n,"` in the middle of three columns is refused.

**The rule for JSON was too wide.** A third independent test (model-run) put one `36""` between two ditto marks, and 1,500 of 4,000 rows were fitted: one doubled quote vouched for the whole cell.
Now it vouches for its own line, and in the cell's first line for two more. Test: `tests/tensor/test_near_misses.py`.

**Three more false alarms.** Independent testing of the clients and connectors (model-run) had sound files refused that b34adea read: a title and a column's name with a line break and as many commas as a row, and a remark whose second line was a list of amounts.
The heading was judged by its commas alone; a heading of two such lines is now refused only if the second is made like the first row. A cell of two lines whose quote shields a delimiter on the first is believed unless every cell of the second agrees in kind with the row's own.
Tests for both directions: `tests/tensor/test_next_forms.py`.

**Open.** A quote that begins a remark and is closed by a stray one in the very next row loses that row, if other cells hold line breaks, or if it comes before a comma and the rows' labels differ in kind. The second has an expected failure there.
Such a file is valid CSV, and byte for byte what a writer makes of a remark of two lines, so any rule that refuses it refuses that remark too.

**Two more forms,** from independent testing (model-run). Ditto marks that were padded with spaces still lost a row; they are compared without the spaces now (`tests/tensor/test_ordinary_tables.py`).
A quoted title of three lines of prose, each with as many commas as a row, was refused. Lines with a space after a comma no longer count as rows, unless the first row has one too (`test_a_title_of_several_lines_of_prose_is_no_stray_quote`).

## Asking instead

Six rounds of rules each met a new layout, because two stray quotes and a remark of several lines are the same bytes. Now a line that ends within quotes is refused, at its number, until the user says `--multiline`.
Nothing judges what a cell holds. One check remains under `--multiline`, since it is grammar and no guess: text after the closing quote of a cell that spans lines.

- **The price.** A file that has both real line breaks and ditto marks loses the rows between the marks once `--multiline` is said. The deleted rules caught most of those. Keeping them behind the option would have kept their false alarms with no word to overrule them.
- **Stored options.** We first meant to imply the option for editions before the sixth. But `assign` and `anomalies` read *new* files under a result's edition, and would have swallowed rows in silence.
  So the field's default, which only stored options take, is true, and later input takes it only if it was recorded. A job that an earlier release queued and has not yet read is read as with `--multiline`.
- **Tests.** `test_without_multiline_each_line_is_a_row_or_the_file_is_refused`, seeded. The expected failure and the tests of valid cells of several lines now refuse until told, and are right once told (`read_once_told`).

## Ditto marks, once more

A model that did not write that change read it, and judged the price too high: one true remark of two lines makes the user say `--multiline`, and ditto marks then lose rows that 6a687fa refused to lose.

CSV's grammar cannot choose between the readings, but it can show that there are two. A cell is now refused if both its quotes stand alone between delimiters or line ends, and each of its lines has the header's width by itself.
Nothing looks at letters, digits or other cells, and there is no threshold. It also holds for jobs that were queued before the upgrade.

- **Its price.** A true cell that begins and ends with a delimiter or a line break, and has just those widths, is refused with no option to overrule it, also in an earlier result's input. The message says to use Parquet.
  One cell of the tests was such, `", and\n,"` in the middle of three columns, which 6a687fa believed for its space. It has its own test now, and one more comma in the old one. That change has had no second reader.
- **Not taken.** Judging by the widths alone would also catch `"gate open` above `36"`, but refuses the prose of `test_next_forms.py`, which is what the option is for. Under `--multiline`, and in a queued job, those two quotes still make one cell.

**The replaced tests,** as that reader found them:

| Test | Verdict |
|---|---|
| The two ditto tests of `test_ordinary_tables.py`, and the hazard `quotes` | Weaker. They have real line breaks beside the marks again, under `--multiline`. |
| `test_adjacent_ditto_marks_lose_no_row...` | Unchanged, but empty: any refusal passed, and the real line break now gave one. It demands the marks' line. |
| `read_once_told`, in three files | Sound: both the refusal and the rows are asserted |
| `multiline=True` in `test_reading_text.py` and `test_folders.py` | Sound, but needless for coordinates, where it is removed |
| The adapted script of input-13 | Sound: it differs by that one word |

## Two facts, two words

`--multiline` said that cells may hold line breaks, and was taken to say also that no quote is stray. So `"gate open` above `36"` still lost the rows between them in silence.
Judging by the widths alone, which was not taken above, lacked only a word to overrule it. Now a cell whose every line is as wide as a row is refused until `--trust-quotes`. Ditto marks are refused even then, [until `--trust-lone-quotes`](small-silent-misreadings.md).

`test_rows_between_two_stray_quotes_are_not_swallowed` now runs with `--multiline` too. Three valid cells of the tests, and the random tables of `test_reading_text.py`, have such widths, and are read once told.

**Second reading,** by a model that did not write the change. The cells that now need `--trust-quotes` are tested for the refusal and then for the same rows as before, and the random tables still compare every row: not weakened.
Nor are four adapted scripts of earlier bugs, which keep their checks. One adds `--multiline`, one `--public`, and two hold back the request that completes an upload, in place of a PUT.
