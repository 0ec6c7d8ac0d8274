# A file that was rewritten during the first read, with its time put back, gave a mixture

Status: open in part.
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

**What is left.** After two such rereads a job takes the third as it is, since on some mounts the change time never stands still. What a node noted is lost with the node, so a rewrite is missed if every node that
had read that file before it is lost in the same load. A program that writes through a mapping which is already dirty moves no time at all.

**Test.** `input_that_is_written_to_behind_its_time_is_read_again` in `tests/simulation/test_machine_faults.py`.

**Cost.** Two more opens of each file on each node that reads it, and one round of calls beside the counting of labels. A `chmod` during the shuffle costs a second reading.

**Open.** A file that is rewritten during three readings in a row: `test_input_that_is_written_to_during_three_readings_is_read_a_fourth_time`, in the same file, is expected to fail.
