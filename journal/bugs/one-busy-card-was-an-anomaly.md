# One busy card was an anomaly

Status: fixed with a mode of cards (K9), but for a second card at one label. Without one it is open (K8).

**Found by** the calibration on `generate --kind lines`.

**Cause.** A fit counts its busiest cards at each label, and `changes` asks a move to exceed that. `anomalies` used neither that count nor one of its input.

**Fix.** `api/busy_cards.py` takes a cell off the list if one card can have made a third of its move, and the rest is under four deviations. A fall is held against the earlier fits' counts. Only if a rise within one card's reach is listed is the input summed again: by card at those labels, and then the very busy cards by label and weekday. So a week without such a rise costs nothing, and one with it another pass over the input.

**What failed.** With a card's whole week as the bound, a card that is always busy would hide one day's concert, and it did hide a holiday. A day now goes by the card's busiest day, and a shift that most labels share stays listed.

A model-run test of d5f79e7e found two more faults. A card that was as busy in both weeks hid a third of its station (v2-1), so only the difference between the two sides' busiest counts now, and a fall beside such a card sums the input again too. And a gateway refuses an analyst's filter on a few cards, which passed for "no busy card" (v2-2). All cards are then summed by label, if that takes under 16.7 million cells. With more, the cell stays listed.

A later model-run test found that a steady card which is busy only at weekends hid a Wednesday's rise of 130% (v4-3). A day's rise was held against the card's busiest weekday, less a seventh of its earlier week, which guessed that its days were alike. That guess is gone. A card now explains no more than it has on that very weekday, and no more than its whole count has grown. The price is that a card which only moves to other weekdays is listed. Riders can still move as a card does, so a note names each move that is taken off the list, with its figures. Our first try read the wrong days, since a margin has only the weekdays that it met.

**Open** (v4-4): beside a steady busy card, a second one that comes to the same station is listed. A fit keeps only the busiest count at each label, so two steady cards look like one steady and one new. To excuse the second would hide real rises, and we chose to list it. `test_a_second_busy_card_is_no_anomaly` is an expected failure.

**Without a mode of cards** nobody counts them. We worked through three ways, and built none.

| Option | Why not |
|---|---|
| Count them in the readers | Every fit of files without cards would decode its costliest column, and the counts would pass through the ledger with their labels. |
| Sum the input by card at the export | It is a second read, and an export may have no input. |
| Never list a move that one card could make | No station that moves by under 15,000 taps a week could be listed. |

The earlier figures of 8% and 6% were of 100 weeks. On 300 others, [the guess from the sums](../comparing-counts.md#cards-that-the-modes-leave-out) lists something in 3.7%, 2.0% and 3.3% of weeks, after seven, three and one. Most of those have a generated card with over 15,000 taps a week. Raising that bound to 50,000 gave 3.3%, 1.0% and 2.7%, which did not pay for the lost power.

**Test.** `test_one_busy_card_is_no_anomaly` and those after it. `test_one_busy_card_is_not_listed_without_a_mode_of_cards` is an expected failure.
