# Sound input that was refused or misread

## Columns that are not used

A table in memory is written as Parquet, which has no intervals or unions, so one such column stopped a fit. A list of odd types from DuckDB, Arrow, pandas, Polars, NumPy and Delta showed many more: empty structs, sparse and complex columns, objects whose `str` raises, and extensions whose storage deltalake had changed.

Writing only the used columns was not chosen, since the check for repeats needs the others, and the modes may not be named. So a column that cannot be converted or written becomes an empty one whose type names the cause. The readers refuse that type only where it is used. Nested columns are no longer sampled.

**A wrong guess.** The first trial passed too early. Its rows were all distinct, so no unused column was ever read. With repeated rows, an extension over string views crashed the check.

Such a column cannot tell two rows apart, as a nested one never could.

## The rest

| Input | Cause | Remedy, and what was not chosen |
|---|---|---|
| A Delta file with `FARE` for `fare` | deltalake read nulls. | The client reads each file's footer. If a name differs in case it reads the files itself, with partitions and deletion vectors. Looking only after a null would mean starting again in mid-stream. The footers' cost was not timed. Iterating deltalake's scan directly hung the test of a throttling server in the same process, so Arrow iterates it wherever it takes the schema. We first blamed the reading of footers, wrongly. |
| Labels padded with zero bytes | Only white space was trimmed. | Zeros at the end go too. Leading ones stay, since they tell binary ids apart. An earlier release's dataset keeps its spelling, which is the readers' edition 8. |
| Rows that end in a spare delimiter | Rows were held to the header's width. | If all the first rows have the same spare fields, every row must have them, empty. Allowing it row by row would take `Ash, North,` for two cells. |
| Gzip named `.csv`, or text named `.gz` | The name chose the codec. | The first bytes choose it. Zip, xz, 7z and lz4 are refused by name. |
| `zstd --long=31` | It was called damaged. | The refusal names the window. Arrow has no setting for it, and each reading thread could need 2 GiB. |
