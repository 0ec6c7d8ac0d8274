# A warm start puts a rare new label on other cards

Status: open.
Cases: none

**Found by** trying what [an earlier entry](a-warm-start-put-a-new-fare-on-other-cards.md) had left untried. Six of 1,500 cards move to a new fare, which has 0.4% of the taps, and the rank has a component to spare.
A warm start put 99% of that fare on other cards with each of three seeds, and a cold fit none. Their fits were 0.3842 and 0.3863. At 0.2% the cold fit misplaced 99% too.

**Cause.** Under 0.5% a new label does not lengthen the search, which ends after nine trials.

**Tried.** With the limit at 0.1%, three seeds misplaced 66%, 0% and 99%: two searches still ended after nine trials. That is no fix, and any week with a small new station would pay for it, so it is not in.

**Test.** `test_a_rare_new_label_is_a_newcomer` in `tests/cli/test_small_shares.py` is expected to fail. It asks the rule, since a search may find the label by chance.
