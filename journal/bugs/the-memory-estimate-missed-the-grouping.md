# With a million labels in a shared mode, a fit took twice the memory that was estimated

Status: fixed.
Cases: fits-6

Found by independent testing of the fits (model-run). With 2 million ids in the second mode at rank 2, the estimate was 0.87 GB and the peak 1.82 GB.

**Cause.** A grouped trial compared all rows with the 150 centres at once, which takes 600 bytes a label, beside several copies of 16 numbers. The estimate counted only what grows with the rank.

**Fix.** Rows are compared 16,384 at a time, which alone brought the peak to 1.16 GB, or 0.73 of it estimated. `grouping.BYTES_PER_ROW` states what is left, and the estimate counts it,
with the labels and margins that every searcher holds. At 64 bytes a label for those the estimate was 0.99 of the peak. At the 96 that the building of a block counts it is 1.05, and 1.10 at rank 4.
That constant was chosen on this case. Counting 96 for training too would have refused the weekly job on 48 GB, and was undone.

**Test.** `tests/model/test_grouping_memory.py` holds the constant against the traced peak.

**Cost.** A job with a long shared mode at a low rank needs more free memory to be admitted.

**It came back** at 94699a4e, with 0.85 of the peak. The nodes were as estimated, but the client had grown from 60 MB to 340. It now writes the result's sums by label while the fit runs, which takes 160 bytes a label,
and the estimate gave it a fixed 150 MB. With those counted the case has 1.08, and its control 1.33. `test_the_clients_sums_of_a_wide_mode_are_counted` holds the estimate against that peak.
