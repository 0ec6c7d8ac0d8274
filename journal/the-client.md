# The client: start-up, and comparing weeks

## How many nodes a fit of its own gets

A fit of 3 million nonzeros has 5 s in all, and importing NumPy and Arrow takes about 0.2 s in the client and again in the nodes'
parent. So the client starts the nodes before its own heavy imports. That means choosing their number from file sizes alone, with a
guess at the bytes a row. A wrong guess costs only time.

Wall seconds of the whole command, medians of 3 seeds on 8 vCPUs shared with other work:

| Nodes | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Bike trips: 275,000 nonzeros, rank 12 | 2.4 | 2.8 | 3.2 | 4.4 |
| Stand-in: 3 million nonzeros, rank 32 | 4.5 | 4.2 | 3.6 | 4.1 |

One node a core would nearly double a small fit's time, and at 3 million the choice hardly matters. The rule is a node for about every
300,000 rows. Of each time, 0.8–1.5 s was outside loading, fitting and exporting.

## Where last week's factors come from

The report compares each component with the warm start's, and last week's folder may be gone by then.

The first design copied the earlier short modes into the new result at export, from the earlier folder. That fails for a job that is
submitted on Monday and exported on Wednesday from another machine. The nodes already hold those rows, since the fit started from them,
and were dropping them at convergence. Now they stay until the job is deleted, and the export fetches them: 1.6 MB for the weekly
tensor. The long mode is not sent when it is at least twice as long as any other, since its rows are refitted from the rest. So the
comparison has no cosine for riders.

Bike trips of 2014, the second half-year (666 bikes, 71 stations) from the first (687, 73), rank 12, default settings:

| Seed | Cold: fit, exchanges | Warm: fit, exchanges | Mean cosine: stations, hours |
|---|---|---|---|
| 0 | 0.1893, 320 | 0.1888, 61 | 0.96, 0.96 |
| 1 | 0.1946, 42 | 0.1891, 50 | 0.95, 0.94 |
| 2 | 0.1888, 201 | 0.1875, 11 | 0.96, 0.96 |
| 3 | 0.1938, 204 | 0.1925, 11 | 0.96, 0.96 |
| 4 | 0.1885, 144 | 0.1890, 74 | 0.94, 0.94 |

The warm start takes a quarter of the exchanges at the median and keeps the components. It stays near the earlier optimum, and was
up to 2.8% below the cold fit with the same seed.

## Which mode the report hides

The first rule hid the longest mode that is not a time. It showed the cards of a network with 45 cards and 120 stops, and hid the
stations of a tensor with no people at all. No rule from sizes can work: eight drivers look like eight fares, and a second mode of people may be any length.

A list of words for people (card, user, ...) fails in the dangerous direction, on every name that it lacks and in every other language. So the list
is of what is *not* people: times, places and kinds, judged by the last noun of the mode's name, so that `card_type` is shown and `station_agent` is not.
`origin` and `destination` are stations in one tensor and callers in another, so labels that look like addresses overrule the name.

The price is that `mode2` or `Haltestelle` is hidden until `--show-mode` names it. The page and the command both say so. Of the two mistakes, that is
the one a user notices and can undo.

## What a killed client leaves

Drafts of results, tables from memory and a fit's own cluster all hold personal data. A sweep by the next command alone leaves them for ever where no
command follows. A watching process alone dies in a power cut. So `scratch.py` has both: a shell that waits on a pipe, and starts Python only if the pipe
breaks; and a lock in the folder, by which a later command knows that it is abandoned. A folder is renamed before it is removed, so that a
wrong verdict makes an export fail, and can never publish half of one.

An upload whose client has died is deleted by the leader, once its record has stood still for 10 minutes of the leader's own clock. A live client rewrites it
every minute. Marking the job as failed would keep its files for a restart, and nobody may ever learn its id.

## Open files

Under the usual limit of 1,024, two of three fits on 512 nodes failed in the client. An export has a connection to each node. When the leader is slow to list the
nodes, the client probes each on a second, urgent one, which by the count is the cause; it was not reproduced at that size. Raising the soft limit fails where the
hard one is 1,024 too, and changes a notebook's whole process. So the transport keeps within the limit, less 256 or a half for files, and closes its longest idle connection
to make room. Keeping a quarter for files was too little in the test, with 48 nodes and a limit of 64. Past 768 nodes under 1,024, an export repeats some handshakes.

## The status page has no script

It is rendered on the server and reloads itself, so it shares the report's templates and escaping, and its content policy forbids
scripts outright. A cookie would hide the token from the address bar, but browsers send a host's cookies to every port on it, which on
a shared machine means to other users' servers. So the token stays in the address, with no referrer and no access log.

## Cases that the manual leaves out

- A fit's time left comes from the latest similar fit, or else from its own pace so far. The second kind has been off by up to four times under `poisson`, and by far more early in a fit with another loss.
