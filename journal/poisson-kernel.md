# The Poisson kernel

The reference kernel steps after every rider. It keeps the decay and the spring as lazy scalars, and so pays for
them at every nonzero: a second row read and a maximum for each mode. Its figures are in `docs/algorithm.md`.

- **Counts go to a second array**, and the replica is rebuilt once a mini-batch of 8 nonzeros for each shared row.
  The spring, the anchor and the normalisation then cost nothing for each nonzero. The price: a given `--batch`
  far below the number of shared rows is slow, since each mini-batch still touches them all.
- **Sixteen dot products are summed together**, by a tree of shuffles, and divided in one instruction.
- **Prefetching** the rows of modes that outgrow the level-2 cache took the median from 30.5 to 25.1 ns a nonzero
  with 12,000 stations, and from 60 to 39 ns while the machine was loaded. With 1,200 stations, where it is
  off, the test for it costs 4%.
- **Counts are emptied into a third array** every quarter of a million nonzeros. A float32 sum over a whole
  block of 94 million would stop growing.
- AVX-512 was expected to beat AVX2 clearly. On Zen 4, which runs it in two halves, they are level.
- **Inner steps overshoot** by 0.8 of each step. After 3 exchanges on commuters that gave 0.3219 against 0.3205
  with the same limit of 8 steps; on planted it made no difference.

Not tried: 16-bit rows, and one table for the products of the small modes.
