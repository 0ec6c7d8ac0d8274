# Telephone numbers that many riders share were shown in a column called `line`

Status: fixed.
Cases: analyst-19

**Found by** independent testing (model-run). The case renames an ordinary week's 30 stops to telephone numbers, so 96 to 434 of its 500 cards use each one.

**Cause.** Only counts of riders decided, and a renaming changes no count. So any fix must look at the labels, or hide all stations.

| Option | Outcome |
|---|---|
| Hide the mode if any label has under 100 riders | Not built. It would pass by four riders, and one quiet stop would hide all stations. |
| Patterns of contacts, as in 6a687fa | They missed each new form. |
| Show no mode by its name | Not built. No default report would have a station. |
| Hide a label with a number of over six digits | Chosen |

**Fix.** Riders are counted in modes of up to 100,000 labels, and six digits number any of those. A number that tells apart a population's telephones, cards or accounts needs more, whatever its form. So digits of any script are counted up to the next letter, and no prefix, separator or grouping is known.

**Cost.** Stops with long codes, such as `8000105` or `de:08111:6115`, need `--public station` once, and the report says so. e85b66e showed them. No rule avoids that: `4900000001` is as good a telephone number as a stop.

**Left.** [Words and short numbers cannot be told apart](a-shared-name-cannot-be-told-from-a-station.md).

**Tests.** `test_a_telephone_number_that_a_hundred_riders_share_is_hidden` and `test_a_long_number_is_hidden...` in `tests/cli/test_rare_labels.py`.
