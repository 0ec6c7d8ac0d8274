# A file that is cut within a busy minute is refused

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run).

**How it shows.** A dataset keeps stations and whole minutes. One file ends within 07:30, and the next has the rest of that minute, with other cards. The add is refused for 235 equal rows, and asks for `--allow-overlap`.

**Cause.** Chance is measured five minutes later, where nothing is stored yet. So it explains no equal row, and [whole rows](distinct-late-rows-were-refused.md) are never compared.

**Tried, and undone.** For such rows, chance was taken as the share of their own minute's stored rows that equal another. Whole rows also had to prove the files distinct. That admitted all three cuts of the test, and refused 30 true repeats at each.

**What broke it.** Where times are dates, hours or quarters of an hour, nothing is ever stored five minutes later, so every row counted as lying at a cut. A rider's second tap then passed for chance, and new row ids for proof. An export that repeated 2,000 stored taps, or a whole day, was counted twice in silence. Independent testing of the fix (model-run) found that.

Narrowing the excuse to the last minute would not do. The rest of a minute, and its rows sent again under new ids, both differ from the stored rows only in a column that is not kept.

**Tests.** `test_a_file_that_is_cut_within_a_busy_minute_passes_if_its_cards_differ`, a strict expected failure. A fix must keep the two after it passing.

**Ended by a declaration.** Nothing in the rows tells the two cases apart, so the user [says once](../what-a-row-is.md) that equal rows are usual, and the refusal names that word. The test now says it, and the two after it still pass without it.
