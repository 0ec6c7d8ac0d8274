# Copies in different zones

Triples were neighbours in the order of names, and names often begin with the rack. A model that had not written the product took the first four of eight machines away after a job had converged, and the result was gone.
The odds of [disjoint triples](resuming-a-load.md) had been worked out for random losses alone.

## Without declared zones

`experiments/copysets.py` gives the share of cases in which some machine's files lose all three copies. Patterns are counted exactly, and random losses drawn 100,000 times.

| Machines | Lost | Neighbours, as before | A stride of a third | Triples by a hash | Any two others | **Chosen** |
|---|---|---|---|---|---|---|
| 8 | A run of 4 | 80% | 0 | 0 | 40% | 0 |
| 8 | Every second | 0 | 100% | 50% | 50% | 0 |
| 8 | Any 3 | 10.7% | 14.3% | 10.6% | 12.7% | 9.0% |
| 64 | A run of 32 | 100% | 0 | 100% | 100% | 0 |
| 64 | Every third | 0 | 100% | 67% | 100% | 0 |
| 64 | Any 5 | 0.57% | 0.56% | 0.61% | 1.5% | 0.53% |
| 512 | A run of 4 | 67% | 0 | 0 | 0 | 0 |
| 512 | A run of 256 | 100% | 0 | 100% | 100% | 0 |
| 512 | Every second | 0 | 100% | 100% | 100% | 0 |
| 512 | Any 51 | 15.1% | 15.2% | 15.2% | 38.2% | 15.1% |

The plain stride was built first, and the table showed that it only moved the hole: machines are often numbered round the zones in turn, which neighbours had survived. The chosen triples take one machine from each third, with gaps that have no common factor.
What they lose to is three separate runs, one at about the same place in each third: of nine racks, the first, fourth and seventh. Neighbours lost to any one rack.

Numbers in names count as numbers. By the alphabet, node1, node2 and node6 of twelve would be a third of the way apart.

**The costs.** Where the count is no multiple of three, up to three machines keep four machines' files, or one of them five, in place of three. Above 32 nodes a triple no longer lies in a row of the mesh, so a node's first save opens two connections,
and the mesh's test no longer asks for that row. Copies cross racks. Neither was timed on a large cluster.

## With zones

Machines are sorted by zone first, so the same triples span two zones if none has over two thirds of the machines, and three equal zones hold one copy each.

| Question | Chosen | Against the alternatives |
|---|---|---|
| How many zones must hold a file? | Two | With three, zones of 10, 1 and 1 machines would put everything on each small one. The ledger outlives only one of three anyway. |
| Only one zone is left | Go on, say so, and spread later | A stall would make the loss of a zone an outage for everybody with two. |
| The other zone runs, with full disks | Stall | To go on would weaken P1 for as long as nobody looks. A drain is the operator's word to do so. |
| A machine without a zone | A zone of its own, and far apart by name | Zones are declared one restart at a time. If all the unnamed were one zone, or counted for nothing, the first machines with a zone would be sent every file. |
| A small job's share | Workers are taken a triple at a time | Neighbours with one far keeper would send it all their copies. Far keepers are still added where the least busy nodes lie together, one for three workers. |
| When are old copies too close? | If they span at most half of the names | Triples span two thirds, so machines can come and go without any copying. To demand today's triple would move all files whenever the count changes. |
| The copy that is then spare | It stays | Nothing deletes a sound copy of a kept file, and a count that is out of date must not be the first thing to do so. Old results take a third more disk. |

A node needs no flag to know whether to wait for a second zone: it does if its keepers have one. The share and the list of keepers each have one whenever the cluster does.

## Checks

The simulator's checker looks at every file that a record names for the first time. It must have been durable outside any one zone, unless the job has logged that only that zone can be used. With the old rule, "any two machines", planted, it complains.
