# An erasure left a rider in lookup tables and in pairs

**Found** by model-run tests of 94699a4e: case gateway-7, a find without a script, and a later tester's table that gave the cards.

**How it showed.** With the riders' column called `smartcard`, `--lookup smartcard=groups.csv` was taken. After `erase`, `result.json` still had the rider and the concession, and warm starts handed them on. A rider also stayed in the labels and sums of `smartcard+stop`, although the command said "removed 1".

**The cause.** Erasures did not look into tables or pairs. They relied on a refusal of both for riders, which goes by seven names of columns.

**The fix.** `Lookup.without` takes out the rows that have an erased label in any column. `columns_in` splits a pair into its columns. Both `erase` on a result and the filter before a dataset's fit use them.

**Not chosen.** Refusing a lookup by a dataset's long column would refuse stations in a dataset without riders, and would not serve fits of files.

**Test.** `test_an_erasure_reaches_tables_and_pairs` in `tests/cli/test_derived_spellings.py`
