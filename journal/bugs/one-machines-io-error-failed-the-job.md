# An I/O error on one machine's mount failed the job as bad input

Status: fixed.
Cases: storage-3

**Found by** independent testing of saved state (model-run).

**How it showed.** One of four machines gave EIO for a shared folder. Every job failed with status 2 and `cannot be read (Input/output error)`, naming no machine.
A mount that was gone, or hung, was got round.

**Cause.** Every `OSError` became an `InputError`, and one machine's `InputError` decided for all. While reading, a node passed a file on only if it could not even list it.

**Fix.** An error with the system's number is the machine's (`access.Unreadable`), also where a format's reader has wrapped it as damage; Arrow's errors for bad content have no number.
In a listing that is "cannot tell", and the job goes on if the others show a shared folder. While reading, the refusal names the machine, which then reads only what no sound
machine has. If none is left the job stalls with the error, and tries again. Sums do the same.

**Wrong guesses.** Asking each machine to list again does not find the faulty one: a listing reads 156 KiB of a file, and the error may lie elsewhere. Barring that machine from all files
stalls for ever when two machines each have a different bad copy, so it is barred from that file and merely avoided for the rest. Treating every refusal of one machine as its
own trouble would leave out a damaged file that only it has.

**Tests.** `tests/simulation/test_machine_faults.py`: errors at each step of loading, where listings meet them and where only whole readings do.

**Cost.** A bad sector in the only copy of a file now stalls its job, by name, where it failed it at once. On a shared server each machine may try that file in an epoch of its own first.
