# One label with a tenth of the entries

Exploring and its pieces are superseded by [the search](search.md), whose samples cut up a heavy slice.

One run said "converged" with 1.2% still to gain, and runs took about 167 exchanges where the stand-in took 40.

## The wrong guess

The suspects were that the probe missed the heavy slice, and that the slice was never split. Both were true, and neither was the
cause. In one process on 16×1×1×1, with speeds varied at random, 16 seeds had at most 0.06% to gain, after 40 exchanges.

The cluster does not use that grid. It chooses 8×2×1×1, to halve the heavy rider. There the same runs took 140 exchanges and left up to
0.73%. On the cluster, with competing jobs, 3 of 12 seeds left over 25% on some 512th of the riders.

## The cause

While exploring, a block with over 40% of its slices' counts fitted their rows afresh. That was tuned on a grid where one block has 60%.
With two halves both qualify, and then nothing ties one half's components to the other's. Exploring stalled at a fit of 0.246, and the
whole search was spent there. Train then climbed toward 0.31 over a staircase of plateaus, and stopped on one of them.

| A block fits rows afresh above | Mean fit, 8 seeds | Exchanges |
|---|---|---|
| 40% | 0.3125 | 165 |
| 50% (kept: at most one block can) | 0.3144 | 83 |
| 90% (none does) | 0.3130 | 88 |

The skewed 8×16 grid, for which the rule was made, is unchanged: 0.3224 against 0.3222. What was left were ordinary saddles, which
[measured splits](reseeding.md) and [settling](stopping.md) deal with.

## Pieces

A heavy slice is split anyway, since the probe, the sample and a period cut short all had either the whole slice or none of it. Its
entries are dealt at random into pieces, each with a row of its own, so the kernel is unchanged. The rows add up to the slice's.

The other design gives the pieces one row, with one EM step a period. It is exact, but slow in the way that replicated rows are, and needs
a flag for each slice in the kernel. It was not built. A piece's own row is a little overfitted, so only outliers are cut, and the last refit
sees the whole slice.

Pieces did not move the fit on this tensor (0.3148 on 16×1×1×1, with or without), whose heavy rider is like the mean of the others. They matter
where a heavy slice has a pattern of its own, as in `tests/model/test_pieces.py`. They cost a second copy of that one block.

## Left open

- A slice with few entries and very large values cannot be cut, and the probe may miss it.
- With a ridge the pieces' rows would not add up, so nothing is cut.
- In one process, private grids beat the ones that split the heavy rider: 38 exchanges against 77 with 16 blocks, and 40 against 88 with 64,
  in less time. The grid's tolerated overload of 3 is probably too low. It was not changed without times from separate machines.
