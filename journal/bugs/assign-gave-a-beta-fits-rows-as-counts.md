# `assign` without input gives the rows of a `beta` fit as counts

Status: open.
Cases: none; a lead of the last test of the analyst's figures.

**Found by** independent testing of the analyst's figures (model-run), as a lead: cards had 0.58 to 1.98 of their input.

**How it showed.** Reproduced with the real programs on 300 cards, at rank 3. The fit converged and `assign` ended with 0. Cards had 0.73 to 1.64 of their taps, and the total was 5.5% high.

**Cause.** Only the Poisson loss makes a fit match each label's total. `assignment.require_counts` lists the cases that [were seen to go wrong](assign-gave-counts-that-were-none.md), a ridge, odds and a fit cut short, and lets every other pass.

**What a fix needs.** Turn the list round: give counts only under losses that are known to keep the totals, and ask for the input otherwise. A check of the grand total is not enough, since the labels' errors mostly cancel.
`gamma` and `rayleigh` were not measured, and need to be. The tester found `negative-binomial` close. No fix was tried, for lack of time.

**Test.** tests/cli/test_assign_under_beta.py is expected to fail. It accepts right counts, or a refusal that asks for the input.
