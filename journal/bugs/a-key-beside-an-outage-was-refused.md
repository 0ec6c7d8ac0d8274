# `--key` beside an outage of a station was refused

Status: fixed.
Cases: none

**Found by** independent testing of the clients (model-run). Fits, `inspect`, `anomalies` and `expected` said that `station` was "none of the modes ()". e85b66e does too.

**Cause.** The pass that settles the keys reads no modes, and matched the list all the same.

**Fix.** That pass leaves the dark rows alone. Their keys counted already.

**Test.** `tests/cli/test_ordinary_outages.py`.
