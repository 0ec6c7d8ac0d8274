# Holes in the fixes of tickets, counted riders and erasures

**Found** by model-run testers who read those fixes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A held `dataset delete` or `drop` hit the next dataset of that name, if the last one had kept its erasures. | Two fixes met. The kept erasures counted as the dataset, with the id that the next one then got. | What is left of a deleted dataset has an id of its own. | `test_a_deletion_that_was_asked_of_only_erasures_leaves_the_next_dataset_alone` |
| With `trip_id` stored beside `card_hash`, one rider's 82 trips passed for 82 riders. | The long column was the trips'. | A column that is named for trips is not the riders', and a card's hash or token goes first. At first any name with `card` in it did, and the next tester had `card_type` and `card_reader` counted as riders. | `test_a_column_that_is_called_a_card_needs_no_word_beside_trips` |
| One rider's files with `--shape` passed for 400 riders. | The declared size was the count. | The dictionaries count the rows that have entries. | `test_the_unused_indices_of_a_shape_are_no_riders` |
| A warm start handed on a `--where` on a pair with an erased rider. | Only labels and sums were split into halves. | Filters are too. | `test_a_warm_start_hands_on_no_filter_of_a_pair_with_an_erased_rider` |
| The backup script checked only the first node's disk. | It named `nodes/0`. | It holds every id in the earlier archive against today's. | `test_a_disk_that_was_swapped_for_an_empty_one_replaces_no_backup[nodes/1]` |
| At an earlier release's cluster, `fit` said "no answer from the ledger". | The refusal's text was not the stall's. | It is now. | Only the tester's script |

With the trips' column set aside, the first of the others was counted, so 250 devices passed for riders. A list of names for accounts mended that, but trips under an unusual name were still counted, and a short column `passengers` beat a long `account`. [The rows and the operator's word](../riders-are-counted-at-the-load.md) have since replaced both lists. `tests/gateway/test_counted_riders.py` has all these cases.

## Later finds of the same test

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One withheld fit broke a viewer's status page, and `status JOB`. | Both took a version to mean that there is a fit to print. | They say "withheld". | `test_a_withheld_fit_has_a_status_line_and_a_place_on_the_page` |
| A note of `anomalies` came only in the week in which a station's only rider stayed away. | It was printed when a row was removed. | It comes whenever the copy lacks labels of that mode. `test_like_the_keys.py` had demanded the leak, and now demands the note. | `test_the_note_of_withheld_anomalies_comes_whether_or_not_there_are_any` |
| A local cluster's restore revived a revoked token, if the copy was an earlier release's or had been started. | Only the script that copies marked the nodes. | So does the one that restores. | `test_after_a_restore_tokens_wait_for_the_operator` |
| A repeat that a proxy delivered twice failed both copies. | Each took the other's job for that of an earlier attempt, and deleted it. | Only a lower attempt's job goes. | `test_two_copies_of_one_attempt_leave_each_others_job_alone` |

## Finds in the rule that replaced the lists

A model-run test of `--riders` and of that day's other fixes found these. The tests are in `test_counted_riders.py` and `test_folders_of_riders.py`.

| How it showed | Cause | Fix |
|---|---|---|
| A row's id called `uid` beat `card`, and an analyst got one rider's week. | A name let the long column skip the test of its rows. | Only `card` and `rider` do that, and they go before the other names. |
| Even after `--riders card`, a fit with the mode `uid` showed that rider's station. | The count of each station's riders still went by the name. | It goes by the job's riders, where those are known. |
| After an upgrade, the release's fits of an `account` stayed withheld, although the operator had said the word. | A job had only the schema of its time. | A job whose riders nothing told takes its dataset's later word, if that column is a mode. Its status still shows no figures. |
| An analyst's `anomalies` listed one busy card's taps, which the keys leave out. | The gateway refused the program's own query of that card, and the refusal passed for "no card matters". | That query is not judged. Its sums only take anomalies out. |
| `erase` left `800023taps.csv` and `cardAB800024.csv`. | Only a number at a word's end counted. | Any number of five digits does, with up to four letters on each side. |
| An idle gateway refused the first call after `token confirm`. | It went by a list of up to 3.5 s before. | It reads again before it refuses, as for a new token. |

## The name uid

A model-run test of 753e0978 found these. That commit had doubted every name but `card` and `rider`, though only in the long column. The doubt belongs to one name, `uid`, wherever it stands. The tests are in `test_counted_riders.py`.

| How it showed | Cause | Fix |
|---|---|---|
| An analyst got one rider's week from `tap_id,uid,user_id`, and from a stored `uid` whose files had `card`. | A `uid` was believed if it was not the long column, or was the only stored id. | Its name tells only if no other column, stored or not, could be the riders'. Otherwise it must be the long column and recur. `card_uid` is a card. |
| A fit that `--riders account` had freed showed a station of one rider. | With no riders in its layout, the count of each station's went by the name `uid`. | A dataset's fit never goes by the name. A fit of files still does, since none is freed later. |
| The release's `user_id,vehicle,station,time` was withheld after the upgrade. | A long `user_id` had to recur, and the release had noted no such finding. | The name is enough again. |

**What it costs.** An upgraded dataset whose riders are called `uid`, beside another column that could be theirs, is withheld until `--riders` or an add in which they recur.

**Open.** A freed fit shows no stations, since its export does not get the later word. `test_a_freed_fit_shows_its_busy_stations` is expected to fail. The tester also saw `changes` of a freed fit find no earlier week, which was not looked into. A new fit has the word from its start.

**A wrong guess.** The analysts' tutorial failed at the same time, at `assign --summary`, and the rule on riders was blamed. The cause was 9ba03a57, whose command dropped `--cluster` when there was no input. The full CI found it, with `test_the_analysts_tutorial`.
