# A card's assignment depended on how other cards spelled a station

Status: fixed.
Cases: none of the first round; `assign_depends_on_other_cards` of the second

Found by independent testing of the clients (model-run). Nine taps at `MILL LANE` gave [9, 1] alone, and [0, 10] beside another card's tap at `Mill Lane`.

**Cause.** A label matched the result's under another spelling only if that one had no exact match.

**Fixed** for case, dashes and floats: in `earlier_rows`, two labels may share a row. Comparisons of results still pair labels one to one.

**Leading zeros** stayed open at first, since three rules exclude each other: `07` alone matches `7`, because a spreadsheet adds or drops zeros; beside `7` it is another id, because one writer that uses both means two routes;
and a card's row depends on no other card. In `assign` the second is now given up, so `07` speaks as `7` wherever the result has no `07` of its own. That is what `predict` does with a mode of integers.
Giving up the first would silently drop routes 1 to 9 of a padded export. A refusal would stop a whole week for one tap. A warm start still begins the two apart, since it goes on to fit a row for each.

**Tests.** `test_a_card_keeps_its_row_whatever_the_other_cards_write` in `tests/cli/test_later_columns.py`, and `test_a_padded_label_has_one_row_in_any_company_but_starts_a_fit_apart` in `tests/model/test_assigning.py`.
`test_a_new_label_does_not_take_the_row_of_one_that_is_still_there` held the rule that was given up. Its replacement asserts the new one, and that an unknown label still speaks for no component.

**Cost.** A truly new route `07` counts as `7` in `assign`, until a fit has seen both.
