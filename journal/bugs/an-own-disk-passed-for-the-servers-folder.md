# A silent machine's own disk passed for the folder that the others mount from a server

Status: fixed.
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

**Links.** A machine's table now also has the links in its data folders that lead to a server's mount (`tensor/input/server_links.py`), as if the server were mounted there. They are found without touching any server, in the first 200 folders, within 2 s.
The guess is gone: where no sharer's table shows a server, an absent machine with a disk of its own there is waited for. On real processes, with a FUSE mount as the server, a fit beside an absent machine with its own files ended with 0 before and now ends with 4.
If that machine had the link too, the fit goes on.

Tests: `test_beside_machines_that_reach_the_server_by_a_link` and those near it. Four older assertions had a server that no table showed, and demanded the guess. Two now give all machines the mount, and two demand the wait.

**Its cost.** Where the input is reached by a link, new jobs wait for a machine that is down if it has listed no input since the link was made.

**Only the first seven links counted,** so with one for each week, the newest stalled beside a dead machine, where `b34adea` went on. Independent testing of the fixes to mounts (model-run) found it.
A link by which a pattern goes is now also taken from the machine's note in the ledger, which has room for 500. Test: `the_newest_of_many_links_counts_as_the_first_does`.

**A link on the share that led to each machine's own disk** hid a dead machine's files if the others had none there. The same testing fitted 67,028 of 100,541 nonzeros.
A listing that has looked into any folder of an own disk now says so, and is not taken for shared. Such sites wait for any machine that is down. Test: `a_share_is_not_all_if_a_link_on_it_leads_to_an_own_folder`.

**Open.** A link that was replaced by a folder since the machine's start still counts. One that is not in the sharers' tables is missed if the same pattern may also lead to a server's mount that all have, or if the tables are summed up. `test_beside_a_link_among_eight_mounts` is expected to fail.

A link is known by the mount to which it leads, without the folder. If each machine's link leads to its own depot's folder on one server, and all machines of a depot are down or lack the mount, the job does without that depot: 67,028 of 100,541 nonzeros on real machines.
`test_a_machine_whose_link_led_to_another_folder...` is expected to fail. Comparing the folders was not built: a link such as `current`, which is moved each week, would then differ on every machine that is down, and the note would have to keep links across starts.

**All of that was later replaced** by [declared folders](../declared-folders.md), with its tests. Another folder of the server lacks the stamp, and links that differ between machines are refused until their folder is declared local.
Tests: `a_link_to_another_folder_of_the_server_is_refused_and_remembered` and `links_to_different_folders_of_a_server_are_refused_until...` in `tests/listing/`.
