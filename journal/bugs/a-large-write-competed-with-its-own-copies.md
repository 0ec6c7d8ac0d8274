# A large write to the ledger competed with its own copies

Status: fixed.
Cases: `large_write`

**Found by** independent testing of the fix (model-run), beside [a false stall](one-slow-write-stalled-every-job.md). The release has it too.

**How it showed.** With 2 Mbit/s into a lone ledger host, a job of 15,000 files began to load after 19 s and 68 s, and in three runs not within 90 s.

**Cause.** An unanswered request was sent again within 1.5 s, also to the same member. Three copies shared the link, and each had 10 s.

**Fix.** A member that has not answered is asked again only when the request would have crossed a link of 100 kB/s. The job then began to load after 36 and 37 s, in two runs on busy cores.

**Test.** `tests/cluster/test_ledger_repeats.py`.

**Cost.** If every member loses a request, as when etcd's leader is paused, the repeat comes after 1 s for each 100 kB. Other members are asked as early as before, so a sender's own thin link still carries a copy for each.
