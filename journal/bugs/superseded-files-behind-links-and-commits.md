# Superseded files were fitted through a link, and from Databricks' folders

Status: fixed.
Cases: input-18 (its link and Databricks forms)

**Found by** independent testing of the input (model-run).

**How it showed.** A link to one partition of a Delta table gave 13,306 taps for 6,306, where the partition's own name was refused. A Databricks folder with a failed write's part gave 10,000 for 7,000.

**Cause.** The search for a table's marks climbed the path as it was written, and stopped at the data folder. Databricks' `_started_` and `_committed_` files were passed over as hidden.

**Fix.** The search climbs both the written and the real path, of folders and of single files, up to the mount. A part with a write's number in its name is checked against the commit files beside it, on disks and
in object storage. Refusing every such folder would have been simpler, but most hold only committed parts and read right. Leaving the stray parts out would also leave out a write that is still under way, without a word.

**Tests.** `tests/tensor/test_searching.py`. The Databricks folders are made by hand, after the tester's case; none written by Databricks was tried.

**Cost.** One `lstat` a file. A folder of links to a table's current files is refused too, as naming those files always was.

## The refusal also met stored results

Independent testing of the upgrade (model-run) saw `verify` refuse the input of a result that the release before had fitted from such a folder, although stored results keep their rules. A result of an edition before the fifth now has its input listed with the uncommitted parts, as its job read it. That went again with the reader's editions: `verify` now refuses such a folder, and says that it reads by today's rules.
