# A fit went back to a version that was lost

Status: fixed.
Cases: core-5

Found by independent testing of the core (model-run). A fit outlived the loss of all holders of its best version. At its end it committed that version again, gave up its workers' rows, and stalled for good.

**Cause.** Going back to the best version did not ask whether its files exist.

**Fix.** It asks. The holders get the same 15 s as for a latest version, unless they have had them. The fit then ends on its own rows, and says so. If those are clearly worse, it ends as `stopped`.

**Test.** `tests/simulation/test_lost_best_version.py`. The simulator's checker demanded that no job ends below a version that readers have seen. It now excuses only a version of which a shard has been on no running node for 15 s, and still is. A first excuse went by the job's own events, which a second reader (model-run) found too loose.

**Cost.** If the holders return later than that, the result is worse than their version.

**A later run of core-5 was not staged, and the product was right.** The job lost three of six machines, went on from its workers' rows and converged at version 3, its best. So it had no lost version to go back to. To try again, the script exports that job before it starts the three machines again. That export waited its 600 s and raised `Stalled`: "no copy of the rows that job ... was warm-started from can be reached".

Those rows have three copies, and the promise is to outlive any two machines. Unlike labels, they cannot be made again from the input. An export needs them for the components' numbers and for `previous/`, and [once answered wrongly without them](a-warm-export-said-that-nothing-changed.md).

The log does not name their holders, so a copy of the script looked, in one run on real processes. They lay on w1, w3 and w6, which also held shards and which the first run had lost. With those three killed, the job converged, and the export gave the same error and left no folder. With one of them back, it gave version 3 with `previous/`. The script should start the machines before it exports. Neither run says anything about this bug's fix.
