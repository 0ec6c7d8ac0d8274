# Repeats in crowded minutes pass for chance

Status: open.
Cases: none

**Found by** independent testing of the fix (model-run).

**How it shows.** A feed has 30,000 rows a day, with whole minutes and no cards or ids. A file begins with the last 100 rows of yesterday's. The add takes it, and has 60,100 rows for 60,000. e85b66e refused it. 1,000 such rows are still refused, and so are 100 with seconds.
This is within the manual's limits for repeats, and reading the files without a dataset counts them twice in both versions.

**Cause.** [Chance is measured](double-taps-let-repeats-in.md) five minutes away. Where nearly every minute has every station, repeats survive that too, so the laxer verdict of a fit counts.

**Test.** `tests/cli/test_crowded_minutes.py`, expected to fail. Its control has no repeats.
