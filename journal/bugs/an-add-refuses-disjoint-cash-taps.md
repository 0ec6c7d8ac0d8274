# An add refuses cash taps that share no row with the stored ones

Status: fixed.
Cases: none

**Found by** independent testing of figures and adds (model-run).

**How it shows.** Two files of one day have 100,000 rows each. 30% are on one cash card, with whole hours for times, and a column `tx` is unique through both. A fit takes the files. The second add is refused, since "30,028 of its rows equal rows" that the dataset has. e85b66e refuses it too. `--allow-overlap` gives the right total.

**Cause.** Not traced. It is probably that of [a file that is cut within a busy minute](a-file-cut-within-a-busy-minute-is-refused.md): chance is measured five minutes later, where no cash tap lies, so it explains no equal row and `tx` is never compared.

**Tried.** Nothing for this case. The attempt in that entry took new ids for proof, and so counted an export twice that repeated taps with coarse times under new ids.

**Test.** `test_cash_taps_with_whole_hours_pass_if_their_ids_differ` in `tests/cli/test_crowded_minutes.py`, a strict expected failure. A fix must keep `test_taps_with_coarse_times_do_not_count_twice_under_new_ids` passing.

**Ended by a declaration.** The first add of such files is [asked for a key](../what-a-row-is.md). `--key card,tx` counts each tap once, and so does `--no-key --equal-rows-are-usual`, which the test now says.
