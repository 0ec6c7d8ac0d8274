# `expected --per-week` divided by the wrong number of days

Status: fixed.

Found by independent testing (model-run), against counts in pandas. Four weeks of a quiet station, chosen by `--where`, came out up to twice too high. With a mode of dates, one dark Wednesday in four gave 532 where the others had 709.

**Cause.** It divided by the result's `dates`. Those lack a date that a filter has emptied, and have a dark one, for which a mode of dates has no row.

**Fix.** A mode of dates does not count a dark one. At first `expected` reckoned the emptied dates by itself, which left the comparisons of periods wrong. [Now `dates` has them](emptied-dates-did-not-count.md).

**Tests.** `test_a_date_that_where_has_emptied_counts_as_a_zero`, `test_a_mode_of_dates_has_no_row_for_a_dark_one_so_that_does_not_count`.
