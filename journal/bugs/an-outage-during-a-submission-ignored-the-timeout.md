# An outage of the ledger in the middle of a submission ignored `--stall-timeout`

Status: fixed.
Cases: the rest of a later find

**Found by** reading the fix for [a fit that begins without the ledger](a-fit-that-began-without-the-ledger-ignored-its-timeout.md), which left it open.

**Cause.** Each call to the ledger had a fixed 30 s, and a submission cannot be repeated as a whole without queueing a job twice.

**Fix.** Each single call can be repeated, so the submission gets a registry whose patience is the caller's timeout. Once that has run out, all its further calls fail at once, or the clean-up and each waiting copy would take the timeout again.
A job whose files never all arrived is not offered for reattaching; the leader deletes it.

**Two more faults on the way.** After an outage of over ten minutes, the leader deleted the upload as abandoned, although no client could have renewed it. Holds for exports had the same clock. Both now count from the end of any outage of over a minute.
And a plain `submit` that lost the ledger just after queueing its job failed without naming it, for want of a nudge that the leader does not need.

**Confirmed by** independent testing (model-run) meanwhile: with two of three machines paused during an upload, `fit --stall-timeout 10` ended with status 1 after 397 s. It now ends with 4 after 15 s.
Most of that time was another fixed limit, the five minutes for which a file waits for a second machine. That is now the caller's timeout too.

**The wait was silent.** An upload now tells `on_stall` at each refusal, but for a first one that other machines may make good. Only the real programs showed two more silences:
`fit` and `submit` passed no `on_stall` at all, and with one machine left they first wait up to 60 s for the cluster to assemble. With one of two machines paused or killed, they now say so 3.4 to 5.7 s after their start.
That minute does not count toward `--stall-timeout`.

**Tests.** `tests/simulation/test_submitting_in_outages.py`.

**Cost.** `Cluster.submit` has a new keyword. An abandoned upload stays for ten minutes after a long outage. The command `submit` has no such option, and keeps its 30 s.
