# `verify` would have sent a wide result's shared factors to every node

Status: fixed.

**Found** by reading the code, before a run at Amazon's shape. Each range of the long mode goes to a node with all the other factors, and comes back with their margins.
At 1.8 million labels in two modes that is 490 MB out and 29 MB back. For 512 ranges the client would have sent 250 GB, over ten minutes on its link, and kept 15 GB.

**Fix.** There are only as many ranges as 8 GiB pay for, unless their rows would then fill over half of a node's memory. That gives about 55 here, and changes nothing for the weekly job.
One such range of 31 million rows took 5 s and 1.7 GB in a process by itself.

**Test.** `test_large_shared_factors_are_sent_to_few_nodes`.

**What remains.** The client still sends 27 GB, about 80 s. Nodes could pass the factors on to each other, which was not built.
