# A `--leave-out` list in another case matched only in part, and `inspect` accepted one that matched nothing

Status: fixed.
Cases: input-25, input-15

**Found by** the project's records, and confirmed by independent testing of the readers (model-run). With 29 of 30 hexadecimal ids in capitals, 29 staff cards were fitted. A warm start on a week in capitals fitted all 30. `inspect` passed a list that `fit` refused after loading.

**Cause.** The only guard was "no row matched", which one match satisfies. It stood in the coordinator's loading, where `inspect` could not reach it.

**Fix.** A label that is not in the list, but would be if case did not count, is refused, as `007` beside `7` already was. We did not simply ignore case: base64 ids differ by it, and a silent match would drop a real rider. `--exact-labels` says that they are different. A list now also stores the hashes of its lowered labels. Lists in earlier results lack those, so the label's upper case is looked up too; an earlier list in mixed case is still missed.

The check for an unused list is `InputOptions.require_lists_used`, for both commands. If `inspect`'s sample has met no listed label, it reads on until it does.

**Test.** `test_a_listed_label_in_another_case_is_refused`, `test_a_warm_start_refuses_a_week_whose_ids_changed_case` and `test_inspect_refuses_an_unused_list_as_fit_does` in tests/cli/test_options_take_effect.py.

**Cost.** Two more hashes of each text label in a mode that has a list; not timed. `inspect` may read the whole input where a list matches few rows.
