# Promises that were reworded

A word diff of `docs/promises.md` against `e85b66e` showed exceptions that fixes had added. Each was either mended, or is shown here to be forced or old.

## A save goes round a slow holder

It now does wherever another machine can take the copy, [also in a second zone](bugs/a-save-waited-for-one-disk-of-the-other-zone.md). Two cases cannot hold.

**A loaded job on the machines A, B and C, of which C is slow.** A save that goes round C commits a version that only A and B have. If those two are then lost, P1 forbids any older version, and C lacks their private rows. So the job does not outlive any two. `e85b66e` chose speed, and made that exception to the other promise. Safety wins.

**The only machine of the second zone is slow.** P1 counts no version as saved without it. `e85b66e` waited too, by the same `is_saved`.

In both, the log names the machine within 5 s. A disk that answers nothing shows as a stall by then, and one that holds up only writes after 20 s. `tests/simulation/test_slow_disks.py` has the tests.

## A loaded job outlives any two machines

If only two disks take files, a new version is on two machines or is not saved. `e85b66e` saved it, and said nothing: in its simulator, a loaded job on three machines with one full disk converged after 12 s with two copies.

Stalling in that case was built. It breaks the promise that a job goes on beside a failed disk: the suite's seed 171 never ended. Beside a broken disk it also protects nothing, since the older third copies are gone too.

So the job goes on, and its log says "saving on only two machines" before that commit. The manual states this under Copies.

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
