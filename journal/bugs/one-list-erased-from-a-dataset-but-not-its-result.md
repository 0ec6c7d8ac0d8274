# One list erased from a dataset, but not from its result

Status: fixed.
Cases: erasures-3, erasures-4

**Found by** independent testing of [the fix to erasures](an-erasure-took-others-and-missed-listed-riders.md) (model-run).

| What showed | Cause | Fix |
|---|---|---|
| `00700007` was refused for Parquet integers, which e85b66e took. `19-df-e3-…` for bytes left the rider in, with status 0. | `erase` read every list as text | The result records `typed_modes`, and the list is spelled by the function that datasets use |
| Of `aB3xQz` and `Ab3XqZ`, neither could be erased alone | The refusal of a near match had no way out | `erase --exact-labels`, as for datasets |

The labels' exported type cannot stand in for the column's, since digits in a column of text are exported as integers too, and there `007` may be another rider.

**Tests.** `tests/cli/test_one_list_erases_everywhere.py`, which fail without the fix.

**Earlier results** record no types, and at first still refused `00700007`, which e85b66e took. Their integer labels now have the list read as integers, unless the fit or the erasure says `--exact-labels`.
A column with both `007` and `7` was exported as text, so it is not affected. Spaced bytes are refused there, with the spelling to use.
