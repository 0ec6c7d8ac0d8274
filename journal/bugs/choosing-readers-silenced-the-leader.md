# A dataset's fit on some of the nodes silenced the leader

Status: fixed.
Cases: scale-3

Found by the design review, and shown by independent testing at the users' size (both model-run). With 102,400 files and 1,000 nodes the leader stood still three or four times, for 4 to 8 s each.

**Cause.** To give each file a reader, `allocation._around` went through all nodes for each file, whenever a share was taken. Each share also summed the rows of every job's files many times.
Of the same kind: an add's choice of files to merge squared a week's files, and a fit's requests named each file once for every block that met it.

**Fix.** A job's files are summed up once, as their distinct sets of holders. Merging sweeps over the ends of the ranges. Neighbouring blocks share one list of files, and one estimate of where those lie.

**Tests.** `tests/simulation/test_handouts.py` counts lines and bytes, and holds the merging against its plain rule. `test_a_year_at_full_size.py` bounds the longest step of a fit's opening.
The case passes, but says little: its dataset now has far fewer files. In one run, with its 1,000 nodes on three cores where it was written for nine, the leader still stood still for 2.4, 2.4 and 3.4 s. On eleven cores it never does. Such standstills were traced to [waiting for a core](../crowded-hosts.md).

**Cost.** A range is placed by its 16 largest files only.
