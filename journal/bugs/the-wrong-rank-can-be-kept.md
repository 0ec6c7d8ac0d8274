# Of several ranks, the wrong one can be kept

Status: open.

**How it shows.** On small tables, [7 of 210 pairs](../choosing-the-rank.md) lose over 0.02 of the fit on a second draw. It is worse on tiny, overdispersed ones. Under `gaussian` on 20 x 8 x 6, rank 5 was kept in 8 of 14 seeds, and in 6 of those rank 1 predicted better by 0.05 to 0.21. Tables with one long mode can also lose [under a short time limit](a-hurried-stand-in-chose-the-rank.md).

**Cause.** Not traced. The errors are all toward the larger rank, which suggests that a fold remembers its held-out cells from the fit that it starts from. No fix was tried for lack of time.

**Test.** `test_the_rank_that_is_kept_predicts_a_second_draw_as_well` in tests/model/test_open_fits.py is expected to fail.
