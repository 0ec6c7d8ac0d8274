# Holes in the fixes of refills and of known files

**Found** by a model-run tester who read those fixes. None needs a fault.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An export without a week's late rows ended its unload, and the late file was then skipped: 3,095 rows for 3,151. | A day could have a tenth more, and the week could lack up to as many rows as the add left out for erased labels. Either hid the missing rows. | The allowance is gone. Each day's count, or what this one add gained, must be exactly the former one, with or without that day's erased rows. Their total for the add was tried first, and two erased rows of Tuesday then stood for two missing ones of Monday. Anything else needs `--refill`. | `test_a_short_export_ends_no_unload` |
| A repeated `add --refill` declared an unloaded week whole: 3,600 rows for 5,600. | The first run made its date the dataset's first, which then had the option's other meaning. | The first date only ever takes a drop back. | `test_a_refill_that_is_repeated_ends_no_unload` |
| With `--order added`, a second correction under a fixed name was skipped after any erasure. | The check for a trimmed file accepts any cells for keys that the file has lost. | A corrected file that has not shrunk is then a new one, whose old rows the hashes know. It is refused where those may be missing. That guess [was later removed](a-second-tester-of-the-fixes-of-adds.md). | `test_a_second_correction_under_a_fixed_name_needs_another_after_an_erasure` |
| After a refill, rows without a time outlived their drop, and incomplete rows counted twice. | They took the refill's last day. | They take their file's noted day, and counts that other days have are not booked again. | `test_rows_without_a_time_come_back_under_their_own_day` |
| A refill of a keyless dataset of `94699a4e` left out the rows without a time. | Their day was not noted, so they might have counted twice. | They return if no stored file of such rows can have any of that file. | `test_rows_without_a_time_come_back_once` |
| With `--equal-rows-are-usual`, a day that was stored from two files counted twice. | One stored file had to match. | All together are compared too. | `test_a_day_that_came_in_several_files_is_refused_when_it_comes_again` |
| `fixes-03-04` was refused once `taps-03-03` was archived. | Names were compared though the feed was one and the date later. | A later date is not late. | `test_a_correction_of_a_later_date_needs_no_word_once_its_batch_is_archived` |

**Wrong guess.** At first every corrected file that had changed was a new one. The tester's model then lost a row in one of 53 stories: a file that was only trimmed came last, and its dropped rows, whose hashes were gone, beat their corrections. See `test_a_trimmed_file_whose_corrected_rows_were_dropped_is_no_new_one`.

**Rejected.** Adding up the matches of several stored files would refuse independent ones, each of which may match 37%. Telling a trimmed file by its fewer rows fails, since a text file's rows are only estimated.

**Cost.** An export with new rows needs `--refill`.

**What stays.** With `--order added`, a second correction of only superseded keys that makes the file smaller still passes for a trimmed file, as in `94699a4e`. `test_a_second_correction_is_not_passed_over_where_reverts_count` shows that. Telling them apart needs a hash of each row that has lost, also with `--reverts` and after a drop. A week whose only kept day is its Sunday cannot be declared whole. The incomplete rows of several refilled adds are dropped with the last of them.
