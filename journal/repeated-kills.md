# Where a failure's time went

With a node killed every 3 to 5 s, a job took 1.8 to 2.4 times its clean time. Much of the difference was waiting for a process that was known to have ended, and searching again.

## Waiting

Simulated on 6 machines, each change switched off alone. Seconds from the fault until the job runs in a new epoch, over three seeds:

| Change | Fault | Without | With |
|---|---|---|---|
| The first in line takes the lease at once when a leader that used to answer refuses | The coordinator is killed | 1.5 | 0.2–0.3 |
| A refused call hurries a heartbeat, and the leader probes on hearing it | An owner is killed | 0.2–0.6 | 0.2 |
| A new leader does not wait again for its silent predecessor | The coordinator loses power | 7.9 | 3.8 |

The wait for the lease had guarded against a firewall that refuses for a live leader. Renewing more often would have shortened it, at the price of more writes in every idle second. Instead the
shortcut needs a leader that has answered this node. A walled-in node therefore causes one needless takeover, and none after it. That costs an epoch, and epochs keep it safe.

The 0.1 s in which a new epoch waits for further failures stays: 1% of 512 workers do not die in the same instant.

A job used to rest for 5 s after each failure from its tenth fruitless epoch on, to let other jobs by. A load under kills reached epoch 14, and nobody was waiting. It now rests only for another job, or after an epoch of under a second.

## The search

| Option | A failure costs | |
|---|---|---|
| Begin the generation again | Every sample and every running trial | The earlier design |
| Keep the samples | Every running trial, so a trial longer than the gap between failures never ends | |
| **Keep the samples, and let trials run on** | The lost searcher's trial | Chosen |

A trial depends only on its seed, its parent and its samples, so it needs no fence. Each node names its trial when an epoch opens, and the coordinator asks for that one again. Dealing trials by
position would not do, since positions shift when a node is lost. In the simulator a generation of 8 s ends within 9 s through a kill or a pause. Only new searchers wait for a lost block; the job says `stalled` until it is back.

On 22 million nonzeros and three cores, the search took 16.6 and 14.3 s clean, and 15.3 and 16.5 s under kills. The changes were not measured apart with real processes.

## The wrong guess: that waiting was all of it

On 297 million nonzeros and three cores, a new epoch began about 0.1 s after a node was given up, and still the job did not end. Reading the input takes as long as the gap between kills there, so each lost block was followed by
another: the load took 65 s, and copies were not complete for over a minute more. When tests then shared the cores, refits of private rows outlasted the gap too. They piled up until no worker had the shared rows, and with no version saved the training began again.
Only copies made during the shuffle would mend the first (resuming-a-load.md has their cost).

On six cores the job ended, at 2.75 times its clean time. The load grew by 2 s and the search by 2 s, but recoveries took 23 s and training 17 s more. So what is left is bringing back and refitting large blocks.
A pair of runs with 32 nodes on those cores had not ended after 125 s.

## Left as it was

Survivors wait in training while an owner is paused. They cannot read its rows, and steps taken without them would be dropped at the recovery, as the period under way is.

## The time limit

Trials now get the time that is left, and are scored as they stand when it is up. With `poisson-log`, 297 million nonzeros and a limit of 15 s, the search ends at about 20 s. A fit that is out of time before it trains also refits its private rows once, not twice.
That refit is not cut short, since every label needs a row. For the log links it is slow: on three cores it had not ended after 30 s for 300,000 riders.
