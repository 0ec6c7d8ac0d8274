# Replacing a ledger host by one with another name

A new name took [new keys and a stop of all machines](bugs/ledger-hosts-with-new-names-or-addresses.md). Two things tied the cluster to its first hosts: the certificate names them, and every copy of the cluster file lists them.
The options below were reasoned, and only the chosen ones built.

## The certificate

| Option | |
|---|---|
| Keep the authority's key | Existing clusters have none. |
| Add a second authority at each replacement | The members would have to restart to trust it, which stops a ledger that has already lost one host of three. |
| **Each host signs its own name with the cluster's private key** | Chosen, for etcd's peer port alone. Whoever has that key could already act as any member. Nothing is handed out, and existing keys serve. |

We had taken the discarded key for a reason that this could not be done. But only etcd's members check each other's names, and they need not use the clients' authority.

## The list of hosts

| Option | |
|---|---|
| The command changes etcd's members, and visits each machine | Each interruption leaves another state, and machines that are off miss it. |
| Read the hosts from etcd's list of members | A resumption leaves one member, and two lists cannot be ordered. |
| **A list of replacements that only grows, under one key** | Chosen. The command is one swap, and a longer list can be believed from anybody. |

The cluster file keeps the first hosts and gains the list, so the records of disks and owners stay valid. A machine reads the key every 5 s, without a write: about 100 reads a second for 512 machines (extrapolated).
Nodes and clients look only when a member fails them. Ledger hosts also learn from each other's reports, which needs no majority.
The first version wrote only the cluster file, which the manual's own service unit may not write. So there is a second place, in the data directory.

## Never two ledgers

A host [votes when all hosts answer](ledger-members.md#the-rule-now). Let D replace C. If A and B still took C for a host after a power cut, they would start without D, which may have the newest log. So:

- D joins only when every host that serves has D on its disk. Those are a majority, so one old disk cannot undo it.
- Reports count only between hosts that know of the same replacements. A returning C learns from the first that it reaches, and stops.
- D removes C's seat and joins as a learner, by the code that already replaced a wiped member. It reads the list after the seats, so it never removes a later newcomer as unknown.

## Measured

Real etcd 3.4.23 on loopback, on a busy machine, one run each. Under a client that wrote throughout with the first cluster file, all three hosts were replaced, and then a former one was taken back on its old disk.
None of 119 writes was lost or repeated, and the longest gap between two was 1.5 s. A replacement took 5.8 to 9.0 s with the new host's start, and 20.6 s when the old host was paused, since a read that goes to it waits for 10 s.
Two dead hosts of five were replaced by two commands at once.

## Adding before removing

At first a running host left as soon as it heard of its replacement. Until the new one voted, a ledger of three [survived no further fault](bugs/a-fault-during-a-replacement-stops-a-ledger-of-three.md), and with a mistyped name that could be long.

| Option | |
|---|---|
| C votes on, but is no longer in the list | Built earlier. It lost ten confirmed writes, since a restart did not wait for C. |
| A new field in the entry, which names the leaving host | Reasoned. An earlier release rewrites its cluster file without the field, and its list then never again equals the others'. |
| The command commits both steps | Reasoned. An interrupted command would leave four hosts for good. |
| Remove C's seat, and then drop it from the list | Reasoned. In between, C takes itself for a wiped member and joins again. |
| **Two entries of the old shape** | Chosen. The command commits "beside C: D", which earlier releases ignore. D commits "C: D" once it votes, and once the hosts that stay are a majority of all four seats. |

Between the second entry and the removal of C's seat, a majority is three of four. If C stopped at once and D then failed, A and B would be stuck. So C votes until the seat is gone, and every member tries to remove it. That is safe where the first attempt was not, since any three of four seats include two of A, B and D.

The two models of restarts now also run with four hosts, and find no order that takes the ledger back. We had guessed that four hosts which all answer can always vote their way back. They cannot if two lag, since only one of those may vote; the newest log then goes on alone, without the operator. The models do not change the number of hosts within one story. Real etcd does so in the tests.

A second reader found what the first version broke. Callers named a member by its place in the list, which now shrinks. One crashed on the fourth place, and another could have taken the new host for its own witness. They go by addresses now.

## Limits

- A single host cannot be replaced. A host that is already dead loses its seat before the new one joins.
- If all hosts lost power in the seconds between the swap and their hearing of it, they still waited for C. That is [mended](bugs/a-power-cut-after-a-replacement-waited-for-the-old-host.md).
- The two models of restarts do not include replacements. The tests also pass on etcd 3.5.30.

`tests/cluster/test_ledger_replacement.py` covers a running and a dead host under writes and a job, a killed command, the old host's return, and a host that cannot record the change.

## A second reading

A model that had not written it found that `belonging.py` still went by the first hosts. After all were replaced, new keys would have been refused as another cluster's. That is mended.
It then replaced all three hosts of six machines under a stream of jobs: with the new host killed as it joined (10 s), with the old one paused (21 s), and after a mistyped name had first taken the place (8 s).
All 35 jobs converged, with no error and at most 5 s between two, and were still there after every machine had been killed and started again.

Another such model replaced a host of a cluster that 6a687fa had made, and restored backups from before one, two and three replacements. After one the ledger started by itself, and after two with `resume --lose-history`, which showed [a fault](bugs/a-restore-forgot-replaced-ledger-hosts.md).
After three the new hosts wait and found no empty ledger. As second reader: `test_ledger_names.py` rightly lost the refusal of a new name, and a handshake tests each spelling as a peer would.
