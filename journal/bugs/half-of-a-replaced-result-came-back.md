# A signal during `--overwrite` left the replaced result hidden, and half of it came back later

Status: fixed.
Cases: clients-15

Found by independent testing of the clients (model-run), first under randomly timed signals. 85 to 198 files of cards stayed in a hidden folder. After `mv latest week-11`, the next writer put 89 of the old result's 204 parts back as `latest`.

**Cause.** The folder was renamed to a random name before its removal, which its janitor did not know. An interrupted removal dismissed the janitor. And whatever lay in `aside/` returned whenever its place was free.

**Fix.** The second name follows from the first. The janitor is dismissed only after the removal has ended. What was set aside returns only while the draft is still in the folder, which one rename decides, and it leaves `aside/` before any of it is deleted.

**Test.** `test_a_replaced_result_that_is_half_deleted_goes_and_never_returns`, for an interrupt, a kill and a power cut. The stand-in owner in `test_scratch.py` now makes a draft too. No cost.
