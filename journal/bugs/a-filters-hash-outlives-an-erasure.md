# A filter's hash of a rider outlives the rider's erasure

Status: open.
Cases: none

**Found by** reading, while listing the places where a label can lie.

**How it shows.** A dataset was begun with `--leave-out card=FILE` or `--where card!=...`, and one of those cards is erased. The label goes, but the filter keeps its hash of 64 bits, which has no salt. Every result records that filter. Whoever has a result can test a guess, and the manual speaks only of salted hashes.

**Cause.** The filter must go on leaving the card out of plain files, which know no erasure. The nodes have only the erasure's salted digests, so they cannot tell which hash to remove.

**Not tried.** The client could send the pruned lists. A nightly add that repeats the option would then differ from the stored one, so that comparison would have to change too.

**Test.** `test_a_filter_keeps_no_hash_of_an_erased_label` in `tests/cli/test_erased_spellings.py`, which is expected to fail.

Two kindred traces are by design. The salt lies in the ledger while the dataset exists, since every add needs it. With a key, a row that an add left out keeps only its card, key and time, so an erasure by another column does not find it.
