# Python objects in a table became memory addresses, or times in the wrong zone

Status: fixed.
Cases: clients-3, input-7, and later finds of the same kind

**Found by** independent testing of the clients and of the readers (model-run). A Polars column of 200 UUIDs was fitted as 5,000 cards such as `00016870727f0000`, and `verify` agreed. After `pd.concat` of a zoned and a local frame, half the taps of 08:15 were fitted at 13:00 or 03:00.

**Cause.** Both trusted Arrow's conversion. Polars exports an Object column as 8-byte pointers, which pass for hashed cards. Arrow reads a column of objects by its first cell, and takes local times for UTC.

**Fix.** Polars objects go the way of a dict's column. Times that differ in their zone, or in having one, become text, and so meet the readers' rules for files: these are refused as "with and without a zone".

We looked for a mark on the pointers, to catch them in any Arrow table. There is none: the field is a bare `fixed_size_binary[8]`. So a table that the user has made with Polars' own `to_arrow()` cannot be told from one of hashes.

**The first fix was too narrow.** A second independent test of the clients (model-run) found more that Arrow infers or iterates without a word:

| Data | Was | Now |
|---|---|---|
| A 0 among dates | 1 January 1970 | Text, refused by its row |
| `frame.to_dict()`, whose columns are dicts | The row numbers were fitted | Refused |
| NaN in a dict's text, with `missing=[]` | The label `nan` | Missing, as in a frame |
| `datetime64[900s]` | All in January 1970 | Right |
| Chunks with their own categories under 8-bit codes, or a null among them | "Damaged", or Arrow's exception | Right |
| An unused column of dicts; two columns of one name | Foreign exceptions | Fitted; refused by name |

That test's script still marks one line: with `missing=["0"]` it expects 300 taps, and 240 are fitted. The other 60 are at the integer station 0, which `--missing` now also drops, as it always did in CSV.

**Test.** tests/cli/test_cells_in_memory.py.

**Cost.** One pass in Python over a column of time objects. Typed columns are not looked at.

**A third form,** from the independent test of the fix (model-run): objects with no `__str__` were still fitted as `<Card object at 0x...>`. Such a cell now counts as empty, so it is refused in a mode and harmless in any other column.

**In a list.** Independent testing of the clients and connectors (model-run): `datetime64[900s]` was mended for arrays, and a list of such scalars still got the wrong hours. Both now go through one function, which also reads hours and minutes, where Arrow had refused them.

Independent testing of this fix (model-run) found the same in a column of objects and in a deque. The check is now on any collection of objects, at the cost of one pass over their types.
