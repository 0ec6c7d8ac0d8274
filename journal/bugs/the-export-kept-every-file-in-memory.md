# The export kept every file in memory

Status: fixed. No release had it.
Cases: none

**Found by** the [second run at full size](../where-the-time-goes.md), in which a third fewer bytes took longer than before: 5.3 to 6.7 s, against 4.3.

**How it showed.** The client received 200 to 230 MB/s where the last release received 400, and spent a whole core in the kernel.

**Cause.** Each node's answer had gained a small count of members, [for the report](../a-report-without-the-cards.md). The transport does not copy arrays, so that count was a view of the whole answer, and the client kept every count to the end. So it held all 1.8 GB, and each new file needed fresh pages, which are slow in a virtual machine.

**Fix.** The client copies the count.

**Our wrong guess.** The link's rate came in waves, so we first blamed the 128 files that arrive together and are then written together. Now the next ones are asked for meanwhile. By itself that took two plain exports from 17.5 and 16.1 s to 15.6 and 14.0, and left the rate of a refresh's export where it was. The time in the kernel was the better clue.

**A second bug of that change.** Text labels were written as `DELTA_LENGTH_BYTE_ARRAY`, which saved 4% of a result. A model-run test found that fastparquet cannot read it, so programs that read the last release's factors failed. Labels are plain again.

**Tests.** `test_no_answer_stays_in_memory_for_its_count_of_members` and `test_text_labels_have_the_encoding_that_every_reader_knows`.
