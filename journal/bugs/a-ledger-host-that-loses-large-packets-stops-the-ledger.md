# One ledger host that loses its large packets can stop the whole ledger

Status: open. It has no expected failure, since it needs etcd in several network namespaces.
Cases: none

**Found** while tracing [the late faults](a-fault-on-full-links-shows-late.md).

**How it showed.** `nft` dropped the packets above 1,000 bytes from the first of three ledger hosts. In two runs a client's read then failed after its 30 s, though every host said `ready`. In two others the ledger went on.

**The likely cause.** That member led etcd. Its heartbeats are small, so nobody calls an election, and its entries reach nobody. The logs of those runs do not say who led.

**No fix was tried.** A transfer of leadership needs a follower that has caught up. So the host would have to stop its member when that leads and commits nothing, and a slow disk looks the same.
