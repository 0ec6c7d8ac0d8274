# A manifest was ignored when a folder that it lists was fitted

Status: fixed.
Cases: loader-9

Found by independent testing of the loader (model-run). With one file missing and one cut, `fit taps/week-10` gave 2,750 taps of 3,500.

**Cause.** The search climbed only out of `name=value` folders.

**Fix.** It climbs to the mount point or the bucket, within the data folders, and takes a manifest that names a path in the input's folder. Taking every manifest above would refuse unrelated folders as unlisted. Paths are sought among the file's strings, so that a manifest that is cut off is still refused.

**Tests.** The first two of `tests/tensor/test_options_as_stated.py`.

**Cost.** One look for each folder above the input, once in a listing.
