# Input that was misread

66 small cases, modelled on what common tools write, showed three kinds of failure: a wrong tensor reported as a success, a crash,
and an ordinary file refused. The first kind decided the design. For each form there were three choices.

| Choice | When | Examples |
|---|---|---|
| Read it | The file itself says what is meant | Spark's footer keys for INT96, partitions, `72.0`, padding, UUIDs |
| Ask | Two readings are plausible, and the wrong one looks like success | `value` on raw taps, a count as a mode, `25/03/10`, `4120.1` beside `4120.10` |
| An option | The spelling is clear to the user and odd to us | `--time-format`, `--thousands`, `--columns` |

Heuristics are allowed only in the second row (`columns/doubts.py`). A false alarm costs one option; a heuristic that changed
the reading would cost a wrong result. Doubts travel with a file's schema and are raised when schemas are merged, so `verify` can
skip them: it may see only some of the files.

## Decisions with a real alternative

- **Two-digit years.** `13/03/25` to `19/03/25` is surely day first, and choosing the order with the shortest span would say so. But
  yearly rows such as `23/01/01`, `24/01/01` would then become January 2001. We ask, which costs day-first users one option.
- **`4120.10`.** Writing every fraction in its shortest form needs no comparison, and is complete. But it renames real station codes, and
  merges versions `1.1` and `1.10`. We refuse when both are seen: within a batch, or among the files' first rows. A pair that first
  meets deep in two different files passes. Labels are sharded by hash, so no node sees both later.
- **Which folders are partitions.** "Every `key=value` in the path" makes a mode of `/runs/id=7/`. "Those that vary" depends on the files,
  so one machine's share would verify under other modes. We take those below the common root of `INPUT`, as Spark does.
- **Delta.** Refused, like the other table formats. Its library would be a large dependency, and deletion vectors and column
  mapping mean that a list of live files is not enough.
- **`--time-format`.** Arrow's `strptime` has no `%f`, and Python's takes microseconds a row. The format becomes a regular expression
  for Arrow, and Python parses only the distinct days.
- **`None` as missing.** It can be a real category, but it is also what `astype(str)` makes of a missing card. Without
  `--drop-incomplete` it is an error that names `--missing`; with it, the rows are counted.

## Stored results

A result must verify against the input as it was read then. Translating the old behaviour into options covers markers and
spellings, but not INT96, partitions or passed-over files. So options carry `reader_edition`, whose absence means 1, and a
dozen lines keep the old rules. All 26 file cases that the first release fitted, mostly wrongly, still verify. A stored job
that rebuilds a block gets the same entries for the same reason.

## What it costs

Integer columns pay nothing. Three text columns first cost 35 ns a row more in Parquet, in NumPy looks at each cell's ends. Now one
minimum over a column's bytes rules out spaces, points and non-ASCII text, and only cells short enough to be a marker are looked up:
6 ns a row in the same profile (CPU time, 4 million taps, a busy Zen 4). Describing a file takes about twice as long as before, for the
doubts and a hash of its first entries.

Re-saving two samples in 132 other forms found no misread. Left as they are: spreadsheet serials in a column that is not named as a
time are numbers, full-width digits are other labels, and UTF-16 is refused rather than detected.
Two more samples in 143 forms found one: a spreadsheet's `#DIV/0!` or `#REF!` became a label, so a broken column would be one very busy card. From edition 4 those are missing cells.

## Cases that the manual leaves out

- A zstd window may be 128 MiB, as with `--long=27`.
- Two spellings of one label are refused wherever they lie: `4120.1` and `4120.10`, or a UUID, a hexadecimal id, a truth or a time of day written in two ways. So are `007` and `7`, unless one file has such pairs side by side.
- With `--exact-labels`, a label in a list still matches cells that have padding around it.
- Dates that are stored as midnights of UTC are refused if the zone would put them on the day before.
- Quoted cells may hold line breaks only with `--multiline`. If each line of such a cell is as wide as a row, it looks like two stray quotes, and needs `--trust-quotes`. If both quotes also stand alone, like ditto marks, it needs `--trust-lone-quotes`.
- As later input, a tensor in memory is matched by position. A file that starts at another index than the fitted input is refused.
- A file of an unknown kind, an unreadable folder and a broken link are refused, and never skipped.
- As labels, floats above 2^53 and Parquet floats with fractions are refused.
- In a mode's name, `/`, `\` and a leading `.` become `_`.
- `--time-format` takes the directives `%Y %y %m %b %B %d %j %a %A %H %I %p %M %S %f %z %Z`. Dates that fit more than one order are refused until `--date-order` says which.
