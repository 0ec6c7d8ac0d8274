# A `--leave-out` list in another case matched only in part, and `inspect` accepted one that matched nothing

Status: fixed.
Cases: input-25, input-15

**Found by** the project's records, and confirmed by independent testing of the readers (model-run). With 29 of 30 hexadecimal ids in capitals, 29 staff cards were fitted. A warm start on a week in capitals fitted all 30. `inspect` passed a list that `fit` refused after loading.

**Cause.** The only guard was "no row matched", which one match satisfies. It stood in the coordinator's loading, where `inspect` could not reach it.

**Fix.** A label that is not in the list, but would be if case did not count, is refused, as `007` beside `7` already was. We did not simply ignore case: base64 ids differ by it, and a silent match would drop a real rider. `--exact-labels` says that they are different. A list now also stores the hashes of its lowered labels. Lists in earlier results lack those, so the label's upper case is looked up too; an earlier list in mixed case is still missed.

The check for an unused list is `InputOptions.require_lists_used`, for both commands. If `inspect`'s sample has met no listed label, it reads on until it does.

**Test.** `test_a_listed_label_in_another_case_is_refused`, `test_a_warm_start_refuses_a_week_whose_ids_changed_case` and `test_inspect_refuses_an_unused_list_as_fit_does` in tests/cli/test_options_take_effect.py.

**Cost.** Two more hashes of each text label in a mode that has a list; not timed. `inspect` may read the whole input where a list matches few rows.

**UUIDs and dates.** Independent testing of the clients and connectors (model-run) found two more spellings, both silent because a warm start's list need not match any row. A list of UUIDs with dashes missed a week that had them without, or as bytes: all 90 staff cards reached the result.
And `12.03.2025` left nothing out of a column with `12.03.2025`, since labels are ISO dates by then.

The reader now tries a UUID in its four spellings, which also works with the hashes in stored results. For dates the list is hashed before the input's order is known, so a date that needs an order is listed once for each (`columns/listed_dates.py`);
where the input shows no order either, the command asks. Refusing every given list that matches nothing was weighed, and would stop a weekly script in a week without staff taps. Tests: `tests/tensor/test_next_forms.py`, `test_listed_dates.py`.
The cost, not timed: text labels of 32 characters or more are dictionary-coded once more in each batch, where their mode has a list. `assign` with a result of an earlier release keeps that release's rules.

Independent testing of this fix (model-run) still had a date kept that was listed with a midnight, or as `--time-format` spells it. Adding spellings one by one was the wrong way round: a line with a digit that is no date is now refused for a mode of dates. A midnight is dropped first.
