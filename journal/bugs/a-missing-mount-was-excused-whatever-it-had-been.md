# A missing mount was forgotten, or excused whatever it had been

Status: fixed.
Cases: later finds

**Found by** independent testing of the fixes to mounts (model-run), on real machines with mounts of their own.

| How it showed | Cause |
|---|---|
| A disk that held both the input and `--data-dir` went, and the job converged on 165,302 of 247,952 nonzeros | The nodes' notes of mount points lay on that disk |
| A machine's own disk was late where the others mount a server: 123,976 nonzeros | Any missing mount over the sharers' files was excused |
| Two servers at one path, and one of them late or its machines down: 123,976 | All servers looked alike |
| Another disk was mounted beneath the bare mount point: 165,302 | Its files counted as the mount point's |
| The data folder was a link to the share, and one machine's failed mount stalled every job. `b34adea` went on | A broken link ends a listing, and only whole listings could be excused |
| `submit` on a machine whose link led to a late disk was refused as bad input | The files before the link seemed to be the client's alone |
| Behind a link, the stall's remedy failed the job | The link stays broken |

**Fix.** The machine's note in the ledger (`protocol/load/late_mounts.py`) now keeps the latest source of each mount point across starts: an own disk, or which server's folder. Every node reads it before its first listing,
and each listing names the sources that it searched. A missing mount, or an absent machine, is excused only if its sources are among those. A mount that was never seen is judged by its type in `fstab`. `forget` clears the note.
A broken link is excused in the same way if all of the search lies behind it. A client that sees its own nodes' broken link leaves the job to wait. The remedy names the link, and the search for a file stays out of other mounts.

| Other ways | Why not |
|---|---|
| Keep the whole table across starts | A folder that was a share once and holds the machine's own files now would be excused. What outlasts a start can only add a wait, or excuse a mount point that is bare |
| Resolve servers' names to addresses | Names change, a server has several addresses, and a look-up may hang |
| Have the supervisor pass the old mount to the new nodes | It would not cover a reboot |

**One more showed in reruns of the submission's case,** in 2 of 18 runs: the disk came between the search, which took the broken link for a file, and the look at that file. The job failed with `not a regular file`.
A listing that fails is now made again if a missing disk has come meanwhile.

**Further independent testing (model-run) found two more.**

| How it showed | Cause | Fix |
|---|---|---|
| An own disk that is mounted within the share was late: 67,028 of 100,541 nonzeros | Every mount within a server's was taken to come and go on demand | One that `fstab` or the note shows to be an own disk is missed. If the share is missing too, that disk keeps it from being excused |
| A machine came back without its share, was shut down for repair, and stalled every job. `b34adea` went on | The new start's table had only the root disk | The note has the bare mount points of `fstab`, as of the last look. An absent machine is judged by what belongs there, as it was while it ran |

That fix left out files that were put into such a bare mount point after the machine's last listing, once it was down: 400 of 450 cards, in a test of it (model-run).
The first node now looks into its bare mount points every 2 s, so only a file from the machine's last 2 s can be missed (`test_a_file_that_is_written_under_a_failed_share_is_noted_without_a_listing`).

**Tests.** `tests/cluster/test_noted_mounts.py`, and four in `test_mount_points.py`.

**Cost.** One ledger read for each node's start. A machine that spells the server as no running machine does (by address, say) is waited for when it is down or lacks the mount, and the stall says so.
So is one whose failed share lies behind a link *within* a searched folder of its own, since it cannot tell what else is there.

**What no fix covers.** Different stores that are mounted under one name, as `localhost:/volume` or a FUSE program's own name, still look alike.

**A share that was unmounted while the machine ran** had the same result, in the last recorded check (model-run), and in b34adea. The note kept the point as a server's for the whole start. Once such a point holds a file, it and the links to that server are noted as the machine's own (`test_a_share_that_goes_during_a_run_may_leave_own_files`).
The same check found that a link to a folder did not count as a file there, and that a file which was removed again went on holding jobs. Both are noted now, with tests beside that one.

**For the input, this fix and its tests have been replaced** by [declared folders](../declared-folders.md).
