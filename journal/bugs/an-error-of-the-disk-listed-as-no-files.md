# A dead disk or an unreadable folder listed as "no files"

Status: fixed.
Cases: storage-1, restore-5, input-16

**Found by** independent testing of saved state, of restores and of the input (model-run).

**How it showed.** With the input on four machines' own disks and one disk dead, a fit converged on 114,984 of 153,311 nonzeros, and `anomalies` and `assign` answered
from three quarters of the taps. A glob such as `taps/*/*.csv` passed over a day's folder that it could not open, where the folder `taps` was refused.

**Cause.** `os.path.lexists`, `os.path.isdir` and `glob.iglob` swallow every `OSError`. And a listing had two outcomes, a list or bad input, so even a raised error
had no right place to go: see [the opposite fault](one-machines-io-error-failed-the-job.md).

**Fix.** `tensor/input/access.py` has the only looks at users' paths, and takes nothing but "no such name" for none. `search.py` expands globs itself, over those.
A broken link on the way to a path counts as an error, since it is how an unmounted disk often looks. A machine's answer (`Listing`) is its files, or a `Trouble`.
`protocol/load/census.py` decides from the answers, for jobs, sums and clients alike. A fault of a disk is waited for. A permission or a link is refused, with the machine's name.

**What a strict glob would have broken.** `disk/**/*.csv` worked for users other than root only because `lost+found` was swallowed, so that folder is passed over by name.
Hidden folders are no longer entered at all, and a broken link named like a note (`latest.log`) is passed over as it is in a folder.

**What cannot be told.** A disk that is not mounted leaves an empty folder, which is what a machine without input has.

**Tests.** `tests/tensor/test_searching.py`, with a seeded comparison against the `glob` module; `errors_on_every_machine_that_has_a_file...` in `tests/simulation/test_machine_faults.py`.

**Cost.** A glob that crosses a folder which the nodes may not open is now refused.
