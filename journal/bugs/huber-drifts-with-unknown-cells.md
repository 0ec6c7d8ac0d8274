# `huber` with a small threshold drifts where cells are unknown

Status: open. The cause is not known, and it has no test yet.

**Found by** independent testing (model-run). The tensor is 1,200 x 48 x 20 counts in six districts, whose rates differ up to 243 times. `--unknown` gives 15% of the last two modes' pairs a weight of 0, 1/8 or 0.6.
Under `huber:0.1` at rank 8, three runs that a time limit ended had 0.7181 after 30 exchanges (with `--memory`), 0.7173 after 356, and 0.7137 after 2,904. Each said that it had not converged, and `verify` and NumPy agreed with its loss.

The complete data converge in 60 exchanges. With the list and a threshold of 1, it takes 664.
