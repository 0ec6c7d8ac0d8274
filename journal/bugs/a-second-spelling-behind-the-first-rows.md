# A second spelling of a key or a card passed behind the first rows

Status: fixed.
Cases: loader-4, loader-8

Found by independent testing of the loader (model-run). Corrections whose key had lost its zeros counted twice, 6,615 for 6,300. UUIDs in two cases gave 200,000 cards for 100,000.

**Cause.** Spellings were compared among a few labels of each file's first rows. Only numbers in modes were searched further, and joined small files left keys out.

**Fix.** Every batch reports signs of spelling for modes and keys, and `labelling/pairs.py` searches all labels if the signs allow a pair.

**Tests.** `tests/tensor/test_respelled_keys.py`, the two properties of spellings in `tests/tensor/test_any_arrangement.py`, and `tests/cli/test_spellings_on_nodes.py`.

**Not covered.** Sums that the nodes make for `anomalies --cluster` still compare only the first rows' spellings.

[One search for two spellings](../one-search-for-two-spellings.md) has the design and its cost.
