# A damaged page header lost its rows in silence

Status: fixed.

**Found by** testing [our decoder of Parquet pages](../fewer-passes-over-a-row.md) against Arrow's, on files with one byte changed.

**Cause.** Arrow passes over a page whose kind it does not know, and ends a column where its pages end. So one flipped bit gave fewer rows, or none, and no error. A page's checksum does not cover its header.
Arrow also hands on a dictionary's codes without checking them, so a code beyond the dictionary failed later, with no word of the file.

**Fix.** A piece must give the rows that the footer counts, and codes are checked. Both are refused as damage.

**Test.** `test_a_page_whose_kind_is_damaged_loses_no_rows`, and the damaged files before it, in `tests/tensor/test_parquet_pages.py`.
