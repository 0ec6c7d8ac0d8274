# `assign` without input gave the rows of a `beta` fit as counts

Status: fixed.
Cases: none; a lead of the last test of the analyst's figures.

**Found by** independent testing of the analyst's figures (model-run), as a lead: cards had 0.58 to 1.98 of their input.

**How it showed.** Reproduced with the real programs on 300 cards, at rank 3. The fit converged and `assign` ended with 0. Cards had 0.73 to 1.64 of their taps, and the total was 5.5% high.

**Cause.** Only the Poisson loss makes a fit match each label's total. `assignment.require_counts` listed the cases that [were seen to go wrong](assign-gave-counts-that-were-none.md), a ridge, odds and a fit cut short, and let every other pass.

**The same elsewhere.** On planted tables, labels had 0.59 to 1.72 of their input under `gamma`, and 0.73 to 1.32 under `rayleigh`. `negative-binomial` was thought close, and was within 0.5% on taps
with even odds of 0.1. But it gave 0.92 to 1.11 at uneven odds of 0.18, and 0.83 to 1.14 at 15. The grand total shows none of this, since the labels' errors cancel.

**Fix.** The list is turned round. Rows are given as counts under `poisson`, and under the two losses of odds while the mean odds at a count, over the root of a label's mean total, are at most 2%.
That is about how far a label's total can be off, since a count weighs less by its cell's odds. Otherwise the command asks for the input, with which the counts are right.
A result does not hold the labels' totals, so they cannot be put right from it.

**Test.** tests/cli/test_assign_under_beta.py.

**Cost.** Those commands now need their input.
