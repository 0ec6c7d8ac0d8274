# A small mode's counts were rounded beside a large mode

Status: fixed.
Cases: none

**Found by** [setting the checks' tolerances](../checking-a-fit-as-it-runs.md). A clean fit of 36 million nonzeros, with modes of 1.5 million, 24 and 2 labels, had 2% of its counts astray.

**Cause.** The kernel adds counts in float32, and moves them aside after 2¹⁸ entries and 16 more for each shared row. Beside a large mode that is tens of millions of terms in one sum of a small mode. The busier of two labels was rounded ten times as much as the other.

**Fix.** Where moves are that rare, `Kernel.count` moves the small modes' counts into float64 after every 2¹⁸ entries. Threads already kept those apart.

**What is left.** A label that holds much of a *large* mode is still summed for that long, and so is any label in a period of several mini-batches. The checks allow for it.

**Test.** `test_a_small_modes_counts_are_not_rounded_away_beside_a_large_mode`, which was 2.9% off.
