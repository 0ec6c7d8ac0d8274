# When to stop

Superseded by [one stopping measure](training.md#one-stopping-measure).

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

## Saddles: waiting for growth

After the faults of [heavy-slices.md](heavy-slices.md) were cured, audits still failed now and then, always alike. The further
passes gained nothing for 5 to 80 passes, and then a small component grew by a third or more and took over a pattern. The loss
cannot show that coming, but the components' counts can, and the controller already has them. In 32 runs of `sync`, the four that had
over 1% to gain all stopped with a component growing by 0.4 to 1.2% a round.

In one process, 16 seeds unless stated. Each cell is the largest further gain, and the mean exchanges.

| Case | No wait | Wait above 0.3% a round | Above 0.15% |
|---|---|---|---|
| `sync`, heavy label | 1.72%, 33 | 0.12%, 43 | |
| `sync`, stand-in | 1.47%, 31 | 1.47%, 35 | 1.03%, 51 |
| `average`, heavy label, 8×2 | 1.79%, 44 | 1.79%, 45 | 0.12%, 51 |
| `elastic`, heavy label, 8×2, uneven speeds, 24 seeds; the worst 512th | 34%, 51 | | 16%, 61 |
| `elastic`, heavy label, 16×1, uneven speeds | 0.09%, 23 | | 0.06%, 37 |
| `elastic`, stand-in, 16×1, uneven speeds | 0.02%, 22 | | 0.01%, 29 |

The guess was that `elastic` would never need the wait. A cluster run on 8×2 disproved it, with 0.18% to gain overall and 36% on one
512th. With private rows it bought nothing, and steps that miss blocks make the counts jitter, so there it was off. The baselines paid
for it in time to their own stop, which flatters `elastic` in comparisons of whole fits. Times to 1% did not change.

### Noise counted as growth

That rule looked at one round. With mini-batches, noise lifts one of 32 components in nearly every round, and `sync --batch 120000`
never stopped. Long runs were recorded in one process, and each rule was replayed on the same records. Each cell is the mean exchanges,
and the largest gain that the probes showed in the rest of the record (110 to 300 exchanges in all).

| The wait lasts while a component | `sync --batch 120000`, 30 million, 5 seeds | `sync`, the same | `sync`, heavy label, 16 seeds | `sync`, stand-in of 3 million, 16 seeds |
|---|---|---|---|---|
| (No wait) | 68, 0.01% | 27, 0.01% | 30, 0.82% | 26, 1.65% |
| Rose 0.15% in the last round | never | 42, 0.01% | 48, 0.09% | 52, 1.63% |
| Rose 0.5% in the last round | never | | 30, 0.82% | 26, 1.65% |
| Rose 0.15%, and faster than before | never | 27, 0.01% | 38, 0.82% | 28, 1.65% |
| Rose 0.15% a round over the window, net | 105, 0.02% | | 52, 0.09% | 57, 1.63% |
| Rose 0.15% in each round of the window | 74, 0.02% | 42, 0.01% | 48, 0.09% | 52, 1.63% |
| Rose 0.15% in each of the last three | 71, 0.00% | 33, 0.01% | 48, 0.09% | 52, 1.63% |

So on the small tensors the growth is real, and the wait is as long as it was. No rule caught the run with 1.63% to gain, nor one of 16
runs of `average` (heavy label, 8×2) with 1.04%.

`elastic` kept the rule of one round. On the heavy label, 8×2, with uneven speeds, three rounds saved nothing (62 exchanges against 61),
and left over 25% to gain on some 512th in 4 of 48 runs. **One round still did in 2 of 48** (28% and 29%, with 0.26% overall).

## Saddles: settling with momentum

The wait (last at commit `a9777e4`) was worse than it had looked. Audited by 512ths as well, 6 of 30 runs of `average` on the heavy label at
8×2 were wrong, with up to 64% to gain on one. So were 1 of 48 of `elastic` there, and 1 of 40 of `sync` on the stand-in. And with uneven
speeds `elastic` mostly waited for noise: Train took 64 steps on average, and often ran into its bound.

A survey at each stop showed two kinds of saddle. In one, two components hold the same pattern, and one of them drifts off to a pattern of its
own, for a gain of over 1%. In the other, a mixed component hands one of its patterns to a neighbour, for 0.2 to 0.6% overall and far more on that
pattern's riders. The loss stayed flat for 10 to 150 passes before either.

| Option | Verdict |
|---|---|
| Go on if a survey finds a spare component | It misses the second kind. And most runs of `sync` have one, which nearly always stays put. |
| Give the baselines the search | Not built. They would be partly another method, and `elastic` has the search and still failed. |
| The check of `tied`: 200 passes, taken back | Not built. It is the definition itself, but makes a fit 5 to 15 times as long. |
| Passes of `sync` with momentum (kept) | From nine such stops, a momentum of 0.97 brought on in 10 to 40 passes what plain ones did in 20 to 170, in eight. The ninth went another way. 0.9 was a little slower. |

Whole passes have no noise, so the components' counts are a sharp signal there: at an optimum they move by a ten-thousandth a pass. Rules were
replayed on records of 100 such passes, 48 seeds each. Each cell is the mean passes, and the largest gain in the next 40.

| No count varies by over | `average`, heavy label, 8×2 | `sync`, stand-in | `elastic`, heavy label, 8×2, uneven |
|---|---|---|---|
| 0.5% in 6 passes | 18, 2.81% | 33, 0.00% | 9, 0.01% |
| 3% in 10 | 17, 2.81% | 23, 1.02% | 11, 0.00% |
| 1% in 10 | 21, 0.01% | 35, 0.01% | 12, 0.00% |
| 0.5% in 10 (about what is kept) | 26, 0.01% | 41, 0.01% | 13, 0.00% |
| 0.5% in 20 | 37, 0.00% | 58, 0.00% | 23, 0.00% |

The first version passed that replay and **still failed 2 of 8 hard seeds** of `sync`, each with 1.4% to gain.

- In one, the way out began with entries that were nearly zero. They grew unseen for 35 passes with momentum, and for 160 without. With the rows
  blurred once, by 2%, the counts moved within 10. So every pass now starts blurred. On 16 hard seeds, 0.3% and 1% left at most 0.3% on a 512th;
  3% moved the optimum itself, and left 13%.
- In the other, a drift turned round just when the allowance had grown to 1.4%. It doubled every 40 passes, and now every 80. A fixed bound on the
  passes could end a fit in the middle of an escape.

A warm start had never been audited from a result that does not fit. From the fit of an unrelated stand-in, **7 of 24 runs of `elastic` were
wrong**, with up to 1.35% overall and 103% on a 512th. It has no search, so it now settles too. The weekly fit must not pay for that: next week's tensor gains
0.02% after the first round, and one with a single changed component 1.5%. The first round is left out, since three new stations of 60 gained 1.2% in it.

On the tests' planted tensor, 6 of 200 baseline fits had 13 to 20% to gain, and now none has 0.3%. The docs of commit `55dcf9d` have the audits on
new seeds and tensors, and the price: the baselines take longer to their own stop.

## Saddles: the search is not enough

A cold `elastic` fit with private rows did not settle, on the guess that its search clears the saddles. That held for the tensors that it was tried on.
On a new one (`heavy-label --seed 23`, 16×1, uneven speeds), **5 of 96 runs were wrong**, with 27 to 35% to gain on a 512th and 0.10 to 0.24% overall. All
were of the second kind: a component grew by a third or more, within 10 to 80 passes.

| Option | Verdict |
|---|---|
| Settle only if the counts drifted in Train | No signal. One wrong run drifted 0.19% a round, and right ones up to 2.4%. |
| Settle only if the last survey had a cheap merge or a good split | No signal. The wrong runs had merges of 146 to 170 and splits of 81 to 97, like the rest. |
| Settle after Train, like the others | Not built. It takes 14 or more passes over all the data, at 2.4 s each at full size, and further copies of the private rows. |
| Settle before Train, on the explored sample (kept) | It takes about 22 passes of the sample, and Train falls from 7 to 9 rounds to 3. |

The doubt was whether a sample has the same saddles. So the same tensor was also fitted with a sample forced to 25 nonzeros for each entry of the shared
rows, a quarter of the least that is ever used.

| Same seeds, before and after | Runs | Wrong | Worst 512th | Mean rounds of Settle, and of Train |
|---|---|---|---|---|
| No sample, before | 96 | 5 | 35% | 0, 8.7 |
| No sample, after | The first 60 | 0 | 4.4% | 22.5, 3.0 |
| Forced sample, before | 48 | 1 | 29% | 0, 6.4 |
| Forced sample, after | 48 | 0 | 4.4% | 24.9, 3.0 |

The price, as the median of three seeds of the whole command on 8 cores:

| Tensor | Seconds before | After | Exchanges before | After |
|---|---|---|---|---|
| Stand-in, 3 million | 1.48 | 1.61 | 21 | 33 |
| Stand-in, 30 million | 2.36 | 2.51 | 22 | 38 |
| Three large modes | 2.9 | 3.5 | 48 | 64 |
| Bike trips | 2.2 | 2.5 | 250 | 314 |

The bike trips hold fewer than 32 clear patterns, and settle for about 240 passes, until the allowance has grown.

**One wrong stop remained**, in 63 runs of `average` on that tensor at 8×2 (seed 110): 45% on a 512th, and 0.15% overall. The guess was that the blur had
made a saddle stable. But a second spell of momentum without blur left the counts still to 0.01%, and the audit still found 46%, after some 70 passes.
That spell costs 10 or more passes, and was not kept.

## Saddles: the blur closes a way out

The guess was right, and its test was not: with no blur at all, the way out is only slow to begin. From that stop, the widest range of a count in each 10 passes was:

| Blur | Passes 20 | 30 | 40 | 50 | 60 | 70 |
|---|---|---|---|---|---|---|
| 0.2% | 0.17% | 0.05% | 0.04% | 0.03% | 0.01% | 0.02% |
| 0.1% | 0.23% | 0.15% | 0.20% | 0.45% | 2.1% | 17% |
| 0.05% | 0.22% | 0.18% | 0.41% | 1.4% | 12% | 10% |
| 0 | 0.14% | 0.07% | 0.27% | 0.28% | 0.74% | 3.3% |
| 0.02% or 0.1%, five right runs, the worst | 0.22% | 0.06% | 0.02% | 0.01% | 0.01% | 0.00% |

| Option, for `average` on that tensor at 8×2 | Result |
|---|---|
| One spell with a faint blur and a tight allowance | Right on 6 seeds, in 124 exchanges on average. But it changes the path by which a baseline reaches 1%. |
| The usual spell, and then the faint one | 96 exchanges. **1 of 87 wrong**, with 26%, on a seed that had been right: the faint blur led it to the brink of a way out that the audit took at its 190th pass. |
| A negative blur, to push such a fit over | From −0.05% to −0.5%, both seeds came to rest. |
| Usual, faint, and usual again (kept) | 108 exchanges, and none of 183 wrong. On the 96 seeds that were not tuned on, the single spell took 67 and was wrong twice. |

We had meant this for the baselines alone, but `elastic` on 8×2 then left 78% in 1 of 48 runs. With the three spells, none of 96 did. The default fit keeps its single spell, on which no wrong stop is known.

## The tied rule

It reported convergence 14 to 20% short, and was taken to be hopeless. It was under-tuned. Its least step was 1/16 for any number
of workers, so a period moved a replica eight times as far as an exchange pulled it in. The stand-in of 3 million, 16 workers, 8 seeds,
against a reference of 3207:

| Period, in passes | First step | Least step | Mean fit | Exchanges to 1% | Passes in all |
|---|---|---|---|---|---|
| 1 | 1 | 1/16 | 2713 | | 26 |
| 1 | 1/16 | 1/64 | 2985 | | 265 |
| 1 | 1 | 1/256 | 3242 | 152 | 350 |
| 1 | 1 | 1/512 | 3249 | 189 | 447 |
| 1/4 | 1 | 1/64 | 3247 | 189 | 125 |
| 1/4 | 1 | 1/128 | 3248 | 189 | 133 |
| 1/4 | 1/16 | 1/128 | 3232 | 164 | 123 |
| 1/10 | 1/4 | 1/32 | 3252 | 175 | 53 |

Only the product of period and step matters much. The default is a quarter of a pass, with a least step of an eighth of the pull. The
pull and the rule are still the paper's. With 64 workers it reaches 1% after about 1,450 exchanges, and one seed of eight rested 14% short.

Its own losses cannot tell such a rest from an optimum, so a check takes steps of `sync` and then puts the center back. Keeping those
steps would have made the baseline partly another method. The first check ended once `sync` had settled, after about 7 steps, and passed
a run with 1.1% to gain. It now takes all 200 unless it fails sooner. That is a quarter to a third of the exchanges of a run with 16
workers. The other losses get the check but not the new tuning. It has since come to [watch groups of slices](gaussian-settling.md#trying-the-result) too.

## What settling costs the weekly job

Exchanges are cheap on 8 cores and dear among hundreds of nodes, so we timed `a9777e4` and `35b4d3f` alternately, three seeds each, without recomputing:

| Stand-in | Seconds before | After | Exchanges before | After |
|---|---|---|---|---|
| 3 million, 8 cores | 2.2 (2.1–2.3) | 2.4 (2.4–2.8) | 22 | 59 |
| 30 million, 8 cores | 3.7 (3.1–4.2) | 4.5 (4.0–5.3) | 19 | 57 |
| 300 million, 8 cores | 15.6 (15.5–21.6) | 16.7 (15.3–17.6) | 27 | 53 |
| 300 million, 256 nodes on 32 cores | 18.3 (17.3–20.1) | 28.8 (25.2–32.6) | 20 | 60 |

The fits were the same to four digits or nearly so: on this tensor it buys nothing. The full tensor takes about 10 more exchanges and no more time on one machine, since Train is shorter. We kept it, because
no signal tells the one run in twenty that needs it. It was not timed on 512 machines.
