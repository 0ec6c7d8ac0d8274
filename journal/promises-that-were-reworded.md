# Promises that were reworded

A word diff of `docs/promises.md` against `e85b66e` showed exceptions that fixes had added. Each was mended, is listed as a bug, or is shown here to be old.

## A save goes round a slow holder, and a loaded job outlives any two machines

A save goes round wherever another machine can take the copy, [also in a second zone](bugs/a-save-waited-for-one-disk-of-the-other-zone.md). Where none can, the page had excepted a slow holder from the first promise, and a disk that takes no files from the second. Both exceptions are gone, and those cases are [an open bug](bugs/three-machines-cannot-keep-both-promises.md).

## A takeover needs 1.25 s more on the leader's machine

[One fix](bugs/a-deaf-leaders-neighbour-took-the-lease.md) had added four patiences. They now hold only for a node that cannot call its own address. Nobody could follow that node, so it is no successor.

## A hang is noticed after 60 s

`e85b66e` already doubled a disk's patience after a late answer, in the same `Watchdog`, so that very slow disks get through. But no job then waited for a third copy. Now the coordinator gives up on that copy once a write is 60 s old, plus 1 s per MB, whatever the disk's patience. The doubled time is left only where no other disk could save the file.

## The other new words

| Words | At `e85b66e` |
|---|---|
| Earlier jobs keep an erased rider | The table in `datasets.md`, to which D4 linked, said so. |
| Ten times a save's duration between saves | `GAP_PER_SAVE` and `FIRST_SAVE_AT_STEP` were the same. |
| When a machine has vanished | `core/pings.py` had the same 0.5 s and factor of 4. |
| Turns to lead of 30 s to 16 minutes | `FIRST_HOLD_S` and its doublings were the same. |
| Jobs that the ledger no longer knows are gone | It follows from "anything that the ledger has lost". |
