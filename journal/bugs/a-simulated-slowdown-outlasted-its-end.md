# A simulated slowdown went on for 100 s after its end

Status: fixed.
Cases: simulator seed 400920289

**Found by** fresh simulator seeds, and traced from the seed's log. The bug is the simulator's, and the product is unchanged.

**How it showed.** A job of three ranks was still `running` when the patience after the faults ran out, at 257 s. Given more time, it converged at 260 s.

**Cause.** The simulator fixed the duration of a thread's work when that began. One machine was 20 times slower from 4.9 s to 24.9 s. It began a trial of 5.5 s at 13.4 s, which therefore ended at 124.7 s. So a fault went on through 97 s that the checker counted as calm. The job was right to wait: the third machine was drained, and a search on two waits for both.

**Fix.** When a slow spell ends, and when all faults do, the rest of the work under way is done at the machine's present speed. The trial now ends at 29.9 s and the job at 170.5 s. The patience, the workload and the times at which faults begin and end are unchanged. More patience was not chosen, since it would loosen every seed.

**Test.** `test_a_trial_that_began_on_a_slow_machine_speeds_up_when_the_faults_end` in `tests/simulation/test_rare_meetings.py`, which fails with the bug put back, and also if the rest of the work is skipped.

**Cost.** Seeds with slowed work under way at those moments have another story from then on. Work slowed by a `straggle` that ends within the storm stays slow until the storm ends.
