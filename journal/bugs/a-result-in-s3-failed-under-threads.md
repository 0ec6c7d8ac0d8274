# A result in S3 failed under threads, and as an unnamed object

Status: fixed.
Cases: clients-18

Found by independent testing of the clients (model-run). 40 of 80 calls of `predict` from 8 threads raised "damaged" or "No such file", and `for ... in Result(url).parts("card")` always did.

**Cause.** Each fetch began by removing the factor's folder. The iterator did not keep its `Result`, whose finalizer removed the files.

**Fix.** A factor is fetched into a private folder and renamed into place, which also serves forked workers; a lock only spares threads a second download. The iterators hold their result.
A reference from `Factor` would have been simpler, but it makes a cycle, and the cards would have stayed on the disk until the next collection.

**Test.** `test_threads_share_a_result_and_a_loop_keeps_it`. No cost.
