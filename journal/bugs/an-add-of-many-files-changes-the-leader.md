# An add of tens of thousands of files can change the leader

Status: fixed.
Cases: none

**Found** in the project's own [run of a year](../a-year-on-64-machines.md), and repeated on one host. Eight machines of four nodes on three cores added 23,296 files of 100 rows.
With no fault, the leader stood still for 2.4, 5.2 and 6.0 s and was replaced twice.

**Cause.** The leader went through all input files several times, on the loop that renews its lease. The longest such step merged their schemas. Moving that one to a thread was not enough: the leader still stood still for 4.0 s.

**Fix.** The steps that go through all files leave the loop, by `View.going_through`. Those files were added on four nodes, once each way:

| | Longest step of the loop, s | Changes of leader | The add, s |
|---|---|---|---|
| Before | 6.5 | 2 | 98 |
| After | 0.14 | 0 | 82 |

**Upkeep** had steps of the same kind. With a year on 8,192 simulated nodes, taking the inventory held the loop for 1.07 s, placing ranges for 0.87 and a commit for 0.46. The inventory is now taken in steps, which was not timed again. The other two stay on the loop.

**Test.** `tests/simulation/test_many_input_files.py`.
