# Riders are counted at the load

**Problem.** A gateway withholds a fit of fewer than 50 riders. At 94699a4e four files each held a part of that verdict. They asked the dataset as it was at the time of the question, parsed the filters' display texts, and found the riders' column by seven names. Each passed when it could not tell. A model-run test got one rider's days and hours in six ways ([the bug](bugs/a-viewer-got-one-riders-fit.md)).

**Choice.** The load records the count, and `protocol/core/headcount.py` judges from the job's `Layout` alone. A status, a result's `is_aggregate` and the gateway all ask that one function.

| Where the count comes from | Cost |
|---|---|
| The riders are a mode: its size | None. Jobs of earlier releases have it too. |
| They are only a column of the dataset: `Window.marks` collects hashes of the kept rows' riders, and stops at 50 | One cut of one tile for each window, as a rule. All three loaders pass through `marks`. A filter that leaves a window fewer than 50 riders has its columns unpacked once more. |
| Files without such a mode, and earlier releases' jobs without one | Not counted, so withheld |

On a dataset of 20 million rows and two nodes, a fit without its riders spent 7 ms of processor time on the count, in two cuts. With a filter that left one rider it spent 52 ms, over all rows.

**Options that lost.**

- *64 bits, one for each rider's hash,* as `filtered_users.py` has for ten riders. It takes about 97 riders to set 50 of 64 bits, so ordinary small fits would be withheld. The hashes stay in the load's messages, and only their number reaches the ledger.
- *The long column, always.* A dataset that has an id for each trip beside its cards has the trips as its long column, and one rider makes 50 trips in a month. A first add of one card makes the stations the long column for good. So a column that is named for riders goes first, and a place is never taken.
- *Counting any column of files.* The reader would decode columns that no mode needs, and still could not tell which is the riders'.
- *Dropping the gateway's own count.* `anomalies` and `inspect` are queries without a load, and the rule on filters needs the riders of the rows that a load never keeps. So `gateway/headcounts.py` stays, for questions that are yet to be put. It no longer judges any finished job.

**Which column is theirs.** The first fixes had lists of names for trips, accounts and riders, and each tester found a name that they lacked or misjudged: `fahrt` passed for riders, and `passengers` beat 600 accounts. No list can end that. 600 accounts beside three party sizes are the same table as 600 gates beside three accounts.

| Option | Outcome |
|---|---|
| Count every column, and take the least | Any `direction` withholds every fit. |
| Ask whenever two columns could be the riders | Safe, but it stops most feeds whose riders are not called `card`. |
| Riders are the labels that are seen on two days | A nightly add sees one day. |
| The long column, if its labels have four rows each on average; else ask | Chosen. The writer of tiles knows both numbers exactly, so it costs nothing. |

So `--riders` decides, then a name in the singular ([`uid` only if it has no rival](bugs/what-new-testers-found-in-the-gateways-fixes.md#the-name-uid)), and then the long column if it recurs. An add notes its finding in the dataset's schema, where a later `--riders` replaces it. The lists of trips and accounts are gone. A first add of one day, or an upgraded dataset before its next add, may be asked for the word. What stays: if a recurring column such as gates has more labels than unnamed riders, it is taken for them until the operator says otherwise.

**Answers come from the whole result.** `score`, `changes`, `anomalies` and `assign` of a dataset read the whole result, and `withholding.shown_answer` then takes out what the copy lacks. The caller's own files still meet the copy, since with them every option and message is open.

**Messages.** The review proposed to mark each message that quotes input where it is raised. A scan of the format strings found labels without quotes in several, among them every `--where` that a message repeats. One forgotten mark would be a leak again. So `gateway/masking.py` lists what may pass instead: figures, what the reader knows, and the words of the program's own texts, which it reads from the package once. A label that is itself such a word, and is not quoted, still passes.

**What it costs.** A viewer no longer gets fits of files whose riders were left out of the modes, nor the counts of an add. An analyst's question with several filters takes up to three counts for each filter, in place of one.
