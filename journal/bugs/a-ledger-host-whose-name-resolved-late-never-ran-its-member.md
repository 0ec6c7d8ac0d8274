# A ledger host whose name resolved late never ran its member

Status: fixed. Cases: operator-11.

Found by independent testing of the operator's tools (model-run). With DNS 3 s late after a power cut, the host ran as a plain machine, and the ledger waited for it for ever.

**Cause.** The question was asked once, and a failed look-up counted as "no".

**Fix.** A plain machine keeps asking: every 2 s while a name is unknown, and every 22 s otherwise, since a replacement may get its name later. It then starts over as a ledger host, so that its nodes know too.

**Test.** `tests/cluster/test_machine_starts.py`: `a_ledger_host_whose_name_resolves_late...`.

**Cost.** Those look-ups. With `--nodes 0` and an unknown name, `node` waits where it used to end.
