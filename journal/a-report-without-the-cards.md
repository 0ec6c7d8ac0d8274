# A report that reads no card

**The problem.** `report` took 10 to 17 s for a result of 68 million cards, on eight cores. It was over a quarter of the weekly script, and no benchmark timed it.

**Where the time went.** It decoded all 8.7 GB of the cards' factor for three figures a component: its members, its heavy cards, and their share. Without any cards it still took nearly 3 s, most of it for the index of 12,000 stations.

| Option for the cards | Outcome |
|---|---|
| Count faster | It still reads 1.7 GB from the disk and decodes it. The count is now made in pieces that stay in the cache, but that leaves 14 s of a core. |
| Count on the client as the files arrive | It would decode the same, beside the export. |
| **Count on each node, in the columns that it is about to write** | Chosen. The figures of parts add up, and one function serves the nodes and the client. |

They go into the `spread` of `result.json`, where `strip` and `erase` already kept them. A result without the cards does not get them. An earlier release's result, a signed factor and any other private mode are still read.

The rules on riders see the same members and heavy cards as before. `effective` is now the one from the version's norms, which differs by rounding. A report no longer notices a damaged file of cards, which `verify` does.

In the rest, the index made a NumPy call and three escapes for each of its shares, and one call of `pa.array` imported pandas.

| Seconds, on three cores of a busy machine | `94699a4e` | After |
|---|---|---|
| 680,000 cards, from the same files, with the same page byte for byte | 3.1 (at `c34cfd08`) | 2.2 |
| The same files linked a hundred times, and so in the page cache | 8.2, 7.9, 7.2 | 6.3, 6.7 |
| The same, exported with the counts | | 2.2, 1.6, 1.5 |

What is left does not grow with the cards: imports, reading the sums three times, the changes, and the page.

`benchmarks/refresh.py` now times the report after each refresh. `test_a_report_reads_no_card_and_says_what_the_cards_do` holds the two ways equal, after a cold and a warm start.
