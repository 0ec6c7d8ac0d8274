# Where the documents contradicted each other

A reading of the documents at `b34adea` (model-run) listed 17 places where they disagreed, or said less than the requirements. Where the product could keep the stronger promise, it now does. Elsewhere the limit stands where the promise is made.

| | The contradiction | Outcome |
|---|---|---|
| 1 | "After any crash", but `resume` could take jobs back; no page on backups | `resume` asks before it gives up saved work. P1 and P3 name that and a restore as their exceptions: the operator has then chosen to go back. [Backup](../docs/backup.md) has a page, tested as printed. |
| 2 | "Two machines", but the README's commands use one | Cannot be kept on one machine. The README's first paragraph and P1 say so. |
| 3 | "Always matches", but `verify` drew the job's own sample | `verify` also [sums without that sample](bugs/verify-trusted-the-sample-and-its-error.md). Still a limit: `--from-parts` names figures that it cannot check, and a deleted version cannot be recomputed. |
| 4 | A stall within 5 s, but not without the ledger | [Mended](bugs/no-stall-showed-without-the-ledgers-majority.md), and the checker counts from the fault. A hung disk is still given 60 s before it counts as failed. |
| 5 | "None broke P1 to P5", of seeds that broke P5 | The seeds' causes are mended, and the sentence is gone. |
| 6 | `loaded` on one host, with no copies | [No longer said there](bugs/a-local-cluster-said-loaded-without-copies.md). |
| 7 | "Never a partial tensor", but `forget` and cut-off text | `forget` [refuses](bugs/forget-dropped-input-unnoticed.md). Text that is cut between lines [cannot be noticed](bugs/damage-that-leaves-a-valid-file.md), and the promise links to that limit. |
| 8 | "Steps do not wait for stragglers" held for one loss of ten | Now said of Poisson alone. Making the other nine go on without late blocks would be a new method. The long period still rests on one seed. |
| 9 | Three limits for "converged" on small groups | [Open](bugs/small-groups-fail-the-audit.md). The 2 x 2 grid's shortfall is [mended](bugs/poisson-log-rested-at-a-poor-optimum.md). |
| 10 | "Nothing of a person", by the mode's name | Labels count as well as names, and `inspect` hides people's modes. The promise is now of the modes that are omitted. Ids that look like stations are [open](bugs/ids-in-reports.md). |
| 11 | Keys must be owned, or may be shared by group | The code never asked for an owner. The page is mended. |
| 12 | "Whole or not at all" in object storage | It has no rename, so that holds for elastic-cp, and for programs that wait for `result.json`. Said with the promise. |
| 13 | "1 to 1.5 times the peak", beside an estimate below it | See [the bug](bugs/the-memory-estimate-is-under-for-beta.md). |
| 14 | No bound on a time limit's overrun | See [the bug](bugs/a-pass-outlasts-the-time-limit.md). |
| 15 | Upgrades "need no step", but some results must be made again | The changelog says both in one sentence, and lists them. |
| 16 | etcd 3.5 was run, and was not | It was run by hand with an earlier release. The page says so. |
| 17 | Small ones | `export` waits 60 s and `Job.export` 600: both are documented, and changing either would alter scripts for no gain. The changelog links to the rule for fits below the null model. Version numbers rise across `restart`, and the page says so. |
