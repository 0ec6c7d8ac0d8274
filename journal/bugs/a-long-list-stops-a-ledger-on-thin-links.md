# A long list stops a ledger on thin links

Status: open. It has no expected failure.
Cases: none

**Found by** independent testing of the ledger's waits (model-run). With 1 or 2 Mbit/s between the ledger hosts, a `--leave-out` of 19,000 labels stopped all commits for 15 to 55 s, and `submit` could fail. It passed at 4 Mbit/s. `e85b66e` stalls too.
[The watch for lost packets](a-ledger-host-that-loses-large-packets-stops-the-ledger.md) paused sound leaders two to four times meanwhile. Whether that made it worse is not known.

The cause was not traced, and no fix was tried.
