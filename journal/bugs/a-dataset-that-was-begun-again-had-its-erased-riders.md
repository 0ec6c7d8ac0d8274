# A dataset that was begun again had its erased riders

Status: fixed. A fit of the plain files still has them.
Cases: K29, K69

**Found by** a model-run reading of the manual of `94699a4e`.

**How it shows.** The manual advises deleting a dataset and adding its files again, after lost notes or to change its key. Every erased rider was then back, unless someone still had all the lists.

**Cause.** A deletion threw the salt away, so that the receipts which it leaves tell nothing.

**Fix.** A dataset that has erasures now leaves its salt in the ledger. The next first add of that name reads the digests from the receipts, which every machine keeps. It is refused if no running node has the latest, or if it would not store an erased column. So lost notes no longer take the erasures with them, although adds still stall until the dataset is begun again.

**What it costs.** The two aims conflict. After a plain deletion, whoever has the ledger and a disk can still test whether an id was erased, as they could before it. `dataset delete --forget-erasures` deletes as `94699a4e` did, also afterwards, and D4 says so. The test that looks for the salt after a deletion now gives that option.

**Not built.** An add that goes on without its notes, with digests from the receipts. It would know none of its files, nor their order.

**Tests.** `tests/cli/test_beginning_again.py`. The simulator's deletions forget the erasures.
