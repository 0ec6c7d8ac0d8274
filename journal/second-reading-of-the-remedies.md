# A second reading of the tests that the remedies changed

A model that wrote none of the remedies ran this check. It reran earlier cases, and read every change since `fe49e0b7` to the fault, simulation, cluster and listing tests, to the promises, and to the former expected failures.

## The earlier cases

They ran on four busy cores for 25 minutes, so many were left out.

| Set | Run | Right | The others |
|---|---|---|---|
| Wrong answers at `fe49e0b7` | 32 of 32 | 32 | |
| Their controls | 32 of 32 | 32 | |
| Finds at `e85b66e`: datasets, answers, reports, record, upkeep and most of the review | 85 of 163 | 79 | Three cannot be staged at `fe49e0b7` either. Three were not run again with their new word. |
| Bugs of `b34adea`: the analyst's | 19 of 179 | 17 | One cannot be staged at `fe49e0b7` either. One was not run again with its new word. |

No regression showed. Nineteen cases needed `--no-key`, two `--reverts`, and two `dataset reopen`, all as the changelog says.

Four cases were not confirmed. One stalls until `dataset reopen`, with which its twin is right. Two fail at the add of a file that is sent again after its correction, and should need `--reverts`. One asks for the weekdays of numbered hours, and should need `--week-starts`.
The finds in loading, connectors, losses, the core and scale were not run, nor were the bugs of `6a687fa`.

Later, three of those four were right with their word, and the finds in loading, connectors, losses and the core were run. Of the 68 that ended within eight minutes, 67 were right, and one stopped to ask for `--no-key`.

The demo's report still names its hours of the week. The tutorial generates timestamps, which need no word.

## Tests that were made stricter again

| Test | What had changed | What was found | Now |
|---|---|---|---|
| Huber's level under an outage | Its tolerance rose from 5% to 6%. | L-BFGS on the dense loss puts the optimum 5.67% low, and the fit is 5.69% low. The former limit was wrong. | Both fits must be within 0.5% of that optimum. |
| Log links come to rest | Their limits rose from 800 to 1,200 exchanges, and from 200 to 300. | The first rest is no later: 160 exchanges on 600 riders of three taps. Its confirmation takes that fit from 161 to 974. | The first rest keeps the former limit. |
| The audit's floor | A group is held against at least a tenth of the mean gain. | The code agrees with [the definition](../docs/convergence.md), and the 29 seeds and the limit of a quarter are unchanged. But a stopped fit passed unread, and nothing tested the floor itself. | Each fit must converge, and the floor has a test on both of its sides. |

## Changes that hold

- The limits of any system are now tests of what [the promises](../docs/promises.md#limits-of-any-system) state. The expected failures that remain are all waits.
- The checker of records excuses a worse end only if it is `stopped`, and a planted bug shows that it does.
- After a restore, the tests assert that fits wait, and then reopen.
- One story of backups now draws past the tokens that its first world used. Two worlds with one seed drew equal tokens, which real machines do not.
- The bound of 25,000 bytes on an entry is unchanged, and is now read from a real etcd's log.
- Four stories changed their timing: a pause before three machines leave, a planted sweep that begins after loading, a hang that ends for good, and a silence that is timed by the leader's clock. Each now makes sure of its premise, and keeps its assertions and its seed.

## What is weaker

- A component's count is held to 5%, or to 2% of the total, where it was held to 0.5%. The division no longer has the riders, so the product is less exact, and the test only follows it. A renamed station has left that test, since its taps now count as a new pattern.
- Beside two patterns that are alike, an unlike one had a standard error under 1%. Its interval is now −30% to +41%, around a change of −0.7%, and no test bounds it. That is no false claim, but such a comparison finds only large changes.
- If a stub shows that a later erasure's receipt is lost, the operator now gets only the note that follows every restore. Its test therefore no longer tells that case from others.
- The limit about an amount called `count` is tested only with its remedy.
