# When to stop

The rule reads the center's loss on a fixed sample, since scoring a version costs a pass and a save. It was wrong
three times.

| Rule | How it failed |
|---|---|
| The last third of the rounds gained under 0.1% | On the cluster it stopped at 0.294, where 0.329 was reachable. The step was still large, and noise had made a plateau. |
| The same, counting only rounds after the step reached its least | With a window of two rounds, it stopped on the bike trips at rank 32 with 1.1% (`elastic`) and 2.4% (`average`) still to gain in 200 synchronous passes. |
| Also under 0.01% a round | One run of six still had 1.3% to gain. And `average` ran 1,000 exchanges for gains of under 0.0005% each, since its window kept growing. |

The limit is now 0.005% a round, which is 1% in 200 rounds even if the gains never fall, and the window is at most
60 rounds. On the generated tensors of four modes the last stage takes 5 to 7 rounds, and with three large modes 23.

No rule of this kind sees beyond a saddle. Before reseeding existed, `sync` once gained 0.0002 in four passes at
0.3175, and then rose to 0.3232. Only `elastic` searches for such exits.

A review found a fourth case. With `--period 10 --batch 32`, a small tensor stopped 10% short, and with
`--period 1 --batch 1` it diverged: a few slices' counts replaced the whole center, so no step was ever small.
A period now counts in proportion to its length, and both end within 0.1% of the default's fit.
