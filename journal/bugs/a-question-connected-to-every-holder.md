# A question's leader connected to every holder of its files

Status: fixed. The run on 496 machines was not repeated.

**Found** on 496 one-core machines, at `060b946d`. A fit without riders spent 11 s in `list`, against 0.4 s at `657ee745`. The leader's core was full, the other nodes were idle, and 23 of them missed an answer to a heartbeat. The first of eight questions took about 1 s there, half a minute later.

**Cause, by reading and from the machines' counters.** [Such a job now has few nodes](../questions-side-by-side.md), 20 in this case, and its tree has only those. So the leader itself asked each of the other holders for its files, about 470 of them. It had no connections to most, since idle ones close after 120 s. In a burst new ones begin 10 ms apart, and each costs a handshake. Throughout the 11 s the leader sent an even 350 kB a second more than at rest, which is 7 kB for each holder. The later questions found the connections open.

**Fix.** With over 32 nodes outside the job, `View.find` asks along a tree of the nodes that it needs. A speaker that hangs hides its group, so if a file is then missing, all are asked as before. A change of a dataset never takes this way, since it must hear of every copy.

**Test.** `tests/simulation/test_counted_cells.py` counts the nodes that the leader asks itself: 7 of 12 without the fix, and at most 3 with it. Another test stops a speaker.

**Wrong guesses.** We looked for work that grows with files times nodes, and for the upkeep's. Neither fits a cost that only the first question paid. `benchmarks/rounds.py` charges nothing for a new connection, so it cannot show this. On 500 machines its add took over 12 GB, and was stopped.

**Left.** With eight questions at once, the last one's `list` took 4.8 s and its `shuffle` 16 s. The leader's core was full then too, and each question lists and counts by itself. [Its causes have their own entry](../questions-on-hundreds-of-machines.md).
