# A card's assignment depended on how other cards spelled a station

Status: open.
Cases: none of the first round; `assign_depends_on_other_cards` of the second

Found by independent testing of the clients (model-run). Nine taps at `MILL LANE` gave [9, 1] alone, and [0, 10] beside another card's tap at `Mill Lane`.

**Cause.** A label matched the result's under another spelling only if that one had no exact match.

**Fixed** for case, dashes and floats: in `earlier_rows`, two labels may share a row. Comparisons of results still pair labels one to one.

**Open** for leading zeros, where two rules of the manual exclude independence. `07` alone matches `7`, because a spreadsheet adds or drops zeros. Beside `7` it is another id, because one writer that uses both means two routes;
merging those was itself a bug. So a card on `07` must get different rows in the two inputs, unless one rule is given up.

**Test.** `test_a_card_keeps_its_row_whatever_the_other_cards_write` in `tests/cli/test_later_columns.py`; its form with zeros is an expected failure.
