# One set of time zone rules

Each node asked its own system. With the rules of 2025, Vancouver's taps of December 2026 were an hour early. Arrow asked the system too, for Hive's INT96 and to spell a timestamp as a label.

| Option | Outcome |
|---|---|
| Only the package `tzdata` | Needed, but machines may have different releases of it. |
| Rules inside our own package | Not built. A change of law would need a release of ours. |
| Refuse any node with another release | Not built. It would stop every job from a laptop that is newer than its cluster. |
| Send all zones with each job | Not built. Every request has the options. |
| **Send the zone of `--timezone`, and the client's release** | Chosen. |

A file may name a further zone, in a cell, a footer or a type. A node with another release then refuses, if the column is used and the zone is not a fixed one. The message says which option sends that zone along.

Datasets and results keep no rules, so that next year's rows get next year's. Rows that are stored stay as they were read.

`zones.as_text` replaces Arrow's cast, and a test holds the two equal, since stored labels have Arrow's spelling.

## Cases that the manual leaves out

- If a file names another zone, as Hive's footers do, a node reads it only with the client's release of `tzdata`, and otherwise says so.
