# The command of a failed fit did not exit for minutes

Status: fixed.

**Found** in the run on 496 machines in which [the search's winner killed its holders](the-search-s-winner-killed-its-holders.md). The job failed, and 117 s later a timeout found Python still waiting at its exit for a pool's thread.

**Cause.** That thread's stack was not recorded, so this is inferred. The client's machine received 468 MB as the load ended, and from then on one core computed for 185 s, until the signal.
At that point a client fetches the sums by label, a file for each of the mesh's 21 rows, and adds them up for the export. It did so in one call on a thread, which cancelling does not stop.

On made-up files of 18 MB, with 1.6 million labels in each of two modes, adding one took 4.7 to 6.8 processor seconds, rising with each of the first four. So 21 take two minutes or more.
Without the figures of the busiest cards, of which I assumed 600,000 a mode and file, it took 1.1 s. Those are Python dictionaries by label.

**Wrong guess.** A thread that waits for a dead node or a closed loop. The machine's record of processor time ruled that out.

**Fix.** Each file is added in a call of its own, so cancelling ends the work after that file. The order, and so the result, is the same.
A daemon thread would end at once, but could be in native code while the interpreter shuts down.

**Test.** `test_no_further_file_is_added_once_the_sums_are_not_wanted`. Without the fix, all five additions ran. The whole command's wait was not reproduced.

**The adding itself** still took minutes beside the training, and an export waited for it. Two changes mend that, and keep the stored format:

- On an axis of over 65,536 labels, a busy card's count is kept only where no person could have it. Ordinary cards were never counted there either. That removes nearly all of the dictionaries.
- Two files' labels are merged once, in the order of their hashes, which also gives their places. They had been sorted, and then looked up twice. A file with 1.5 million labels in each of two modes went from 0.9 s to 0.25.

So 21 files take about 5 s, and writing the tables 2 s more. `test_a_wide_axis_keeps_only_the_counts_that_no_person_has` shows the first change.
