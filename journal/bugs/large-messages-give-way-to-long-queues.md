# Large messages give way to programs that keep over 300 ms in a link's queue

Status: open.
Cases: cluster 28

**Found** in the project's own [records](../full-links.md#limits).

**The wrong guess** was that the cause is the cap of 250 ms on what counts as the path's own delay. In the model it is: with a cap of 2 s, 4 MB beside a queue of 0.5 s took 8.6 s for 41.
On real links the queue grew from 0.12 to 0.6 s during the sending. The least delay stayed at 0.12 s, and the budget fell to its floor.

| `experiments/full_links.py` | Seconds beside 32 streams, at 300 Mbit/s and a queue of 700 ms | An urgent call's median, alone at 10 Mbit/s and 1 s |
|---|---|---|
| **Today** | 48.2 | 0.37 s |
| A cap of 2 s | 42.3, 44.2 | 0.62 s |
| Also, the least delay is renewed after 3 s at the floor (`experiments/longer_standing_queue.patch`) | 39.6 | 0.59 s |

Each figure is one run on a crowded host. Neither was kept. They gain under a fifth, and lengthen the queue that heartbeats wait in, since a process cannot tell other programs' queue from that of its machine's other nodes.

**Test.** `test_nor_does_a_long_one` in `tests/simulation/test_budget.py` is expected to fail.
