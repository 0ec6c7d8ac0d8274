# A file that was rewritten during the first read, with its time put back, gave a mixture

Status: fixed.
Cases: none; the project's records had it as a stated limit

**How it showed.** On a local cluster the nodes were paused in the shuffle of a 30-million-row CSV. 300 counts outside the fingerprint's samples were raised by 8, and the file's time was put back.
The fitted total rose by about 1,100, where the old file gives 0 and the new one 2,400. With the fix it rose by about 2,500, within the weights' rounding.

**Cause.** A file was known by its size, its time and 156 KiB of samples.

**Fix.** Every write also moves the inode's change time, which no program can set. Each node notes it before it first reads a file, and looks again when the shuffle is over. If it has moved, the record's
`rereads` goes up, which voids every draft of a block, and the input is read again.

| Option | Why not |
|---|---|
| Fail the job | `chmod`, `chown -R` and a backup's hard links move that time too |
| Keep the time in the list of files | It differs between copies, and a `chmod` while the job is queued would cost a reading |
| Hash whole files in the listing | Reads all input twice, and once for each machine |

**The third reading** was at first taken as it was, since on some mounts the change time never stands still. On a local cluster, 99 counts of a 12-million-row CSV were all set to one new value four times a second,
with the time put back. The job converged with a mean rise of 5.33, which no state of the file had. Now each node keeps a digest of every batch in that reading. If the change time moves again, it reads its pieces once more,
and other rows fail the job with `keeps changing while it is read`. The same script now fails so, and with `chmod` in place of the write it converges.

| Option | Why not |
|---|---|
| Fail at the third move of the change time | A `chmod` from cron, or such a mount, would fail every long load |
| Read until it stands still | Never ends there |
| Hash the file before and after | Misses a change that is put back, while the rows that were read are the changed ones |

**Tests.** `input_that_is_written_to_behind_its_time_is_read_again` and `a_third_reading_of_input_that_is_written_to_is_not_fitted` in `tests/simulation/test_rewrites.py`. The second replaces an expected failure that
no fix could pass: it changed no row, and its first three readings were those of the first test's mount that never stands still, of which it asked the opposite.

**Cost.** Two more opens of each file on each node that reads it, and one round of calls beside the counting of labels. A `chmod` during the shuffle costs a second reading, and one in each of three costs a fourth.

**A reader that is lost** took its notes with it, so the rewrite was missed. Now the first rows of each piece carry hashes of its file's stamp, and a block's receipts keep their sum: 16 bytes, whatever the number of files.
The coordinator gets the receipts anyway when a load goes on after a failure. At its end it asks for the files' present stamps, and reads again if they give another sum (`protocol/load/rewrites.py`).
On real processes, the only machine with a 14-million-row CSV was killed at 29% of the shuffle, and 100 counts were changed with the time put back. Before, the load went on; now it begins again, and without the change it still goes on.
Tests: `a_rewrite_is_noticed_although_its_reader_was_lost` and `a_lost_readers_rows_are_kept_unless_their_files_changed`.

| Option | Why not |
|---|---|
| Compare the change time with the job's submission | Trusts a file server's clock |
| Send each file's stamp with its rows | Files times blocks, all sent to the coordinator |
| Keep only the newest change time | A piece that is read after the rewrite hides it |

Its cost: a load that met a failure opens each file once more on two machines. Where only some machines have copies of their own, such a load may be read again for nothing, at most twice.

**Where the sum cannot be judged,** the input is now read again: with copies on several disks, whose stamps differ, or where too few of a file's machines are left. It was accepted before.
`a_rewrite_is_noticed_although_one_of_two_holders_was_lost_for_good` passes. Such a load loses its progress at each of its first two failures.

**A reader that is lost in the third reading** took its digests with it. Now the sum of stamps is judged then too, and the input is read again if it surely differs. On a mount whose change times never stand still, a load therefore needs one reading without a failure.
Test: `a_rewrite_is_noticed_although_its_reader_was_lost_in_the_third_reading`.

**A mapping that is already dirty** moved no time when it was written to. Now a node syncs a file that changed in the last two minutes before it notes the stamp. That cleans its pages, so the next write moves the times.
On ext4, syncing cost 2.5 s for 2,000 small files that had just been written, and 0.7 s for one of 1 GiB. It does not help on tmpfs, or if the writer is on another machine. Test: `tests/tensor/test_unseen_changes.py`.
