# Labels on a list to leave out stayed in the fit

Status: fixed.
Cases: none

**Found by** independent testing of the clients and connectors (model-run). b34adea has it too.

**How it showed.** Status 0, with listed cards or stations in the result. The list had a label with doubled quotes, as a spreadsheet saves it, or a remark after a later label (`1001,lost`). In a warm start, which excuses a list that matches nothing, it was a frame of one column, or the table's own hashed ids as bytes.

**Cause.** Only the first line was checked for more than a label, quotes were stripped and not undone, and anything in memory went through `str`, which gives a frame's column names and `b'...'`.

**Fix.** `client/lists.py` unquotes a line, refuses a remark on any line and rows in place of labels, and spells bytes, truths and clock times as the readers do.

| Option for `King St, North` on a later line | |
|---|---|
| Refuse every comma that is not quoted | Refuses typed lists of stations that worked |
| **Believe a comma and a space after a word** | Chosen. `Bank, closed` is then one label, which matches nothing: no rule can tell it from a name. |

**Cost.** A label like `Zürich,Bellevue`, `I-95, Exit 4` or `Gate #A` now needs double quotes on any line.

**Tests.** The first five in `tests/tensor/test_other_spellings.py`.
