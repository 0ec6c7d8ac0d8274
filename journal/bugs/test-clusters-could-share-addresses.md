# Two test clusters could draw the same loopback addresses

Status: fixed.
Cases: none

**Found by** one run of `tests/cluster`, where a setup failed with port 7382 in use.

**Cause.** Each cluster drew one of 65,024 subnets and used the default ports, and nothing kept two apart. By estimate, 300 clusters with 20 others running collide in one run of 11.
That 7382 failed and 7380 did not fits another cluster's host that was waiting, with its etcd stopped. No test binds a wildcard address on these ports. The failure itself could not be repeated.

**Fix.** A subnet is reserved by listening on its last address until the test process ends, and is passed over if machines of a killed test still listen there. Probing the cluster's own ports would not do, since tests kill whole clusters and start them again.

**Test.** `tests/cluster/test_subnets.py`, which makes the draw repeat itself.
