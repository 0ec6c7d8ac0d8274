# A file that is cut within a busy minute was refused

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run).

**How it showed.** A dataset keeps stations and whole minutes. One file ends within 07:30, and the next has the rest of that minute, with other cards. The add was refused for 235 equal rows.

**Cause.** Chance was measured five minutes later, where nothing is stored yet. So it explained no equal row, and [whole rows](distinct-late-rows-were-refused.md) were never compared.

**Fix.** For such rows, chance is the share of their own minute's stored rows that equal another. That excuses nothing by itself: whole rows must also prove the files distinct. If whole rows alone were enough, a second export with new ids would count twice.

**Test.** `test_a_file_that_is_cut_within_a_busy_minute_passes_if_its_cards_differ`, which also has 30 true repeats at the cut.

**Cost.** As in other crowded minutes, rows of the cut minute that are sent again with new random ids count as distinct. Without a column that tells rows apart, the add still asks.
