# Fits ended on a sample's counts, and the check excused them

Status: fixed.
Cases: none

**Found by** model-run tests of the closing step and the checks.

**How it showed.** A cold `poisson` fit that `--time-limit` stopped early had the stations' totals of a share of its riders. `tied` and `average` said "converged" with stations of about three taps at 0.68 to 1.55 times their counts.

**Cause.** Only `elastic` had a closing step, and it took a share's counts as they stood. A fit that never trained, as on split slices with no time left, ended on the search's rows. In all these the blocks called every count "unsure", and the check of labels allowed that many. Under `--unknown` it did not run.

**Fix.** One rule for every method: a block knows whether its counts are those of a whole pass (`Held.is_partial`), and the last refit starts only from a center that one step has built from such counts. Otherwise a closing step comes first. Under `sync`, `average` and `tied` that is one plain pass of EM. The bounds on "unsure" counts for shares, periods and methods are deleted, and so is the exemption of `tied`.

Under `--unknown`, each label must now have at least its observed total. The center also holds the filling, so spare counts cannot be told. Where every station had 7% of outages, a twentieth of the counts on other stations passed, and a quarter failed.

On 45 million nonzeros and two nodes, `--time-limit 4.5` left the exported stations at 0.97 to 1.04 times their counts, and now at 0.993 to 1.007. With 3 s, which cuts the search too, it was 0.87 to 1.19 and is 0.93 to 1.06, and the fit rose from 0.22 to 0.31. What remains is no sample's error: the last refit moves counts between components, the more the further a fit is from rest. Those were single runs.

**What it costs.**

- One pass and one exchange more under `tied`, `average` and `sync --batch`, and in a fit that is stopped on a share.
- The same in a fit whose steps have been shortened ever since its shares, since a part of their counts was still in the center. The weekly refresh is unchanged.
- While a fit trains on a share, it now keeps back the time of two whole passes, where it kept that of one share. If the limit is shorter than that, it is overrun by a pass more than before.

**Not built.** A checksum of each block's filled counts would make the check under `--unknown` two-sided. It needs a sum for each layer in every tally.

**False alarms.** None in about 300 random fits in one process, over methods, grids, ranks, periods, batches, ridges, late blocks and masks of one to three modes, stopped after 0 to 40 steps. Where masks were heavy, a block's rescaling of columns moved up to 5% of the counts, which it reports.

**Tests.** `tests/model/test_closing.py`. The fault checker now demands whole counts under every method, and of a fit without a step.
