# Where a small fit's time goes

The worry was that start-up, polling and fixed waits would use up the 5 s allowed for 3 million nonzeros. On a machine with a load
of 90, a fit of 15,000 nonzeros took 2.5 s, which seemed to confirm it. On a quiet one it takes 1.2 s.

The steps of `elastic_cp.fit`, timed one by one at commit `8105c82`, on 8 quiet vCPUs of an AMD EPYC (Zen 4) at rank 32. Milliseconds, mean of two runs:

| Step | 15,000 nonzeros, 2 nodes | 3 million, 8 nodes |
|---|---|---|
| Import the command line, launch the nodes' parent | 115 | 125 |
| Import the client, while the parent imports the node | 205 | 190 |
| Wait for the nodes to listen and join | 120 | 145 |
| Submit, list and load | 105 | 205 |
| Train | 440 | 860 |
| Save, notice the end, export | 75 | 95 |
| Stop the nodes | 25 | 55 |
| The interpreter's own start and exit | 105 | 90 |
| Whole process | 1,175 | 1,745 |

About 0.55 s is imports and interpreters, mostly NumPy, Arrow and Typer, and the two large imports already overlap
(starting-nodes.md). No step is a fixed wait. **Nothing was changed.** Two options were left unbuilt:

- Launching the parent before Typer is imported could save 0.1 s at most, and needs the arguments parsed twice.
- Fitting small inputs inside the client would save most of the 0.55 s, and be a second path without saved versions.

## What the timings showed instead

docs/performance.md has the figures.

- **Training sets a small fit's time,** and it varies with the seed: 0.8 to 1.4 s on 3 million nonzeros, in 27 to 41 exchanges.
- **The check is slower than the job.** A full-size fit with `verify` ran past a 7-minute limit twice, and looked like a missed target.
  Timed alone, the fit took 75 s. `verify` kept few of the 32 cores busy; it is threads in one interpreter.
- **Listing takes 8 s at full size,** a ninth of the job, for about 840 files out of the page cache. `list_files` describes them one after
  another on one node. It was not profiled, and is the first thing to try.
- **More nodes can be slower.** 30 million nonzeros are fastest on 8 cores, yet `sizing.ROWS_A_NODE` gives them all 32, at a cost of about 1.2 s.
  The constant was left: 3 million nonzeros were not timed on fewer than 8 cores, so the better rule is not known.
- **Stopping early has a price.** Since `first-complete` the full-size job makes 16 to 20 exchanges where it made 42, and one seed in three on
  300 million ends 1.4% lower. The suspect is the rule that ends a dear search at its first failure. That was not confirmed.
