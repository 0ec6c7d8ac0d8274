# Generating raw taps

**The problem.** The weeks of counts are drawn cohort by cohort, so they come in order of rider. A feed comes in order of time, and sorting a day of 100 million rows is neither parallel nor bounded.

**The design.** Draw the other way round. A day's taps a second are Poisson, which numbers the transactions in order of time with no sort. Given its hour, a tap draws a pattern, and given that, a card, a station and a fare.
A card's two patterns are the last digits of its number in base 24, so a follower of a pattern is drawn without any table of cards. Every draw is a hash of the transaction's number.

We first planned a random stream for each batch. A delayed row then needs the earlier batch drawn again, at twice or three times the cost, or a stream of its own, which makes the true tensor depend on the shares of trouble.
With hashes only the delayed taps are drawn again, and a feed without trouble is an exact control for one with it. Rows that are delayed past the last day get files of their own, so that weeks can be generated one by one.

**Figures,** on three cores of a busy machine, one run each:

| Run | Result |
|---|---|
| `--riders 3000000`, Parquet | 51.0 million rows in 7.3 s: 0.40 µs of a core and 11.7 bytes a row. Three billion would take about 40 s on 32 cores if threads scale (extrapolated). |
| `--riders 1000000 --format csv.gz`, with trouble | 16.7 million rows in 10.6 s: 1.7 µs and 23 bytes a row |
| One part in 500 of 40 million cards for 8 weeks | At most 580 MB for three threads |
| 200,000 cards, 500 stations, two weeks | The fit's total is the 6,799,138 taps that were announced. Fits are 0.196, 0.362 and 0.364 at ranks 6, 24 and 32, so they level off at the 24 planted patterns. |
