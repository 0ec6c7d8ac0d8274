# A file that is cut within a busy minute is refused

Status: open.
Cases: none

**Found by** independent testing of the fix (model-run).

**How it shows.** A dataset keeps stations and whole minutes. One file ends within 07:30, and the next has the rest of that minute, with other cards. The add is refused for 235 equal rows, and asks for `--allow-overlap`.

**Cause.** Chance is measured five minutes later, where nothing is stored yet. So it explains no equal row, and [whole rows](distinct-late-rows-were-refused.md) are never compared.

**Tried.** Nothing was built. If whole rows excused every equal row, a second export with new ids would count twice. A fix needs a measure of chance within the minute itself.

**Test.** `test_a_file_that_is_cut_within_a_busy_minute_passes_if_its_cards_differ`, a strict expected failure.
