# A card that a filter named stayed in the ledger's log after its erasure

Status: fixed.
Cases: none

**Found by** independent testing of erasures (model-run). An add said `--where card!=C00007`, and that card was then erased. No value of the ledger had it any more, but `ledger.sqlite-wal` did, also after `cluster down`. etcd's log had it too.

**Cause.** Both ledgers keep replaced values in their logs until those are reused. Only labels that a command has named get there, and no rows.

**Fix.** [The ledger holds no labels](../labels-in-files.md). That replaced the first fix, which follows.

**First fix, at `fe49e0b7`.** An add no longer writes the riders of its filters. Its record has a token of each label's hashes, so a misspelled one is still refused, and the client puts the label back into the message. The dataset keeps such a filter as it keeps a list. After the add, the client names the labels of all columns but the long one, so that reports still show `operator=Tram`.

A local ledger that has datasets also empties its log every ten seconds and at `cluster down`, and overwrites freed pages. It syncs before it takes the write lock, and waits for no reader. It does not do so with under 8 MB free, where the log needs its room. At first the emptied log gave that room away. Independent testing of the fixes (model-run) then had another program fill the disk, and no job could be deleted. Now the log sets 5 MB aside again at once, on file systems that can.

At first a filter that listed two spellings, as `operator!=Test,TEST`, was refused as misspelled: only its text had shown that a label occurs beside a near one. Independent testing of the fixes (model-run) found that. Now its hashes show it (`test_an_adds_filter_may_list_both_spellings`).

**What it left open.** etcd's log could keep a label that was in a fit's `--where`, a list of `--unknown`, a refusal's message, a filter of a second column of ids, or an earlier release's add. It also kept the filters' hashes, against which a guessed id can be tried.

**What failed.** `experiments/etcd_scrubbing.py` tries to get one replaced value out of a member of etcd 3.4.23 that keeps only one old log file (one run, on busy cores):

| Step | Seconds | Still in |
|---|---|---|
| Compact | 0.0 | The log and the database |
| Defragment | 0.0 | The log |
| Write 70 MB, to begin another log file | 11 | The log |
| Write 5,001 entries, to force a snapshot | 43 | The log |
| Wait for etcd's purge | 35 | Nothing |

So each erasure and each deleted job would send 70 MB through the ledger, where [one long list already stops it on thin links](a-long-list-stops-a-ledger-on-thin-links.md). It was not taken. Sealing all such labels with a key in the dataset's files was not built.

**Cost of the first fix.** Results of a new dataset show a filter of its long column as `card!=...`. A local ledger with datasets syncs three more times in ten seconds, and keeps 5 MB for its log. That probably explains why an add took 50 s for 35 where each sync took 1.2 s, and 128 for 72 at 2.6 s (one run each, on busy cores, with other changes between).

**Tests.** `tests/cluster/test_riders_in_etcd.py` and `tests/simulation/test_label_files.py`.
