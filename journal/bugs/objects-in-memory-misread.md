# Python objects in a table became memory addresses, or times in the wrong zone

Status: fixed.
Cases: clients-3, input-7

**Found by** independent testing of the clients and of the readers (model-run). A Polars column of 200 UUIDs was fitted as 5,000 cards such as `00016870727f0000`, and `verify` agreed. After `pd.concat` of a zoned and a local frame, half the taps of 08:15 were fitted at 13:00 or 03:00.

**Cause.** Both trusted Arrow's conversion. Polars exports an Object column as 8-byte pointers, which pass for hashed cards. Arrow reads a column of objects by its first cell, and takes local times for UTC.

**Fix.** Polars objects go the way of a dict's column. Times that differ in their zone, or in having one, become text, and so meet the readers' rules for files: these are refused as "with and without a zone".

We looked for a mark on the pointers, to catch them in any Arrow table. There is none: the field is a bare `fixed_size_binary[8]`. So a table that the user has made with Polars' own `to_arrow()` cannot be told from one of hashes.

**Test.** tests/cli/test_cells_in_memory.py.

**Cost.** One pass in Python over a column of time objects. Typed columns are not looked at.
