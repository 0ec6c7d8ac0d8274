# A new file was missing on its own node

**Who found it.** A model that read the late saves, while it gave them a refresh's small files too. The simulator then showed it. It was not seen on real machines.

**How it showed.** If a node's disk was slower than those of both its replica holders, a refresh's opening could be refused with "missing", and the job began another epoch. No answer was wrong.

**The cause.** The fit looks for a new file only on the node that wrote it, which served it from memory until it was saved. But any two copies make a file saved. So for a while it could be neither in that node's memory nor on its disk. Small files make that likely, since they pass the tiles on the network, and wait behind them on the node's own disk.

**The fix.** The node also serves the file while its own write is under way. That write has the bytes anyway, so it costs no memory.

**The test.** `test_a_file_is_read_from_memory_while_only_other_machines_have_it` in `tests/simulation/test_late_saves.py` took two epochs without the fix.
