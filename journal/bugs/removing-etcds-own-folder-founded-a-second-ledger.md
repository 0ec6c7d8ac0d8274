# Removing etcd's own folder on two hosts founded a second ledger

Status: fixed. Cases: restore-2a, restore-2b.

Found by independent testing of backup and restore (model-run). With `etcd/member` gone and `standing.json` left, two hosts founded an empty ledger, under the first one's ids.

**Cause.** A mark in the founding was taken to mean that the host had forgotten nothing. That held only if the mark was lost with the log.

**Fix.** A mark counts only until the ledger has had a leader, by any host's report. A host that has begun once needs all hosts to say so. A data directory with jobs' files, or with a log set aside, is not blank either.

**Tests.** `tests/cluster/test_ledger_disks.py`: `hosts_that_lost_only_etcds_own_folder...`, `a_host_with_the_files_of_jobs...`.

**Cost.** A founder that is slower than the first election joins as a learner, a few seconds later.
