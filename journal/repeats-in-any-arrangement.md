# Repeats in any arrangement

The check for repeats took its facts from the first or the kept rows, so [a filter](bugs/filters-hid-repeats.md) or [an order](bugs/the-first-rows-chose-the-id.md) changed its verdict. Only the chosen options were built.

## Which column is an id

| Option | Verdict |
|---|---|
| Judge it in the sample of whole rows | In a sample of 1%, a card that taps twice looks unique. |
| Judge it among the kept rows | At one station, so does any card. |
| Sample each column's labels, and the rows, by their own hashes | Chosen. Both counts are of all rows read, in any order. About 65,000 are sampled. |

Uniqueness is counted within each file, since many feeds begin their numbers again each day. So the cut can still cause a refusal: in files so small that each card occurs once, companions look like repeats.

## A file's kept rows

Carrying them through the shuffle would make each block's receipts grow with the files. The load knows only the total of dropped rows, so any file that could be over 0.1% is sampled, and the sample counts its rows. A filtered fit with a few equal rows therefore reads those files once more.

## Cost

Processor time of the check for 3.4 million generated taps with 1% repeated, on one thread of a shared machine, in ns a row. A fit with a key, or without equal rows, pays nothing.

| | e85b66e | Now |
|---|---|---|
| Card, station, hour and fare | 396, 436, 436 | 771, 753, 673 |
| Station and fare, whose cells are crowded | 734, 690, 740 | 1,499, 1,645, 1,593 |

Every cell is now hashed, and a crowded piece is read to its end before it is sampled again.
