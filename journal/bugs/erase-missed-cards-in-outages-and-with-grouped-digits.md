# Erasing missed cards in outages, and with grouped digits

Status: fixed.
Cases: none

Found by independent testing of datasets (model-run). `erase` refused a result that had the card only in its outages. And `700,001` erased nobody from a column that had 700001.

**Cause.** The known columns were only modes and filters. A comma was read only as a decimal mark.

**Fix.** The outages' columns are known too. Grouped digits are that number in a column of integers, and a doubtful spelling in one of text. Only the listed labels are ungrouped: in `loosest`, that would have parted the prices `2,500` and `2.5`. `700.001` is still a fraction.

**Tests.** `tests/cli/test_said_and_stored.py`.

**Cost.** A dataset's erasure no longer doubts a stored `1.25` for a listed `1,250`.
