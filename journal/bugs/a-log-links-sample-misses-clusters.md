# Under a log link, the sample misses clusters that have no anchor

Status: open.

**How it shows.** The model peaks on a few cells of each cluster, and the sample finds them from at most 512 nonzeros of a mean block. A cluster with none of those is missed, so the fit is too high, and `standard_error` does not show it. With 32 anchors for 200 clusters the fit is 0.055 too high.

**What is mended.** `verify` sums all cells up to 134 million. Above that, it now fails a loss that lies clearly below what the nonzeros alone cost. A smaller miss still passes.

**What does not help.** [The heavy cells](../summing-the-heavy-cells.md) go by the margins, which are even here, and more draws use the same anchors. Leaving the nonzeros out of the sample would mend it, but a verification in parts could not repeat that.

**Test.** `test_a_log_link_with_more_clusters_than_anchors_gets_its_true_fit` in tests/model/test_open_fits.py is expected to fail.
