# A column whose type differed between files had each label twice

Status: fixed.
Cases: input-3, input-23

Found by independent testing of the readers (model-run). Parquet booleans beside `True` gave 4 labels; dates beside `3/3/25`, `20250303` or a spreadsheet's 45719 gave a week 14 days; hashes as bytes beside their digits, 599 cards of 300.

**Cause.** Text agreed with any type, and the merged mode then fell back to text. Hexadecimal was applied to text as well.

**Fix.** If one file has dates, booleans or bytes, the others' text is read as that type, or refused by its line. Serials then need `--time-format excel`, which the message's option covers. Where no file has a type
(timestamps as raw labels in two units, `True` and `TRUE`, UUIDs in two cases), `columns/meanings.py` samples what the labels mean, and two spellings of one meaning in two files are refused.

**Why refuse those.** One spelling for all timestamps would change the labels of every ordinary input, and its match with stored results. A file of serials alone keeps its numbers: they are one label a day, and nothing tells them from ids.

**What failed.** I first pooled a date's meanings under all orders, which took one writer's `3/4/25` and `4/3/25` for one day.

**Test.** `tests/tensor/test_one_id.py`.
