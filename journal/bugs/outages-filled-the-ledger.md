# Outages piled up, and a long list was refused

Status: fixed.
Cases: review-8, scale-4; the review's lead 5

**Found by** a review of the design and independent testing at scale (model-run).

**How it showed.** With 60,000 outages a week, the eighth add was refused, although two weeks were kept. A first list of 300,000 was refused with words on file names.

**Cause.** No drop pruned the list. It lay in the dataset's record, and in each job's record, list of inputs and layout. It was also counted against the 1.5 MB for a submission's paths.

**Fix.** Changes prune it. Above 32 KiB it is a file of the version. An add carries only its own list, and a fit's lies beside its record. The bound is 7 MB packed, where it was 3.

**Test.** `test_a_long_list_of_outages_lies_in_a_file_that_drops_prune`, with 400,000 outages.

**Cost.** A fit waits for that file as for any other of the dataset, and no `unload` brings it back if every copy is lost. A plain drop must work on full disks, so it leaves the file for the next add to prune, unless the list has a column of riders. A fit still sends its list to its nodes.
