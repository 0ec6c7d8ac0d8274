# Copies are judged at the commit

## The problem

A node answers a save once two of its keepers have the file, and its keepers are those of the epoch's start. So [an add was confirmed within one zone](bugs/an-add-was-confirmed-within-one-zone.md) long after another was back, and [a loaded job could depend on two machines](bugs/a-loaded-job-did-not-outlive-two-machines.md).

## The decision

`protocol/epochs/durability.py` stands before the commit of a job's labels, of its versions and of a dataset's change. It holds the files' real holders against the nodes that can be used then, by the same `is_saved` that the nodes use. Where copies lack, it asks other nodes to fetch them. A dataset's commit checks once more inside its swap.

Only the chosen design was built. The others were ruled out by reasoning.

| Option | Why not |
|---|---|
| End the epoch when a zone returns | It builds an add again. A zone behind a lasting cut returns at most every 10 minutes, so a longer add might never end. It remains as the way out when the zone takes no copy. |
| Commit, and confirm after the repair | Readers would see a version that is not yet saved, and the files that it replaces could go first. |
| Let the saving node go round a slow keeper | It knows only its job's machines, of which a small job has three. |
| Have the save itself wait for the third copy | The gap between saves is ten times a save's length, so one slow disk would make them rare. |
| List the disks to count copies | A file is visible before it is durable, and a hung disk gives no listing. The senders know what was acknowledged, so `CountCopies` asks them. |

A slow copy gets a second machine beside it after a second, or after as long as the save took if that is more. Each further one waits twice as long, so that full links are not filled further.

The record still names two holders of a version's file, since its size is budgeted so. A copy in a returned zone is entered at once: if the first zone is lost next, there may be no leader to count.

A job that has not said `loaded` has not promised to outlive two machines. Its versions [wait for a third copy only while there are more machines to ask](bugs/one-hung-disk-of-three-held-up-a-fit.md).

A dataset's change needs two copies, as D1 says, and waits for its third only briefly.
