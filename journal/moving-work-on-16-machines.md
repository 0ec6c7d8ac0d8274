# Moving work on 16 machines

**The question.** Do a slow machine, and machines that vanish every 4 s, cost a full-size job as little as they cost a small one? And does the quicker giving up stay quiet on full links?
One machine cannot tell: its blocks are a hundredth of the size, they move without a network, and its machines have one node each.

**The answers.** A machine at a twentieth costs a dataset's fit about 5 s. Four machines that vanished cost it three times its time, and no rows. Nobody was wrongly given up.
The first visit also showed that clean fits moved work for nothing, which no small run had.

## The method

As [before](raw-taps-on-16-machines.md#the-method), with 5.4 billion rows. A slow machine's nodes were stopped for 80 or 95 ms of every 100. A vanishing one was cut off and killed, and came back empty under a new name.
**Each case ran once,** and every total was exact. `verify` and 6a687fa were not run. On both visits some VMs lost much of their time to other tenants, so no run is really clean.

## The first visit

| Seconds | | |
|---|---|---|
| Files | 85.0 | A VM at about 40% had its own files and a full share of the blocks. The others had read theirs after 30 s of 56. |
| Files, 1 Gbit/s | 81.6 | No stall |
| Adding eight weeks | 117.4 | Most had written after 18 s of 63. Two machines take 6.5 GB of copies against a mean of 4.4, and one of them was slow. |
| A cold fit of them, twice | 26.8, 29.8 | Each moved work for over 3 s, by paces left from an earlier job, and trained no faster |
| A fifth from the start; a twentieth from training | 29.9; 41.0 | |
| Four machines vanish, 4.4 s apart | 81.9 | Empty newcomers got the lost blocks, and took up to 27 s to open one |

[Dealing](dealing-ranges.md) now waits until it pays, and [lost blocks go to holders](machines-that-go-and-come.md#a-load). The copies stay uneven, since 16 machines do not divide into triples. A machine at 40% still gets a whole share of a load.

## The second visit, at 52159b93

| | Seconds | Load | Search | Train | Save | Export |
|---|---|---|---|---|---|---|
| Files | 38.6 | 26.7 | 2.4 | 4.1 | 1.4 | 3.1 |
| Files, 1 Gbit/s, where [one machine could hardly send](losses-on-full-links.md#a-machine-that-could-not-send) | 79.7 | 53.5 | 2.3 | 4.0 | 2.7 | 15.7 |
| The dataset, cold, after an add of 48.7 s | 22.0 | 7.2 | 2.7 | 4.7 | 1.7 | 5.0 |
| The same three weeks later, with a twentieth from training | 25.9 | 4.7 | 1.9 | 7.2, and 5.1 to move | 1.2 | 4.4 |
| A refresh: the add with its drop, and the fit | 12.2 + 19.0 | 5.3 | 1.0 | 4.5 | 2.0 | 4.9 |
| The next | 8.9 + 16.9 | 3.3 | 1.0 | 3.9 | 1.4 | 6.0 |
| At 1 Gbit/s | 14.3 + 31.1 | 5.1 | 1.2 | 4.1 | 3.0 | 16.3 |

No clean job moved work. The slow run's ratio of 1.18 flatters it, since its other phases were quicker: it lost 7.6 s in training, which would be 1.35. The vanishing was not run again.

The export is bound by the client: 2 GB for 68 million cards. At 1 Gbit/s it and the add's bytes alone need 26 s of the refresh's aim of 30.
