# `beta` does not converge on eight large, very sparse modes

Status: open.
Cases: fits-5 (its last remark)

**Found by** independent testing of the fits (model-run), once: 20,000 nonzeros in 8 modes of 2,000 labels failed as diverging.

Such a job now ends on its best version if that beats the null model. But the steps are still wrong. With four planted patterns a fit had 7 setbacks and reached 0.05, and on random cells it reached -2,183. The model there is near 1e-22, and the steps' float32 floors (`LEAST_MODEL`, and a fall of at most 1e28) probably bind. That is by reading. No fix was tried.

**Test.** `test_beta_beats_the_null_model_on_eight_sparse_modes` in tests/model/test_open_optima.py, expected to fail.
