# Ordinary events stopped a dataset's adds or fits

Status: fixed, but for the questions below that only the operator can answer.
Cases: datasets-5, datasets-8, K43

**Found by** model-run tests of `94699a4e`.

**A correction into a dropped day (K43).** It stopped every add until someone said `--settled-before`, because the row could have been an old copy whose first version was dropped. That cannot be decided, but nothing suggested it either, and the declared order and a fit of the files both let the row count. It now counts. The add still asks once if something does suggest an old copy: the stored row has beaten one of another day, an erasure or an unload may hide its rival, the feed has `--no-reverts`, or most of the file's rows are dropped or repeat stored ones. The price is that an old file which is cut down to just those rows, and named later, removes their corrections, as it would in a fit of the files.

**A new export did not bring a lost week back (datasets-5).** Each day had to have exactly its former rows, which one late row or one erasure spoils. Now what the export's add gains counts too, and so do the rows that it left out for erased labels. The first version took any surplus, and the second a tenth. [Both let other rows pass for lost ones](what-a-new-tester-found-in-the-datasets-fixes.md). Where the counts cannot tell, as when the source has erased the rider too, the fit's refusal says to add the export with `--refill DATE`.

**A lost file of rows without a time stalled fits of every date (datasets-8).** Every fit read those files, though one with dates only counts their rows as incomplete. It now goes on without those that no running node has, and its result has no count of incomplete rows. Skipping them by their add's last day was rejected, since earlier weeks would still stall. `verify` and `anomalies` still need those files, and so does a fit if their copies are there but damaged. Unloading the week that `dataset show` names ends that.

**Tests.** `tests/cli/test_forgotten_hashes.py` and `tests/cli/test_refills.py`. The test that required K43's question now requires it under `--no-reverts`.
