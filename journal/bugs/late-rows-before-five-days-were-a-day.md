# Late rows before a period of five days counted as a whole day

Status: fixed.
Cases: none

**Found by** a review of this journal (model-run).

**Cause.** A date was thin only beside another of its weekday, and a short period has none.

**Fix.** In less than a week, the first date is also thin if it has under half of every other's rows. Unless `--since` names it, it is then partial. A real, quiet Sunday looks the same, and needs `--since`.
Seven dates are still taken for a week. Late rows before six days have the same bytes as an ordinary week from Sunday.

**Test.** `test_late_rows_before_five_days_are_no_whole_day` in `tests/cli/test_open_figures.py`.

**Since then.** The rule covers [several dates](two-dates-of-late-rows-were-days.md), and spares [a working week](a-quiet-monday-was-taken-for-late-rows.md).
