# A Delta table's partition was fitted with its superseded rows, because one empty page was taken for an empty prefix

Status: fixed.
Cases: clients-13

Found by independent testing of the clients (model-run). In a bucket with versions, Delta's cleanup leaves delete markers before the live entries of `_delta_log/`.
A partition was then fitted with 35,000 taps where the table has 20,000, with status 0.

**Cause.** `is_prefix` and `is_object` asked for one key and trusted the first page. S3 may answer with an empty page that is truncated. SeaweedFS answers `MaxKeys=1` with an
empty page that is not even marked so. Only `sizes_under` followed the pages.

**Fix.** One generator lists for all three. It follows every page, and asks for pages of the full size, which is what mends SeaweedFS.

**Test.** `test_an_empty_page_does_not_end_a_listing` in `tests/client/test_places.py`. The cost: a look at a lake's log fetches up to 1,000 names instead of one.
