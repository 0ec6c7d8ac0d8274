# A dataset that was begun again had its erased riders

Status: fixed. A fit of the plain files that starts from no result still has them.
Cases: K29, K69

**Found by** a model-run reading of the manual of `94699a4e`.

**How it shows.** The manual advises deleting a dataset and adding its files again, after lost notes or to change its key. Every erased rider was then back, unless someone still had all the lists.

**Cause.** A deletion threw the salt away, so that the receipts which it leaves tell nothing.

**Fix.** A dataset that has erasures now leaves its salt in the ledger. The next first add of that name reads the digests from the receipts, which every machine keeps. It is refused if no running node has the latest, or if it would not store an erased column. So lost notes no longer take the erasures with them, although adds still stall until the dataset is begun again.

**What it costs.** The two aims conflict. After a plain deletion, whoever has the ledger and a disk can still test whether an id was erased, as they could before it. `dataset delete --forget-erasures` deletes as `94699a4e` did, also afterwards, and D4 says so. The test that looks for the salt after a deletion now gives that option.

**Files that follow a dataset.** A warm start on files from a result that lacks erased rows had those riders again. It is now refused until `--leave-out` names them, or is given empty. Filtering the files by the dataset's digests was rejected, since such a fit may run on another cluster. It is not refused if the dataset had no row of an erased rider by then.

**Not built.** An add that goes on without its notes, with digests from the receipts. It would know none of its files, nor their order.

**Tests.** `tests/cli/test_beginning_again.py`. In the simulator's seeds from 50,000,000 on, a deletion may keep the erasures, and an add may refill.

**A hole in the refusal of a warm start on files.** Any `--leave-out` lifted it, also the usual list of staff that the result already had. The list must now name somebody new, or be empty. Nothing can check that it names the right riders.
