# The refresh on a few dozen separate machines

## The question

[On 499 machines](raw-taps-on-499-machines.md), most time went to things that one host cannot show: late relays, steps that wait for a machine with a slower processor or a busy tunnel, and a recovery that stopped everyone. Their remedies have run only in the simulator and on loopback. Before hundreds of machines are borrowed, we need to know:

1. Do they work at all over a real network, with clients that go through the leader?
2. With the same load a machine as 512 have, which phases have gained on `fe49e0b7`, and which have not?
3. What does a killed machine cost in the middle of a fit?

The mesh begins above 32 workers, and the leader and the ledger's hosts are spared from 64 on. So the smallest cluster that answers this has about 70 machines of one core, after a rehearsal on eight.

## The runs

Seventy one-core VMs and a client of four cores held 762 million taps of 9.5 million cards, which is the load a machine that 499 had. Their network is tunnelled through their own cores, and their processors may differ by twice. `benchmarks/separate_machines.py` ran all steps on `39b1c54e`, and then on `fe49e0b7`, on the same machines. So the runs did not alternate. The generator writes 35 files a week, so half of the machines had all the input. Every total equalled the generator's.

| Seconds of every run | `fe49e0b7` | `39b1c54e` |
|---|---|---|
| Add eight weeks | 32.0 | 29.0 |
| A cold fit of the dataset | 14.3, 12.6 | 14.5, 12.7 |
| The refresh | 18.3, 17.2, 15.6 | 23.0, 13.7, 15.7 |
| Its export, through the client | 1.9, 1.8, 2.5 | 3.2, 2.7, 2.7 |
| A question without riders | 12.0 | 12.6 |
| Eight at once | Not run | 28 to 60 |
| A cold fit of the files | 26.6 | 38.0, on 35 blocks |
| The dataset's fit, with two machines killed 2 s apart | 31.9; one of them led | 24.2; neither led |

The new fits of the dataset were 0.16 to 0.2% below the old ones. The result of the new run with failures was verified, to a relative 1.1e-9, in 26 s.

## The answers

1. **Everything works, and almost nothing has gained.** We had expected the refresh to take about 0.6 of its time, since opening and writing take half the processor time. But here a node opens its block in 0.5 s, so that was never the cost.
2. **The best refresh, by its trace:** starting and listing 1.1 s, the add's shuffle 1.7 and its write 0.6, listing again 0.5, opening 1.3, building 0.9, the warm check 0.8, training 2.1, saving 0.7, and the export 2.7. The median node opens for 0.5 s and trains for 0.7, and the slowest for 1.2 and 1.4. So each phase costs its slowest machine, and about 0.5 s of calls. Fewer barriers would gain more than quicker kernels. The first refresh was slower in both its load (10.5 s) and its fit (7.7 s), and we did not find out why.
3. **The export has become slower,** by 0.8 to 1.9 s. A node renders in 0.08 s, so the time is the client's, which now also fetches the result's sums and compares them.
4. **Counting cells did not help.** A node counts in 0.3 s, but the 43 blocks then spend 2.9 s in gathering each other's tables. Those are dense, so their bytes do not fall with a node's rows. They should be summed in the tree, or sent sparse. And eight questions still ran in turn.
5. **Two kills cost 11.5 s,** against an aim of 8 for eight. They came in the search, before any block could go on alone. Recovery took 7.4 s, and the slowest block's training then 5.9. The old run cost 19 s, but lost its leader too, so the two cannot be compared.
6. **The fit of the files got half of the machines.** It began just after the eight questions, and a large job leaves room for 30 s after small ones have run side by side. That is by reading the rule; the job does not say so. Its shuffle took 16 s, as the old load did in all.

A run on hundreds of machines should wait until 3, 4 and the barriers of 2 are mended. This one cost 16 core-hours, with its rehearsal. The rehearsal lost six minutes to a machine whose share of the input was empty, for which the job rightly waited.
