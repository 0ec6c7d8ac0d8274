# Emptied disks still counted as failed, and a stalled add blocked a drop

Status: fixed.
Cases: `emptied_disks_do_not_end_a_spills_stall.py`, from independent testing of the core (model-run).

**How it showed.** A spilling add met four full disks. Three were emptied, and it stalled for 48 s more on the fourth. While it was stalled, a drop of whole weeks waited behind it. The first part depends on which disks refuse first: one rerun before the fix showed only the blocked drop. The simulator showed both every time.

**Causes.** A node reports a refused spill when the next epoch opens, and `placing._lessons` paired that with the free bytes of the same moment, after the emptying. No later growth could then clear the disk. And only refused files failed a change, while refused spills stalled it.

**Fix.** A refusal is judged by the room at the start of the epoch in which it happened. A change that would stall for a full disk fails, whatever was refused, and says that the dataset is unchanged. It first tries the other machines.

**Cost.** Such an add must be repeated once there is room.

**Tests.** `test_a_job_that_spills_goes_on_when_all_but_one_of_the_full_disks_are_emptied` and `test_an_add_without_room_for_its_spills_holds_up_no_later_change` in `tests/simulation/test_unsound_disks.py`.
