# A machine whose share failed to mount can stall jobs that could go on

Status: fixed.
Cases: none

**Found by** independent testing of the fixes for missing mounts (model-run). Nothing is lost or wrong: the job waits, and names the machine.

| How it showed | Cause |
|---|---|
| A machine started without the share and then went down. Jobs that reach the share by a link waited for it; those that name the share went on. | A link that dangles at the start is not in the machine's note, so nothing shows that it led to the share. |
| `/etc/fstab` has a stale `ext4` line for `/mnt`, and the share at `/mnt/share` failed on one machine. Jobs waited while that machine ran. | The missing disk at `/mnt` is one of the machine's own, which is never excused, although the share's line covers the whole input. |

**Why it is open.** No fix was built. Both would excuse more absent machines, and each earlier widening of that rule [left input out](a-missing-mount-was-excused-whatever-it-had-been.md) in some other layout.
Mounting the share, removing the stale line, or `cluster forget` ends the stall.

**Tests.** The last two in `tests/cluster/test_noted_mounts.py` are expected to fail.

**Fixed later** by [declared folders](../declared-folders.md): one machine with a shared folder's stamp is enough, and `/etc/fstab` is no longer read. The tests are now `a_failed_share_behind_a_link_stalls_nothing` and `one_machine_with_the_stamp_is_enough` in `tests/listing/`.
