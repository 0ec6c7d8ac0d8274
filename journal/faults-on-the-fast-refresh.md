# Faults on the fast refresh, the questions and the gateway

A model that wrote none of these changes listed what the documents promise of them, recorded what clients got while nodes failed, and held
the record against each promise. It had four to six cores of a 32-core host whose load was 30 to 120. The scripts are in
`experiments/fault_scripts/`, and run from the repository's root with `PYTHONPATH=.`.

## What was found

**A lost row of the mesh failed the job.** From 64 nodes on, the leader and the ledger's hosts are outside the mesh, but may have a block.
Such a node borrows a place by a hash of its address. If every node of that row was gone, `routes._by_row` had no relay to choose, and raised
`ZeroDivisionError`. The third such error fails the job, which breaks P5. It takes no more than a machine with a row's worth of nodes. On 6
machines of 6 nodes, with a spare for every 4, 4 of the 8 refreshes that lost a machine failed: all that lost it after the search had begun
to end. `Mesh.place` now lends a place in a row that has nodes. The test is in `test_mesh.py`, and failed before. After the fix, 11 of 11
such refreshes ended right.

**An analyst got riders' birthdays.** In a dataset that is dated by `time`, `fit --modes card,station,born:date --public date` gave a stripped
result with each birthday as a label, and that rider's counts by station. `inspect` and a viewer's report showed them too. The gateway trusted the
fit's dated column, and not the dataset's. That is mended in `733eee56`, and the repeated search found nothing.

**A dataset whose own filter left two riders gave results** for fits without riders. That is mended in the same commit, but was not tried again.
`score` on such a dataset still gives its totals.

## The runs

| Promise | Run | Count | Broken |
|---|---|---|---|
| D1, P3: a refresh publishes only what its job ended on. That equals a later export, and a repeat is right and leaves no hidden folder. | `refresh_faults.py`, 4 to 36 nodes, with previews forced; 7 of them as shipped, on 70,000 riders at rank 64 | 135 refreshes and their repeats. 132 met their fault, 121 took a preview, and 22 abandoned it. | 4, by the mesh |
| D2 to D4, copies: exact answers beside kills, pauses, cuts, damage and erasures | `question_faults.py`, 36 and 42 nodes | 228 answers, 40 after a recovery; 146 damaged copies; 19 erasures; 10 checks by `verify --cluster` | 0 |
| P1 to P5, with touched rows | `tests.faults --wide`, 6 and 36 nodes, seeds 31001 and 31003 | 72 faults, 188,679 reads replayed, 96 losses recomputed | 0 |
| The same, and D1 to D4 | `tests.faults --datasets --rows`, 6 nodes, seed 31002 | 39 faults, 30 changes, 168 losses recomputed | 0 |
| The same, from outside | An older checker in network namespaces, 180 s | 12 faults, 55 fits, 15 changes | See below |
| The simulator's rules | Fresh seeds from 731,000 on, with and without datasets, zones, filters, refreshes and touched rows | 1,320 seeds | 0 |
| The same, on the paths of large jobs | `large_paths.py` | 840 seeds; 1,389 previews stood, and 7 were abandoned | 0 |
| A call survives its gateway, and makes one job. A revoked token stops within 5 s. Without the ledger nobody is served. | `gateway_faults.py` | 227 fits beside 30 kills or pauses of gateways, 13 kills of nodes and 4 outages; 17 revocations, the slowest in 0.7 s | 0 |
| No private label reaches an analyst or a viewer, and a role's refusals change nothing | `gateway_labels.py`, with cards as words and as integers | About 200 commands each, of which 42 are forbidden | The birthdays |

The slowest stall showed after 3.5 s. The runs were spread from `a545d004` to `1ed3efcd`. The last commit met one run each of the questions, the gateway's
faults and the outside checker, and 420 seeds, of which 300 ended after the table was made. The last 17 refreshes ran at `f2832d68`.

The outside checker reported 13 refused adds as a breach of P5. All are the [documented questions](../docs/datasets.md#corrections) about corrections that
are taken back, which it does not know how to answer. So its datasets stopped growing, and the run proves less than its length suggests. A run
on the earlier code, to see the same refusals there, was cut off before it ended.

The simulator's own seeds never preview a fit or cut a pass short, since their jobs are too small. `large_paths.py` forces both. Five of its first
60 seeds failed because its own checker did not know the feed's bad file. They pass now, and that batch is not counted. One run of the outside
checker and one batch of seeds crashed when their compiled modules were overwritten under them.

## The second reading

Every changed test and rule below is as strict as before.

- The replay allows an estimated total in fewer cases than it did, and a new forgery holds it to that. With touched rows it also compares the subsets.
- The planted bugs of `test_tree.py` and `test_leaving.py` are now caught on several seeds, each of which first passes without the bug. Those of
  `test_sums.py` and `test_checkers.py` only moved with the code.
- `test_which_files.py` expects no anomalies where it expected a refusal. With one of the three files left out there is one, so it can still fail.
- `test_side_by_side.py`, the search's budgets and the public name `origin` assert rules that were changed on purpose.
- The reworded `docs/promises.md` promises the same.

## Not tried

- Separate machines, real power losses, and more than 42 nodes. The spares and the outsiders' tree of a large cluster were reached by lowering limits,
  and no trap met the listing along that tree. Only the simulator's named tests break it.
- A previewed export to object storage.
- On real processes: passes that are cut short, a searcher with over 131,072 rows, a warm start in pieces, and files of 64 MB on a full disk.
- Whether an erased label leaves the nodes' memory. Only answers and disks were examined.
- The gateway with TLS, and what differences between two fits can tell, which it does not promise to hide.
