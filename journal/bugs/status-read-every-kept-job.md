# After a takeover, `status` read every kept job and blamed the ledger

Status: fixed.

**Found by** a model-run test of the leader's history, on real processes with 40,000 kept jobs. `status` took 7 to 11 s, and said `stalled, no answer from the ledger`.

| Cause | Fix |
|---|---|
| While no leader answered, the client read all records to show the unended ones. | It reads the list of unended jobs. |
| The leader held its notes back until it had read the ended jobs. | It answers at once, and says that it is still reading. Only the datasets' states wait, and a client then reads the ended jobs only for a dataset with an erasure. |
| A listing that took over 2.5 s counted as the ledger's silence, although its pages came. | Each page ends the silence. Writes are judged as before, since their reads may succeed while they fail. |

The same script then took 1.4 s for 7.3, in one run each. `jobs`, and an erasure's list of the jobs that may hold its labels, still need the whole history.

**Tests.** `test_the_status_needs_no_history` in `tests/simulation/test_long_history.py`, and the long listing in `test_ledger_patience.py`.

## A lone ledger host needed 153 s to start

The same test found this, after a burst of 40,000 keys. The host checks that each new key is in etcd's log, and searched the whole log once for each. Keys of one length begin with the same three bytes there, so it now goes through the log once for each length.

**Test.** `test_the_log_is_not_searched_once_for_each_key` in `tests/cluster/test_lone_ledgers_keys.py` counts the bytes searched. The start itself was not timed again.

## A node that was paused at a takeover was given up after 4.5 s

Its parent in the tree still vouched for it when the new leader began. So it counted as heard, and got the whole patience, where a node that a new leader never hears gets 3 s. Now a node whose silence began before the leader did gets the 3 s too.

**Test.** The former expected failure of `tests/simulation/test_takeover.py`.
