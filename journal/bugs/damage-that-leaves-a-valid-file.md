# A flipped bit in a Parquet page without a checksum, or text cut between lines, changes the tensor

Status: unnoticed without a [manifest](../manifests.md), which exposes it. The bytes alone cannot tell. What is left is a limit of any system, stated in [the promises](../../docs/promises.md#limits-of-any-system).
Cases: input-24

A known issue, confirmed by independent testing of the readers (model-run): 5 of 8 flipped bits changed the tensor with status 0, and none did with page checksums.

**Why no reader can know.** `test_without_a_checksum_a_damaged_file_can_equal_a_sound_one` flips one bit of a page, and gets byte for byte the file that PyArrow writes for another table. A reader that refused the one would refuse the other.
Text that ends after a line is likewise the whole file of a shorter table. Comparing with the footer's minimum and maximum would catch only flips that leave the range. Refusing Parquet without checksums would refuse what PyArrow writes by default.

**What holds.** Checksums are verified where they exist, and compressed text shows any cut. The manual says how to write them.

**Tests.** The two expected failures in `tests/tensor/test_odd_columns.py` now pass with a manifest, beside their sound files. [A missing file behind its late rows](a-missing-day-behind-a-night.md) is an expected failure in `test_unseen_changes.py`.

**How much a reader could catch.** A writer numbers a dictionary's entries as it meets them, so a flipped code might betray itself. Of 200 flips in that case's file, 31 were refused, and 166 gave byte for byte the file that PyArrow writes for the table that was read.
That leaves 3 for any further check. The five silent flips of input-24 are all of the second kind, so it stays a limit.
