# A fit refused the stored header

Status: fixed.
Cases: none

Found by independent testing of the fixes to options and dates (model-run). A dataset's fit refused `--columns` that repeat the header, which e85b66e took.

**Cause.** The header was not stored.

**Fix.** A dataset keeps digests of its text files' latest 64 headers, and takes names that are one of them. Any others would have been refused for the files. Where it has none, as after an earlier release's adds or with Parquet alone, it takes any names that include its columns, as e85b66e did.

**What failed.** The first fix took the names if the stored modes were among them in their order. But `--modes` may have any order.

**Tests.** `test_a_header_may_have_another_order_than_the_modes` and the next in `tests/cli/test_said_and_stored.py`.

**A regression of that fix**, found by independent testing of datasets (model-run). One add to an earlier release's dataset made its header the only known one, so the release's own was refused. Now a dataset notes headers only if its first add did. `test_the_headers_of_later_adds_are_not_taken_for_all` in `tests/cli/test_said_and_stored.py` shows it.
