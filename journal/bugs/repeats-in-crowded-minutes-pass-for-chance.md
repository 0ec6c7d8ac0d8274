# Repeats in crowded minutes pass for chance

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run).

**How it shows.** A feed has 30,000 rows a day, with whole minutes and no cards or ids. A file begins with the last 100 rows of yesterday's. The add takes it, and has 60,100 rows for 60,000. e85b66e refused it. 1,000 such rows are still refused, and so are 100 with seconds.
This is within the manual's limits for repeats, and reading the files without a dataset counts them twice in both versions.

**Cause.** [Chance is measured](double-taps-let-repeats-in.md) five minutes away. Where nearly every minute has every station, repeats survive that too, so the laxer verdict of a fit counts.

The shift also wraps within a quarter of an hour, so rows from after the stored ones' end were counted as chance.

**Fix.** Only the new rows that lie amid stored ones are looked at: between the first and the last stored row of their quarter. Chance is measured on those, and excuses a file only if at least half of them equal no stored row. Where chance makes nearly all equal, the measure cannot tell repeats from late rows, so the add asks for `--allow-overlap`, as e85b66e did.

**Not taken.** Repeats have a cell as often as the stored file, which chance rarely does. But by calculation 40 repeated rows fill 13 cells, too few for proof.

**Tests.** `tests/cli/test_crowded_minutes.py`.

**Cost.** True late rows in such crowded minutes need `--allow-overlap` again. One more pass over the compared rows, which was not timed.
