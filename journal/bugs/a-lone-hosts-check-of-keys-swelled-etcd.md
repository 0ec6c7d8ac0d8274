# A lone ledger host's check of its keys loaded all the values into etcd's memory

Status: fixed.
Cases: `test_large_writes_take_little_more_memory_than_their_size`

Found by that test in a full run on busy cores: etcd took 433 MB, where 377 are allowed. Idle cores gave 300.

**Cause.** A lone host [lists its keys every 20 s](a-lone-ledger-host-has-no-checksum-of-keys.md), in pages of 1,024. etcd loads a page's values even if it sends only the keys. The test's writes take 18 s on idle cores, so only a slower run met the check.

**Wrong guesses.** Repeated writes (there were none), and a starved garbage collector. With pauses between the writes and no added load, the jump still came at 20.0 s.

**Fix.** That check takes pages of 16. After all the writes, a listing peaked at 473 MB with pages of 1,024, at 350 with 64, and at 317 to 333 with 16 (nine runs).

**Test.** It now makes the check itself after the writes, so its verdict does not depend on their speed. The bound is the same.

**Cost.** On busy cores, one run each, 1,000 keys took 0.33 s for 0.04, and 10,000 took 8.2 s for 1.1. A listing that outlasts etcd's minute of history would have to begin again; that size was not tried.

**Not changed.** The comparison among several hosts and the client's listing of keys still take pages of 1,024. By reading they have the same peak, which was not measured. A comparison lists several members in turn, so small pages would cost it more.
