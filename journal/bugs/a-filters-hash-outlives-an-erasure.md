# A filter's hash of a rider outlives the rider's erasure

Status: fixed.
Cases: none

**Found by** reading, while listing the places where a label can lie.

**How it shows.** A dataset was begun with `--leave-out card=FILE` or `--where card!=...`, and one of those cards is erased. The label goes, but the filter keeps its hash of 64 bits, which has no salt. Every result records that filter. Whoever has a result can test a guess, and the manual speaks only of salted hashes.

**Cause.** The filter must go on leaving the card out of plain files, which know no erasure. The nodes have only the erasure's salted digests, so they cannot tell which hash to remove.

**Fix.** The client finds the erased labels' hashes in the dataset's lists, and sends a salted digest of each. The erasure removes those hashes, and the dataset keeps the digests. A later add's lists lose the same hashes before they are compared, so a nightly script may give its list with or without the rider. No job or result gets the digests.

**Cost.** A later result no longer leaves that card out of plain files. That is so for every other erased rider too. Results that were made before the erasure keep their hashes.

**Tests.** `test_a_filter_keeps_no_hash_of_an_erased_label` and `test_an_add_may_repeat_a_list_with_or_without_its_erased_rider`.

Two kindred traces are by design. The salt lies in the ledger while the dataset exists, since every add needs it. With a key, a row that an add left out keeps only its card, key and time, so an erasure by another column does not find it.
