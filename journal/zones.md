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

## A second look

By a model that did not write the change. The real machines were processes on one host, each with its own loopback address, and with TLS and etcd.

**The weekly fit, from the manual.** Six machines in three zones had a ledger host in each, and two shared data folders. `generate --raw` made two weeks of 347,000 rows, with late, repeated and corrected taps.
The first was fitted with `--key transaction`, and the second from the first. As `wait` returned, the coordinator's zone was killed, and then its data directories were removed. Of 49 files, 48 then lay in three zones and one in two.
The export took 2.2 s. Both weeks verified to 1.2e-9, the first one's factor files were the same bytes as before, and the second one's total was the generator's 339,993 taps. By the time of the report every file had three copies again.

The cluster test now does the same. It had used no key and kept the disks, and its lost zone was no triple by name, so the order of names alone could have saved it.

| Trial | Finding |
|---|---|
| Zones declared one restart at a time, under a stream of jobs. Each triple lay within one zone before. | All 18 jobs converged and verified, and all 416 files lay in both zones afterwards. In 14 simulated runs up to 13% of the files ended with five copies, since a repair also follows each restart. |
| Eight small jobs on zones of 10+1+1, 1+14, 12+3 and 1+1+16 machines, simulated | Each file is in two zones, and they take 5.9 to 6.4 s, against 6.0 to 6.1 s on 9+9. Of two lone machines, one may get nearly all: 99 files against 8. |
| One disk of six takes 3 s or 15 s a write, or hangs, in a simulated job of 22 s | No loss of time without zones or with three. With two: 35 s, 72 s and 82 s. The stall [named the wrong machines](bugs/a-slow-keeper-was-not-named.md). |

With two zones, a late copy could also be sent to a second machine there. That was not built: where the link between the zones is what is slow, it would double the load on it.

**The mesh's test** rightly lost its assertion, which far triples contradict, but nothing bounded the connections in its place. It now does: copies add at most 3 to the 44 peers among 512. Another test cuts a node from a keeper that is no peer.
The changes to `test_drains.py`, `test_side_by_side.py` and `test_absence.py` only follow the new placing, and are as strict as before.
