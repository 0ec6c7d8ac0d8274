# Telephone numbers that many riders share are shown in a column called `line`

Status: open. Cases: analyst-19.

**Found by** independent testing (model-run). The case renames an ordinary week's 30 stops to telephone numbers, so 96 to 434 of its 500 cards use each one.

| Option | Why not |
|---|---|
| Hide a label with under ten riders | Done. It hides riders' own numbers, and not these. |
| Hide the mode if any label has under 100 | It would pass by four riders, and fail with 1,000 cards, where the rarest has 205. One quiet stop would hide all stations. |
| Patterns | They hid stops with long codes, and missed each new form. |
| Show no mode by its name | It is the only whole fix, but no default report would have a station. |

The last three were judged by those counts, and not built.

**Test.** `test_a_telephone_number_that_a_hundred_riders_share_is_hidden` is expected to fail.
