# A trace had a node's spans twice

**Status:** fixed.

A trace asks every known node by its address. When a new node had a lost one's address, it answered for both, and the lost one was not listed as missing.

The answer now names its node. `test_trace.py` has the case.
