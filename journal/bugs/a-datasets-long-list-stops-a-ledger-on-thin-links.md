# A dataset's long list can stop a ledger on thin links

Status: fixed.
Cases: none

**Found** by reading, while mending [a job's long lists](a-long-list-stops-a-ledger-on-thin-links.md). A dataset's `--leave-out` lies in its record, which is one entry of the ledger. So does a job's list of very many files. At 1 Mbit/s between the ledger hosts, an entry as large as a list of 19,000 labels stopped all commits for 17 s. That was measured with a job's list, and not with these.

**Attempt.** For all large values, the writer asked no second member while its request might still be crossing a thin link. With that list `submit` still failed, after 50 s for 33, and the leaders were paused three times as before.

**Fix.** The dataset's lists [lie in a file of its version](../labels-in-files.md). Pieces in the ledger do not suit a value that is written again and again. A job's list of very many files is still one entry.

**Test.** `test_a_datasets_long_list_is_written_in_small_entries` in `tests/cluster/test_thin_links.py` reads the size of every entry in etcd's log.
