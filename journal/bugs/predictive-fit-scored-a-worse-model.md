# On a small, sparse week `predictive_fit` was 0.028 too low

Status: fixed.
Cases: pages-9

Found by independent testing of the pages (model-run). Over eight planted weeks at rank 16 it was 0.068, where the exported models had 0.096 on fresh draws.

**Cause.** The model that is scored came from one trial, and the job's from a whole search. The smaller the tensor, the further apart those are.

**Fix.** Under the losses that search as Poisson does, the stand-in gets the same tournament, with as many trials as 300,000 nonzeros allow. Above 150,000 it is one trial, as before.
The mean is now 0.081 against 0.096.

**Test.** `test_the_stand_in_of_a_small_tensor_is_searched_as_the_job_is`, in `tests/model/test_predictive_error.py`.

**Cost.** Up to 40 short trials for each of up to four folds, beside the job's own search.

**Later.** Four of the eight single weeks were still 0.021 to 0.028 low. The stand-in lacks a twentieth of the taps, which is now allowed for, and few entries were scored, so there are now more folds.
[A few weeks](predictive-fit-can-still-miss-its-error.md) are still a little over 0.02 off.
