# A silent machine's own disk passed for the folder that the others mount from a server

Status: open in part.
Cases: none; a lead from reading the census

**Found by** independent reading of the census (model-run).

**How it showed.** Three machines saw one folder through FUSE, and a fourth had a disk of its own at that path, with half of the rows. While the fourth was down, a job converged on 300 of 600 rows. It now waits.
If the fourth has the same mount as the others, the job still goes on without it.

**Cause.** Files on a network file system were taken to be shared with every machine. The roster could not say otherwise: it held only a machine's own disks, so a server's mount looked like the root disk.

**Fix.** The roster also has the network mounts in the data folders. A machine that is silent or cannot tell is waited for if it had a disk of its own where the pattern leads. If the machines that see the server had the
same kinds of mounts at their start, they reach it by a link or a later mount, and the table shows nothing. Then it is done without, as before: waiting would stop every such site whenever one machine is down.

**Test.** `a_servers_folder_is_not_shared_with_a_machine_that_had_its_own_disk_there` in `tests/simulation/test_census.py`.

**Cost.** New jobs wait while the file server's own node is down, and for a machine that is down and had started without its mount.

**That fix had two holes**, which a second independent test (model-run) found. In both, a job converged on 1,838 of 3,676 rows.
One sharer that got its mount after its node had started had the absent machine's table, which was enough to excuse that machine. And over eight mounts are summed up as one, which kept only the machine's own, so all tables looked alike.

Now each listing carries the machine's mounts as they are, and the sum keeps a hash of where the servers' folders are. If any sharer shows a server's mount, the absent machine must have had the same.
Only where all reach the server by a link that leaves the data folders does the table still show nothing.
Tests: `tests/tensor/test_own_disks_among_servers.py`, and `a_server_that_all_others_mounted_after_their_start...` in `test_census.py`.

**Its cost.** Where nodes start before their mounts, new jobs wait for any machine that is down. So they do where machines have over eight mounts in the data folders, and not all the same.

**Open,** by reading: that case of a link. `test_beside_machines_that_reach_the_server_by_a_link` is expected to fail. It was not run on real processes.
