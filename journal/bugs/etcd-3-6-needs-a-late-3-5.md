# The manual let an operator go from an early etcd 3.5 to 3.6

Status: fixed, by reading alone.
Cases: a later find; cluster 26

**Found by** a reading of etcd's source (model-run). After two replacements on 3.5.16, the databases listed two voters as learners, and 3.6 refuses more than one.

**Cause.** Early releases of 3.5 [do not write a promotion](on-etcd-3-5-a-plain-resume-lost-jobs.md) to the database (etcd's issue 19557), and a snapshot passes that on to later ones (20793).

**Fix.** `node` refuses 3.6 on a member that last served with anything before 3.5.26, and the manual has the step. We rely on that release to mend the learners.
To mend them ourselves we would have to write etcd's database, which we only read.

**Test.** `etcd_3_6_is_refused_until_a_late_3_5_has_served` in `tests/cluster/test_ledger_names.py`. Neither 3.5.26 nor 3.6 was to be had, so the repair was not seen. A later look at conda-forge found nothing after 3.4.16.
