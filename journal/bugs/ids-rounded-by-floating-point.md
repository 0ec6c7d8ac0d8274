# Ids that had been through floating point were merged or split

Status: fixed.
Cases: input-4

Found by independent testing of the readers (model-run). 1,000 cards became 11 (`1.23457e+07`), 2 (`1.23E+09`) or 9 (`6.0371200000000013E17`), and 1,962 beside Java's `1.2345001E7` or `1072,0`.

**Cause.** Any exponent form of up to 11 digits was taken for exact, because R writes 100000 as `1e+05`. Only `e+NN` and `.0` were known.

**Fix.** `tensor/labelling/float_ids.py`. A spelling that shows all its digits is exact up to 2^53. One that does not is believed only if its writer does not round: Java's and decimal types' notations; R's, which is
shorter than the number and stands among ids written in full; or one beside a neighbour with the same exponent and all its digits. Long numbers with `.0` are refused if all of them are doubles. A list to leave out gets the same refusal.

**What failed.** Refusing every short form would refuse R's files. Believing every `1e+09` would merge the first 5,000 ids above a billion under `%g`. The property test then found that one small file's `1.2345001E7`
vouched for another's `1.23E+07` when both were read in one run, so a neighbour must be in the same notation. An id that a spreadsheet cut to 15 digits and wrote in full shows nothing, and is still read.

**Test.** `test_ids_that_lost_digits_are_refused` and `test_ids_that_kept_their_digits_are_spelled_in_full` in `tests/tensor/test_one_id.py`.

**`72,0` is no longer respelled.** A second independent test (model-run) had a map's cells `0,0` and `1,0` exported as `0` and `1`, beside `0,1`. Nothing in one label tells a pair from a decimal comma,
and a decision for each batch would spell one label in two ways in a sorted file. So the guess is gone. `72,0` stays as it is, and is refused if `72` occurs anywhere too, by the search for
[two labels of one number](one-number-under-two-labels.md). It still matches a result's `72`, and a list that has `72` refuses it. The cost: files that mix the two spellings are refused, where the first fix joined them.
The property test has that spelling as a hazard now. Test: `test_pairs_of_numbers_are_labels_as_they_are` in `tests/tensor/test_ordinary_tables.py`.
