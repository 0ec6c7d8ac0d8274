# Raw taps on 499 machines

**The question.** Do 5.4 billion raw taps load, and refresh, on 512 one-core machines, and what bounds them there?
One machine cannot tell: 512 nodes on it share 32 cores, one file system and no TLS, and its disk holds half of the rows. Sixty-four machines have an eighth of the files and of the holders.
Only 500 machines were to be had, so 499 hold the rows and one is the client.

**The answer is still open, because the cluster never formed.** In six minutes no node learned of a leader, and no job ran. That cost 127 core-hours, a third of them because the script went on after its wait had failed.

## The cause

Each machine asked the ledger from three places, and each of those asked every member once one was late. A call was given up after 10 s, with its handshake, and the next began another.
So the three one-core hosts worked on handshakes whose callers had left. We infer this from one host's log and from the run below; the other two hosts' logs were too large to fetch.

`benchmarks/ledger_crowd.py` repeats it on one machine, with three hosts on one busy core. Each figure is one run.

| | 100 machines | 500 machines |
|---|---|---|
| Before | 6.4 s | None answered in 40 s |
| A handshake outlives its call, and later calls wait for it | 6.9 s | None answered in 70 s |
| And chores ask one member, and rest in proportion to the ledger's slowness | 1.5 s | 7.9 s |

We expected the first change to be enough. It was not, probably because requests that time out still end their connections. The second was not measured alone.
**The mended code has not run on hundreds of machines.** It started 64 in 6 s.
