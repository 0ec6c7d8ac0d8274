# A first reading of the manual

**The problem.** The pages under docs/ had 42,244 words, against an aim of 22,000, and many sentences could be understood only by someone who knew the code.

**The method.** A model that was new to the project read the pages, and noted what the twelve most-read ones meant and what it could not understand, before it opened any code. It then looked the answers up in the docstrings, the messages and the journal, and ran the tutorial's commands. No person has read the result, and no second newcomer has either.

| Page | What it took the page to mean | What it could not understand | Words before | After |
|---|---|---|---|---|
| tutorial | From files to a report in eight steps | "The plain fit" was a third sense of that word. "20% is good" stood beside sample data that gives 10%. | 668 | 701 |
| analysts | The same through a gateway | "Tested on Linux, without the modules that Windows lacks" | 420 | 442 |
| datasets | Keep rows on a cluster; add, correct, drop and erase them | Most of "Corrections"; "say one of these words"; "a dropped row still supersedes its key"; "hold up no add"; "lets go of them" | 3,030 | 2,307 |
| input | Files, options, labels and times | The row of `--dated-by`; "a dataset goes only by its own"; "a truth"; "refitted modes" | 2,439 | 2,179 |
| results | What a result has, and the commands that read it | "Held the fit to fresh data"; "the spread of 36 equal riders"; the table of sums | 2,570 | 2,003 |
| comparing | How a change is told from chance | "A fall must also exceed the rise in rows"; "emptied dates"; the fallbacks of `anomalies` | 2,772 | 1,820 |
| repeats | A key, or else a rough guard | "Lost seconds"; "up to 512 keys of each length and case are sought" | 592 | 531 |
| unknown | Declaring outages | "A column of remarks stays one"; "warm starts keep that word"; "a level" | 1,052 | 910 |
| operating | Monitoring, replacing machines, and the queue | "It stays safe unless"; "rows count a quarter"; "a job that three of them have passed" | 1,441 | 1,429 |
| troubleshooting | Stalls, and starting the ledger | "Gone back" and "its candidates" were never defined. "An earlier copy is refused" | 1,175 | 1,210 |
| backup | The scripts, and erasures after a restore | "If all are, restore the former hosts"; "looks like one without jobs" | 1,507 | 1,535 |
| promises | What holds under failures | "Set aside", "candidate", "period", "generation", "the operator's word"; the head of the table of waits | 3,120 | 3,214 |

**What it got wrong.**

| The words | Its guess | The meaning |
|---|---|---|
| A dataset's "longest column" | The column with the longest text | The one with the most labels. The page now defines it, and the glossary has the long mode. |
| A dataset's `notes` | Remarks | The file that records the added files and the erasures |
| A bucket "gets no second copy of a factor" | Each factor is written once | An export leaves no hidden temporary copy, which would outlive an erasure |

One sentence was no longer true: `anomalies` was said to be queued as a job, but it borrows nodes as a query.

## What was done

- Sentences that it could not understand were written out, with the reason before the rule. The glossary gained seven words. No promise was removed, and those that were reworded say the same.
- A refusal left the manual if its message names the cause and the options to type. That was checked by reading the messages in the source, and not by provoking each one.
- Rare cases, thresholds and long tables moved to the entry of their design, mostly under "Cases that the manual leaves out" and mostly in their old words. [The figures of the comparison](comparing-counts.md#the-figures) and [of unknown cells](unknown-cells.md#accuracy-and-time-of-whole-commands) moved whole, and their pages keep the headline figures with the misses.
- What concerns only the data of earlier releases is in the changelog's upgrade steps.

| The other pages | Words before | After |
|---|---|---|
| algorithm | 1,772 | 1,576 |
| cli | 1,657 | 1,666 |
| convergence | 877 | 877 |
| deploying | 523 | 523 |
| design | 1,902 | 1,914 |
| folders | 491 | 460 |
| formats | 1,881 | 1,881 |
| gateway | 1,261 | 1,261 |
| glossary | 477 | 607 |
| known-issues | 158 | 158 |
| losses | 1,185 | 1,065 |
| machines | 837 | 841 |
| memory | 440 | 440 |
| object-storage | 360 | 364 |
| python | 782 | 782 |
| recipes | 952 | 899 |
| security | 836 | 845 |
| testing | 897 | 786 |

Some of these also changed for new features meanwhile.

## The aim is missed

Without the page of performance, docs/ went from 38,074 words to 35,226. Few cases had ended: most of what went is still true, and only moved. Plain sentences are also longer than the ones that they replace, so some pages grew.

The promises, the stored formats, the list of commands and the backup page take over 8,000 words, and may lose no fact. Reaching 22,000 would take fewer features and options, or would leave behaviour that users meet undocumented.

## A second reading

Another model that was new to the project read every page at `db07b823`. It then ran the commands that no test runs on the tutorial's generated weeks: `refresh`, filters, lookups, `table`, `--names`, drops and erasures. It did not run the steps for real machines, systemd, Slurm or Kubernetes.

| What it met | What was done |
|---|---|
| The first example on datasets was refused, since the generated weeks have a column `transaction`. The test's files have none. | The example says `--no-key`, and what to give in its place. |
| `refresh` of those weeks said that a date which nobody had typed would drop everything, and offered `dataset delete`. | The message says that the weeks end last Sunday, and names `--until`. |
| The table of packages lacked `gateway`, and the glossary did not join "long mode" and "long column". | Added |
| The page on testing cited runs of three earlier commits. | They [moved](fault-tests.md#the-runs-that-the-manual-used-to-cite). |
| The changelog gave a format to saved parts, which are gone, and listed its speed-ups as internals. The one step that stops an unattended schedule was the fifth row of a table. | It opens with the gains and five steps. |

The README and docs/ went from 37,834 words to 34,573, as `wc -w` counts them, which takes about 2,800 bars of tables and the like for words. **The aim of 22,000 is missed again**, and the journal gained about as many words as the manual lost.

| Cut | Words saved |
|---|---|
| `formats`: fields that only the program reads are named, and described here. So are the insides of a cluster's files. | 720 |
| `input`, `cli`, `machines`: what `--help` or a refusal says | 1,010 |
| `results`, `datasets`, `operating`: rare cases and thresholds | 940 |

| Not cut | Why |
|---|---|
| The backup scripts could be files in `deploy/`, for about 650 words. | Operators have been told to take them from that page, and an installed wheel has no `deploy/`. |
| The promises' timings could move here. | The simulator checks them, and a promise that only the journal has is a weaker one. |
| The list of commands could give way to `--help`. | It is the one place that links each option to its page, and a test keeps it complete. |

A search for dead code (`vulture`, and each top-level name against its importers) found one function of six lines, `cut_weekdays`. Three more are used only by tests, benchmarks or an experiment, and stay. The runs of six lines that occur twice are signatures, imports and lists of fields. So the source's size is not dead weight that a tool can find.
