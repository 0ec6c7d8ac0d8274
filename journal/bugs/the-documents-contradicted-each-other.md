# The documents contradicted each other, and had lost promises

Status: fixed. Where the product falls short of a promise, the promise stays, and the linked bug is open.
Cases: none

**Found by** two readings (model-run): of every promise against the others, and of the manual's history.

**Cause.** Facts stood on several pages, and a shortening of the manual dropped bounds and caveats.

**Method.** Each point was settled from the code or its tests. We ran `--drop-incomplete`, `cluster init` with one host, and, in the simulator, a forgotten machine's return after an erasure. No figure was measured again.

| Contradiction | Verdict |
|---|---|
| 1, 2. Two machines; any crash | The exceptions, a local cluster and a lost ledger, were stated already. |
| 3. A fit always recomputes | It does from its version and input. Sampled zeros, erased results and changed datasets were stated already. |
| 4. Elastic averaging SGD | algorithm.md now says that `tied` is the published rule, and why it is not the default. |
| 5. 512 workers and machines | The evidence is still thin. The pages give the single seed, the commit and the failed try on 499. |
| 6. A stall within 5 s | Kept. Mended on full links, and [open on busy cores](busy-cores-make-stalls-false-or-late.md). Hung reads and disks still have their own, longer times. |
| 7. D3 and unseen moves | Kept. [One kind of move](../the-order-of-a-datasets-files.md) still breaks it. |
| 8. D4 | A forgotten machine loses the erased rows when it returns. datasets.md now lists its disk, and D4's link names jobs. |
| 9. Full disks | A job waits. It fails only if empty disks would be too small, so machines.md was wrong. |
| 10. Late blocks | losses.md was right. The log links and `rayleigh` are no exception, and were none at e85b66e. |
| 11. The chosen rank | Small dense tables are scored on held-out cells. The tutorial and results.md now agree. |
| 12. `--memory` | The help now says, as memory.md did, that it is kept by estimates. [A giant slice](a-giant-slice-exceeds-the-memory.md) breaks it. |
| 13. Side by side | A job that spills reserves all memory, as operating.md now says. |
| 14. The disk record | The Kubernetes manifest does keep it on the data volume. deploying.md gives [the risk](hosts-without-disk-and-record-found-a-ledger.md) and the remedy. The manifest is unchanged, since it has never been run. |
| 15. The audit | convergence.md was right, and the README had been mended. |
| 16. 366 fits | Mended before: 83 cases, with one seed. |
| 17. `beta` drifts | [Fixed](beta-drifts-down-on-sparse-noise.md) before. |
| 18. Whole or not at all | results.md now links to what that means in object storage. |
| 19. A partial tensor | design.md now has the words of promises.md. |
| 20. Old upgrade steps | Mended before: the newer section holds. |
| 21. Smaller ones | The help of `--ledger`, `--drop-incomplete` and `restart` was wrong, and so was machines.md on `--nodes`. The measured time for 3 million nonzeros is performance.md's. |

| Lost in the shortening | Verdict |
|---|---|
| B1. The final version's third copy | The exception [is gone](a-loaded-job-did-not-outlive-two-machines.md). |
| B2, B3. Fits sampled by `margins`; a fit of at most 1 | Back in losses.md |
| B4. Undated adds | They are compared now, as datasets.md says. |
| B5. A deletion forgets erasures | Back in datasets.md |
| B6 to B10. Large packets, three errors, 16 minutes, 0.5 s, short fits, two zones | Back in promises.md |
| B11. Accepted jobs and a lost ledger | promises.md now says what backup.md did. |
| B12. The methods' spread and bytes | Back in convergence.md |
| The stopping rule's floor and estimated passes | Back in algorithm.md |

| Evidence of older code | Verdict |
|---|---|
| C1. 512 machines | performance.md now has the try on 499 too. |
| C2, C5. The suite and the audits | They name their commits, and the bike trips' failed seeds. |
| C3. Fault runs and seeds | testing.md has later runs. [One failed seed](../one-record-a-row.md) was never written down, so it cannot be repeated. |
| C4. An add and a real power loss | Still not tried, as testing.md now says. |

Where the journal did not name the commit that ran, a figure says "recorded at" the commit that wrote it down.

**Test.** `tests/cli/test_docs.py` checks links, names and examples. Nothing checks that sentences agree.
