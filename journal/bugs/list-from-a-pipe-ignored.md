# `fit` ignored a `--leave-out` list that came from a pipe or a generator

Status: fixed.
Cases: input-9

**Found by** independent testing of the readers (model-run). `--leave-out card=<(cut -d, -f1 staff.csv)` fitted and exported all 30 staff cards, with status 0. `inspect` with the same words dropped their rows, so the preview looked right.

**Cause.** `fit` checked its options early, to fail before it started nodes, and threw the checked values away. `Cluster.submit` read the list again and found the pipe empty. An empty list means "no list".

**Fix.** `fit` passes on what it has checked (`options.settled`), in which each list is plain text. We kept the empty list legal: an empty file lifts an inherited list, and a week with no opt-outs is ordinary.

**Test.** `test_a_list_from_a_generator` and `test_a_list_from_a_pipe` in tests/cli/test_options_take_effect.py. Both fitted 400 taps for 380 before.

**Cost.** None.
