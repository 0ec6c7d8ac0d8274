# Under a beta above 1, a sparse fit fell apart beside heavy slices

Status: fixed.
Cases: losses-2b

**Found by** rerunning that case, which ended as `stopped` once [its figure was right](a-sampled-fit-of-skewed-counts-was-noise.md). It was taken for a slow fit. In one process the center fell from 0.983 to -2.5 in 200 exchanges, with four setbacks. A job hides that by ending on its best version.

**Cause.** A slice's fall is exact and its rise is drawn. Above a beta of 1 a slice weighs more than its counts, so the noise of one giant's hundred draws outweighed all 60,000 other riders.

**Fix.** Under such a beta, a slice with at least one nonzero in eight cells lists them all (`_all_cells` in `solvers/multiplicative.py`). That needs no rule for what a giant is. The case's tensor converges at 0.985 after 16 exchanges.

Case losses-2c has another cause, and no fault. All its cells are listed, and its fit rises steadily, to 0.5507 after 120 exchanges of half a second. `stopped` at its limit of 40 s is the right word. Multiplicative steps are slow under `beta:2`, which [the performance page](../earlier-figures.md#other-losses) says.

**Cost.** Such a slice visits up to eight cells for each nonzero, where it drew about one. It was not timed.

**Test.** `tests/model/test_beta_beside_heavy_slices.py`. Over eight seeds its two tensors take 13 to 17 and 52 to 138 exchanges, of 600 allowed.
