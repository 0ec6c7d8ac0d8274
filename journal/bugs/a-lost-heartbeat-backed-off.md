# A heartbeat that a full queue dropped four times cost a healthy node

Status: fixed. That a real fault on full links can show late is [another bug](a-fault-on-full-links-shows-late.md).
Cases: cluster 20, as far as the simulator shows it; `test_a_job_on_full_links_never_stalls[0.005]`

Found by the test suite, where it came and went. An independent reading of the tests (model-run) showed that it went by the length of `TMPDIR`: of 30 different runs of seed 0, one stalled with "lost m3.2".

**Why it came and went.** Messages name the input's temporary folder, and simulated links were given their real size. They now get the size that the message has with a folder of 34 characters. That is the length that failed, so with the source of `e85b66e` the test then failed under another `TMPDIR` too.
Any change to a message's fields gives another run, and the other fixes had hidden the failure within half an hour. So the story is also scripted.

**Cause.** While a version was being saved, the queue of 5 ms dropped one heartbeat at 0, 0.2, 0.6 and 1.4 s. TCP doubles its wait, so the next try was due at 3.0 s, and later heartbeats waited behind it. The node's answer to the leader's probe had left in the same instant, and did not arrive either. The leader gave the node up at 2.8 s.

**Fix.** Both ends of a connection for heartbeats set `TCP_THIN_LINEAR_TIMEOUTS`, under which the wait doubles only after six repeats. The simulator's streams do the same. These are the seconds at which Linux 7.3 repeated one lost packet on a timeout:

| | Repeats |
|---|---|
| Plain | 0.41, 0.83, 1.66, 3.33 |
| With the option, under CUBIC or Reno | 0.41, 0.63, 0.84, 1.05, 1.26, 1.47, 1.67, 2.11, 2.94 |
| With the option, under BBR | 0.41, 0.83, 1.66, 3.33 |

**What failed.** The first version only set the option. The simulator passed, and the test on real sockets did not, since this kernel's default is BBR. Such connections now change to Reno.

**Not built.** Heartbeats by way of another node of the machine would change what a cut means. A longer patience would break the 5 s within which a stall must show. The real transport already sends a stuck heartbeat round by the ordinary connection, if that one moves; the simulator does not, so it is the harder case.

**Tests.** `test_a_heartbeat_that_full_queues_drop_four_times_stalls_no_job` stalls with doubling waits. `test_a_lost_heartbeat_or_answer_is_repeated_without_backing_off` asks the kernel, and fails without the fix. `test_a_seed_gives_the_same_run_under_any_temporary_folder`.
The original story passes with the source of `e85b66e` and the new streams. The one false stall on real processes had left no logs, so it is not known to be this one.

**Cost.** Up to six more small packets for a heartbeat that is lost. Not timed.
