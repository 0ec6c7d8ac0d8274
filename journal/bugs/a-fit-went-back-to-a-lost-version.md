# A fit went back to a version that was lost

Status: fixed.
Cases: core-5

Found by independent testing of the core (model-run). A fit outlived the loss of all holders of its best version. At its end it committed that version again, gave up its workers' rows, and stalled for good.

**Cause.** Going back to the best version did not ask whether its files exist.

**Fix.** It asks. The holders get the same 15 s as for a latest version, unless they have had them. The fit then ends on its own rows, and says so. If those are clearly worse, it ends as `stopped`.

**Test.** `tests/simulation/test_lost_best_version.py`. The simulator's checker demanded that no job ends below a version that readers have seen. It now excuses only a version of which a shard has been on no running node for 15 s, and still is. A first excuse went by the job's own events, which a second reader (model-run) found too loose.

**Cost.** If the holders return later than that, the result is worse than their version.
