# A NumPy number failed a job with an internal error

Status: fixed.

**Found by** one run of `tests/cli/test_what_changed.py`, which passed when it was run again. In 40 fits under `bernoulli-logit` with limits of 0.3 to 3 s, six epochs ended with "Encoding objects of type numpy.float64 is unsupported". Those jobs recovered, so only their logs showed it. It came with [the wider `predictive_interval`](predictive-fit-can-still-miss-its-error.md), and `e85b66e` does not have it.

**Cause.** The interval's ends were NumPy numbers when the wider ones won. The type checker takes those for floats. The wire's encoder converts them, but the ledger's did not.

**Wrong guess.** The log link's new scoring was suspected first. Logging what the encoder met named the field.

**Fix.** The wire, the ledger and the controller's memory share one conversion, `model/scalars.py`. The same 40 fits then logged no error. Files of JSON keep the plain encoder, since commands that must start quickly may not import NumPy.

**Test.** `tests/cluster/test_stored_numbers.py`, which failed before but for the wire.

**Cost.** None is known.
