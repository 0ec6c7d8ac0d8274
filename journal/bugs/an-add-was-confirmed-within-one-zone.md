# An add was confirmed within one zone while another was up

Status: fixed.
Cases: upkeep-3; dataset seed 900720081

**Found by** independent testing of the operator's tools (model-run), and by a fresh seed of the simulator.

**How it showed.** An add began while zone b's only machine rebooted. It was confirmed 11 s after all nodes were up again, and the loss of zone a then took 4 of the dataset's 7 files.

**Cause.** Zones were judged by the epoch's keepers, which are fixed at its start. A job's labels and its next version had the same gap, since a fit moves to new nodes only after a save.

**Fix.** All three are [judged at the commit](../judging-at-the-commit.md). If the returned zone takes no copy, the epoch ends, and the next one meets that zone's disks as any job would.

**What failed.** At first the labels were judged beside the measuring of the baseline, where their confirmation had been. A zone that returned during the measuring was missed, which the new test showed.

**Tests.** `tests/simulation/test_commits.py`: adds, erasures, labels and versions, with the zone back during the writing or during the last confirmation, and back with full disks.

**Cost.** The add waits for its files to cross. On the case's links of 1 Mbit/s it was confirmed 53 s after the zone's return, where the tester saw 11 and 12 (one run, on busy cores). A load has one more round trip.
