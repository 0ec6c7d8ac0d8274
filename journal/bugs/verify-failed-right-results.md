# `verify` failed untouched results that fit closely, or whose rows cancel

Status: fixed.
Cases: clients-16, fits-3

**Found by** independent testing of the clients and of the fits (model-run). Fares with their refunds, under `gaussian`: "nonzeros reported as 2183, but recomputes to 2185". A planted table with 0.01% of noise: the loss differed by 2e-6 of itself.

**Cause.** The fit adds a cell's rows in the order of their bits, as its sort leaves them, and `verify` in the order of the files. So one found 0 and the other 4e-16. The loss is that of the center's rows, and the export scales them and rounds to float32 again. That moves each residual by a share of the *model*, which in a close fit is far larger than the residual.

**Fix.** `verify` adds in the fit's order wherever a value is negative, and `nnz` must still agree exactly. We first meant to treat a residue as zero on both sides. That changes the blocks of stored jobs, whose rebuilding is checked by a hash, and the `nnz` of stored results.

The loss may differ by what that rounding can do: by Cauchy and Schwarz, of the order of modes x 2^-24 x sqrt(loss x null loss). For an ordinary fit this is below the 1e-6 that was always allowed. It is wider only where the loss is under about a twentieth of the null loss, and the fit must agree within 1e-5 as before. The alternative was to score the factors as they will be exported. But the scales are known only once all shards are summed, so that costs a second pass over the tensor for every version, and would leave stored results failing.

**Test.** tests/cli/test_verify_verdicts.py: `test_rows_that_cancel_are_counted_alike`, where the counts differed by 850 to 920 of 2,300 before, and `test_close_fits_agree`.

A later independent test (model-run) found a third form. `--save-part` refused a file whose uint64 ids were all below 2^63 where another file's were not, because it took the labels' kind from its own files. It now takes the result's (`test_a_part_whose_unsigned_ids_are_all_small`).

**Cost.** A sort of each bucket that has a negative value. Counts are not affected.
