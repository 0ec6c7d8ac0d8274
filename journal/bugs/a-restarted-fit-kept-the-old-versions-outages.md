# A restarted fit kept the old version's outages

Status: fixed.
Cases: none

Found by independent testing of datasets (model-run). After an add had ended an outage, `restart` read the new version with the old list: 117,308 of 119,692 taps. An erased card stayed in the result, and its job was not listed.

**Cause.** The options that a dataset completed were written over the command's, and the next run or epoch took them for the command's word.

**Fix.** A job's record keeps what was `said`, and fits and adds are always completed from that. A fit notes the oldest version that it has read, since its first run's lists and events stay in the ledger. Restoring the options in `restart` alone would have missed an epoch that ends before the inputs are fixed.

**Tests.** `tests/simulation/test_restarted_fits.py`.

**Cost.** The record has the command's options twice. Long lists are stored once.
