# Telling a copy where equal rows are usual

**Problem.** With `--equal-rows-are-usual`, an overlap was found by counting the rows that two files have exactly as often. [Three rounds](bugs/an-export-counted-twice-where-equal-rows-are-usual.md) added shares, points and exceptions, and each tester found another overlap that counted twice: one with 3 to 8% late taps, one of four hours, one in three files, one beside another feed, one with few distinct rows, and any with values.

No rule can be certain here, since a tap that comes again and a second tap have the same cells.

| Option | Outcome |
|---|---|
| Ask whenever two files share an equal row | Certain, but it asks every night that has a late tap. The word that ends it is the option itself. |
| Ask whenever two files fill the same hours | Certain for all but a small overlap. But it asks about every export in several part files, and whoever answers for good has no guard left. |
| Ask if one file has every row of the other at least as often | It passes a copy that has lost one tap, and refuses two busy feeds of which one is a fifth larger. |
| Pearson's chi-square of the two files' counts | Chosen. The first three were only reasoned about. |

**Why.** Given each row's total, different taps fall on two files as by a coin, whatever the stations' rates are. So the statistic is about its degrees of freedom, and larger if the files differ in kind. A copy with a share λ of late taps has about λ/2 of that. It is a sum, so the ranges add it up, and one bound replaces the shares and the points.

- It is taken for each quarter of an hour in which the smaller side has 70% of the larger's rows. So late taps stay out, and a short overlap is not drowned by its day.
- A day is refused if the statistic is under 0.4 for a degree of freedom, and Chernoff's bound for chance is under e^-12.
- Whole counts agree by chance more often than the continuous law says. Adding cells² / 4 rows makes the bound of an exact copy ½ ln(1.47 n) for a cell of n taps, where the binomial has ½ ln(1.57 n). So no least number of rows is needed.
- A value is part of the row. Two tables of counts then look alike only if over 83% of their cells have the same value.

**Two exceptions stay.** A writer that sorts its rows and deals them out in turns, as Spark's `repartition` does, is no coin either. Its files differ by at most one, and both ways in over a twelfth of the rows. That is judged over all days of the pair, since one day of 15 rows says too little. And if five or more files have a like count of a row, only their sum is compared, since neighbours among 200 dealt files are nearly equal.

**Measured.** `tests/cli/test_random_feeds.py` deals five ordinary kinds of night and six overlaps, for dates, hours and minutes, with and without values. The old rule failed five of its six seeds. The new one passed 36, and all 28 cases of an earlier tester's list. No time was measured.

## What a new tester found

A model-run test of `1493739c` had four finds. The rule before had been right on three of them, so my seeded feeds had been too tame: all were busy, had at most three files, and no zeros.

| How it showed | Cause | Fix |
|---|---|---|
| One of five depots sent a day again: 120,000 taps for 100,000. | The exception for five files also left out stored ones. | It holds only within an add. Each new file meets each stored one, up to 256 pairs for a row. |
| Half of a day with cards and dates, and then all of it: 30,000 for 20,000. | The sides were not alike in size. | The old rule is back beside the new one: 80% of the smaller side's rows, exactly as often. So one statistic did not suffice. |
| A day with cards came again with a tenth corrected, and counted twice. | A corrected row differs both ways by one, as dealt rows do. | Where most rows come once, dealt files must differ in a seventh. A fifth refused exports in four parts. |
| Two tables of counts with zeros at night were refused every night. | The zeros agreed, and quarters in which no row agrees are not in the sum. | Rows of value 0 are left out. |

Each has a test at the end of `tests/cli/test_known_files.py`. Tables whose nights agree in another value can still be refused.

**What cannot be told.**
- Tables without dates. Two days of the same commuters are equal, which is why their owner says the option. Only a file with the same bytes is refused.
- An overlap without a whole quarter of an hour, or with under about eight distinct rows a day. It takes more with late taps.
- A copy in a file that has over 40% of other taps at the same stations and quarters; or one of five or more busy part files that comes twice within one add.
- Rows that were dealt to a dozen files which come in separate adds, or that several writers dealt in turns, can be refused. `--allow-overlap` passes them.
