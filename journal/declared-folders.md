# Declared folders in place of guessing where the input lives

## The problem

A job must know whether a machine that is down, or shows an empty folder, may hold input. The listing guessed that from inodes, boot ids, mount tables, `/etc/fstab` and a bounded search for links.
Each fix met a new layout ([one](bugs/an-own-disk-passed-for-the-servers-folder.md), [another](bugs/a-missing-mount-was-excused-whatever-it-had-been.md)), and four bugs stayed open. Two fitted a part in silence, in one case
67,028 of 100,541 nonzeros. For a [machine that never joined](bugs/a-machine-that-never-joined-is-not-waited-for.md), no bytes could tell.

## The decision

The operator declares each folder as shared, or as local to named machines. A stamp in the folder, whose id is recorded, tells it from whatever else may lie under its name.
A node reports through which folders its search led (`protocol/listing/routes.py`), and `verdict.py` applies the two rules, for jobs, sums and clients alike.

The other options below were reasoned through on layouts, and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is a folder stamped? | Only when it holds input, by `cluster init` too | Stamping an empty one marks a bare mount point, and the real disk is then refused. At first any file counted, so a note or a node's own log under a bare mount point would have passed for the disk. |
| Who draws the id? | Each node, with an exclusive create, within the listing | An id from the coordinator would give every own disk the same stamp. A request of its own needs a second listing. |
| Where does a change live? | In the ledger, over the cluster file. The file alone says where nodes may read. | In the file alone, machines disagree until all have restarted. In the ledger alone, any client could widen what nodes read. |
| A mount below a folder | It inherits the kind, gets a stamp, and is remembered | Ignoring it loses a second disk in silence, which the last release noticed. Refusing it until declared refuses every site with a dataset a month. |
| A read-only share without a marker | Two machines with the same files are enough | Refusing gives most released clusters a step, since a service's user seldom may write to the input. The cost: old files under two bare mount points can pass while no machine has the share. |
| Equal copies under a shared name | Read, but only while every machine shows them | Refusing, though the result is exact |
| A folder of format 1 | Needs every machine, until all have shown one stamp with one change time, or it is declared | Taking it for shared: with files on one own disk, a second that is empty and a third that is down, it looks just like a share with a failed mount. |

## Wrong guesses on the way

- The first rule for format 1 waited only for absent machines. An own disk that was not mounted, beside one other that had files, would have been left out. It now waits for empty ones too.
- The refusal's `--on` at first left out machines with empty folders, so following it could have dropped an unmounted disk.
- A read-only share that all machines had lost looked like a mistyped name, and failed the job. Of 400 simulated seeds, 13 failed on a share without a recorded stamp. The ledger now notes that a folder has had input. A share that no machine has ever shown is still refused as having no files, and the story now lists such a share once first.
- A listing that hung below a relay was waited for twice if its repeat came milliseconds before the first was overdue: 60 s in place of 30. Listings now end together.

## Cost

One machine listed 10,000 small files in 2.19 to 2.34 s of processor time, against 2.29 to 2.74 s at 6a687fa (three runs each, alternating, on a busy host). A listing reads the ledger twice more, side by side, and writes only when it learns something.

A named machine that rightly has no input is waited for until someone says so. Clusters whose `--data-folder` was on own disks need one command.

## What remains

A false declaration is believed while nothing contradicts it: a machine that has its own files under a shared name, and is down at every listing, is not waited for. Nor is a mount below a folder that was neither declared nor ever seen.
Tables under a bare mount point at the very first listing are stamped, and the real disk then stalls the next job.

## Tests

`tests/listing/` runs the production code on real folders and links, with seeded losses. The simulator's `test_declared_folders.py` lets any machine lose its mount or join late, among its other faults.
Earlier scripts that kept input on own disks under `--data-folder` now get the refusal. Copies with one added `cluster declare` give their earlier right results.

## A second reading

By a model that did not write the change.

- **The story that lists a share before all machines lose it** is sound, since a share that was never seen cannot be told from a mistyped name. That left the case without a test in the simulator, so `a_share_that_no_machine_has_ever_shown...` now requires its refusal.
- **The three tests that now delete their input** keep their assertions, and the loss of every mount has a test of its own. The test of a remount and the export's staging only follow what a real machine shows.
- **`the_absent_and_the_bare...`** asks for more waiting before the declaration, and none after it. It is no weaker.
- **The twelve scripts** each add one true declaration before the fault, and change no check. Six of their cases were run again, and were right.
- The deleted tests of the guessing were not compared one by one with `tests/listing/`.

That reader found [a part fitted in silence](bugs/another-name-for-a-local-folder-fitted-one-part.md) and [a marker that was ignored](bugs/only-a-folders-first-marker-counted.md).

The story `a_machine_that_keeps_crashing_is_not_offered_the_lease` had stalled its job by [a bug](bugs/a-machine-that-was-set-aside-withheld-its-input.md), and now does so by a lost mount.
A third model read that change: the job is stalled as long, on the same machine, and the assertion is the same.
