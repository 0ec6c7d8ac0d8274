# A warm start put a rare new label on other cards

Status: fixed.
Cases: none

**Found by** trying what [an earlier entry](a-warm-start-put-a-new-fare-on-other-cards.md) had left untried. Six of 1,500 cards move to a new fare, which has 0.4% of the taps, and the rank has a component to spare.
A warm start put 99% of that fare on other cards, and a cold fit next to none. Their fits were 0.3842 and 0.3863.

**Cause.** A trial's random splits seldom part out so rare a label.

**What failed.** Lowering the limit for newcomers from 0.5% to 0.1% misplaced 66%, 0% and 99% in three seeds. It would also let a worse trial redraw the patterns in any week with a small new station.

**Fix.** Under 0.5%, each trial begins with one more component that holds just the new labels, and keeps it only if it survives the merging. At first the head start was also shortened by their share, which [redrew other patterns](a-small-new-station-redrew-patterns.md) and is gone. The table is from before that; only six cards were measured again, with three seeds, and none misplaced the fare.

| Seeds of six that misplace the fare | Before | After |
|---|---|---|
| Six cards | 6 | 0 |
| Three cards | 6 | 1 |
| Two cards | 6 | 6 |

Beside an ordinary new station with 0.4% of the taps, all six seeds kept their similarities to four digits.

**What stays.** Two cards' fare does not displace an earlier pattern. A cold fit had already misplaced that of three cards. Only the annealing search gets the extra component.

**Test.** `test_a_new_fare_of_six_cards_is_put_on_those_cards` in `tests/cli/test_small_shares.py`. It replaces a test that asked for the lower limit.
