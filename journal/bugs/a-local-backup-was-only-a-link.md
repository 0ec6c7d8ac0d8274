# The backup of a local cluster was only a link to it

Status: fixed.

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** The cluster's folder was a link to another disk. The manual's script ended with status 0, and after a mistaken drop its copy had 3,000 of 9,000 rows. The restore stopped the cluster and failed.

**Cause.** `cp -a` copies a link as a link. `e85b66e` has the same script.

**Fix.** Both scripts follow every link, as the script for machines does, and the restore replaces the folder to which the link leads.

**Test.** `test_the_copy_of_a_local_cluster_says_that_it_lacks_later_erasures` now runs on a linked folder.
