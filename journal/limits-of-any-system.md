# Limits of any system, as tests of what happens

**The problem.** Fifteen entries of the README's known issues were no bugs: the input or the disks look exactly as they do in a sound case, or every copy is gone. Most had an expected failure that asserted the impossible. Such a test passes whatever the program does in its place, also if it loses data silently. And the list hid the real bugs.

| Option | |
|---|---|
| Keep the expected failures | They check nothing about the outcome. |
| Delete them | The same, and the limit is forgotten. |
| **State each limit in `docs/promises.md`, and test the stated outcome** | Each test now also shows the declaration or the step that ends its case. |

An entry needs an argument to join that table: two situations with the same bytes, of which one is sound, or a resource that is not there. HDFS and Ceph also lose a file whose holders all go first, and find damage only by reading. Spark reads what is listed, and counts rows.

**What the new tests found.** The test of lost notes ends by making one copy sound again, and the add then stayed stalled for the 300 s that it waited. The promise is a minute. A node remembered that its copy was damaged, and only a scrub, 12 hours later, or a restart read it again. An older test had passed since it mended the copy within 20 s, before the leader's one attempt at piecing the copies together.
A node now reads a damaged copy again when it is asked for its files, as a stalled job asks every few seconds, but at most every 45 s. A first version did so in a task of its own, which the simulator rightly called a leak on an idle node. It costs nothing in the usual case, since the repair rewrites a damaged copy soon after it is found. Having the stalled job ask for scrubs was the other option; it would need the checksums of a dataset's files in the coordinator's wait.

**A wrong guess.** We expected a new version within 30 s after a slow holder had recovered. But a job trains for ten times its last save's duration, up to two minutes, and that save had taken 15 s.

**An empty ledger deletes nothing.** `test_a_ledger_that_is_founded_again_deletes_none_of_the_nodes_files` starts the nodes of a cluster with a dataset and a finished job beside an empty ledger, with and without their memory of the old one. After five audits every file is there. A node deletes only what a record tells it to, so no record means no deletion. Any design that removes the records of deleted jobs must keep this test passing.
