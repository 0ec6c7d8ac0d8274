# An overlapping export counted twice where equal rows are usual

Status: fixed for days that come again in a later add. Open for tables with a column of values or without dates, for parts of a day under 50 rows, and within one add.
Cases: K15

**Found by** a model-run reading of the manual of `94699a4e`.

**Cause.** Feeds without cards need `--equal-rows-are-usual`, which turned the whole check off.

**Fix.** That a row equals a stored one tells nothing there, but how often it occurs does. For each new file, stored file and day, `tensor/stored/copied_days.py` counts the rows that both have equally often. A copy has all of them so. Between independent files with Poisson counts it is at most 37%, by calculation. An add is refused from 80% and 50 rows.

**Rejected.** Refusing a file whose rows all equal stored ones needs no threshold. But it refuses three late rows, and passes an export that has one new day. Two tables of counts have each cell once, so they are not compared.

**Cost.** Such an add now reads the stored rows of its own days, as other adds without a key do. That was not timed.

**Test.** The last of `tests/cli/test_known_files.py`.
